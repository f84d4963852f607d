# A cut of a quiet link was found after up to 10 s

**Mended.** Broken promise.

## How it showed

In an [independent test of replication](../finds/replication.md), a lone read across a cut link took 6.3 s at the median.

## Cause

A route was probed once in 16 messages, and each step of a race waited for the next message. The way back then began afresh.

## Fix

A route that has not been probed for 250 ms is probed as soon as work is sent again. If no echo comes, it races on a timer for up to a second. A relayed probe starts the same at the other end.
The read now takes 0.6 s, which is its second repeat.

Probing with the first message took 0.3 s. But among 400 instances most routes are quiet, and a node then sent half as many messages again as among 40, which the test of scale forbids.

## Test

`a_lone_request_goes_round_a_cut_link_at_its_second_repeat`, and `replication/quiet-link-is-found-late`.

## Cost

Up to four probes and echoes a second on each route that carries repeats.
