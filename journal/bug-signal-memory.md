# Signals ignored the shard's bound, so nodes ran out of memory again after every restart

**Partly mended.** Crash.

## How it showed

A client sent large signals to long-lived runs. With 2 GiB a process, nodes died at about 400 MiB of them, and again at each restart.

## Cause

Only starts were checked against the shard's room. Signals could take each of 50,000 runs to 16 MiB.

## Fix

A signal that would make its run take another place gets 503 once sizes account for twice the shard's places, or three
times if the signal is small. Repeats, cancellations and kills always get in.

**Still open:** the number of places is fixed, and does not follow the machine's memory or count a node's shards together.
A full shard holds over 3 GB of signals, and needs about four times that.

## Test

`a_shard_that_is_full_takes_no_large_signals_without_end`. `checks/stories/run fit_in_memory` has less memory than a full shard needs, and still fails.

## Cost

On a shard that is so full, a run that needs a large signal waits until others have ended, or have been cancelled.
