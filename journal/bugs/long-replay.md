# One run's replay deposed leader after leader

**Mended.** Hang.

## How it showed

A waiting run had made 8,000 calls of 2 KB, within every limit. After one failover, an unrelated workflow was answered in 8 of 30
seconds, and after a restart in none.

## Cause

Runs were replayed a slice at a time, but each in one piece. Past its first 4 MiB, this one had each input's meaning worked out
again, which took 10 s. The node was voted out meanwhile, and the next leader did the same.

## Fix

- The journal keeps a plain hash of an input's bytes beside the digest of its meaning. Only if that differs is the type asked, and
  [that is much cheaper](different-inputs-join.md) than it was. It now counts towards the slice.
- A replay stops after a slice, and goes on in a later turn. In between, its progress is kept in the backlog and not in the run,
  which therefore looks like any that is yet to be replayed: it sends nothing, and has no alarm. A rollback starts it over.
- A request or a parent's step that is about the run gives it one more slice, and asks again after a flush. A result is dropped,
  since the end of the replay sends its chain again. `resume` waits for the replay that it began.

A slice counts work, and cannot time it. So it does not bound what the code itself does between two waits.

## Test

`one_long_journal_is_replayed_a_slice_at_a_time_and_its_clients_and_parents_wait_for_that` and the next in `features/turns.rs`. The
seeds with tiny slices now cut nearly every replay. On real processes, the story `a_long_replay_stops_no_other_service`.

## Cost

8 more bytes for each input past a run's first 4 MiB, in a new format. A request about a long run waits up to one more flush.
