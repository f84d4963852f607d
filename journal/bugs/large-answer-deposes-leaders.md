# On a slow host, a large answer deposed each leader that asked for it

**Mended.** Hang.

## How it showed

The case `workers/large-answer-overflows-parser` failed once in three runs of all the cases on a busy host, and in 18 of 24 with six copies on two cores.
Its run did not end, and the nodes' logs had an election every second or two.

## Cause

A shard's thread reads a worker's answer several times: as it arrives, and as it goes back for `record`. For 18 MB of JSON with many escapes, that took 350 ms of processor time in all.
When one piece of it outlasted the followers' patience, they elected another leader. An answer is not logged, so that leader made the idempotent call again, and was deposed in turn.
The watchdog prevents this for slow linked code, but did not know of this work.

## Fix

Work on an answer of over 1 MiB is shown to the watchdog as its effect's, by `Origin::work_on_answer`. The followers then wait while the thread runs.

With an answer of 30 MB and three clusters on two cores, the runs took 12, 12 and 23 calls before the fix, and one each after it.

## Test

`the_watchdog_sees_a_large_answer_being_read` covers the arrival. The case above covers both halves, but shows the bug only on a starved host.

## Cost

One more lookup in a table for each frame from a worker. Other shards on that thread can still lose their leaders, once.
