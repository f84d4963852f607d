# A repeated `restart` stopped a second machine, if the first was slow

**Mended.** Broken promise.

## How it showed

`operator/repeated_restart_stops_two` failed once in a trial of CI on a busy host. Two machines of three were stopping at once, and 12 requests of 5,492 got 503.
With 30 ms added to the first machine's links once it had begun to stop, that showed in 3 runs of 3, with 12 failed requests each time.

## Cause

[`restart` waits for a node that is stopping](commands-miss-earlier-commands.md), but learned of it only from that node's peers. They hear of it with their next ping, and report one fault for a node, where slowness goes before stopping.
The failed run kept no report, so which of the two it met is not known.

## Fix

The command also asks every ingress's `/readyz`, which says at once that its node is about to stop. It asks before it reads the shards, so a node that has stopped in between shows there.
The peers' reports still count, for a node whose ingress the command cannot reach. By reading, such a node can still be missed if it is slow, and so can a slow one that has closed its ingress and not yet ended.

## Test

`tools/cases/run operator/repeated_restart_misses_slow_node`. It failed in 2 runs of 2 before the fix.

## Cost

One request to each ingress for each look, which a frozen one prolongs by 2 s. A command now also waits for the very machine that it is about to restart, if that is already stopping.
