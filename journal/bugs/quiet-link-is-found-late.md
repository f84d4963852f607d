# A cut of a quiet link was found after up to 10 s

**Mended.** Broken promise.

## How it showed

In an [independent test of replication](../finds/replication.md), a lone read across a cut link took 6.3 s at the median.

## Cause

A route was probed once in 16 messages, and each step of a race waited for the next message. The way back then began afresh.

## Fix

A route that has not been probed for 250 ms is probed with its next message, unless that is a status or its reply. If no echo comes, it races on a timer for up to a second. A relayed probe starts the same at the other end.
The read now takes 0.3 s, which is its first repeat.

## Test

`a_lone_request_goes_round_a_cut_link_within_half_a_second`, and `replication/quiet-link-is-found-late`.

## Cost

Up to four probes and echoes a second on each lightly used route.
