# Catching up from the log flooded a narrow link

**Mended.** Hang.

## How it showed

A replica lacked 12 MB that its leader's log still held. At 10 Mbit/s, one that had restarted had not caught up in three times what the link needed.
At 0.5 Mbit/s, nor had one that had only been cut off.

## Cause

As with [snapshots](narrow-link-snapshot.md), copies queued faster than they left. A restarted replica reports twenty times a second, and each report was
answered with up to 4 MB. For a trusted one, Raft repeats its probe of up to 128 KiB at each answer to a heartbeat, and those overtake entries.

## Fix

- Reports are answered in portions (`replication/portions.rs`). The first is of 64 KiB, and they grow to 4 MB while each takes under a second. While one is under way,
  an answer has no entries. A repeat is small, and each waits twice as long as the last.
- Raft's probe is likewise repeated at doubling intervals, until the follower answers.

Both only leave out or delay messages, as the network may.

## Test

The four stories `…_catches_up_from_the_log_…`, in `crates/simulator/tests/scenarios/narrow_link.rs`. Three failed without the fix.

## Cost

A restarted replica that is far behind needs two more round trips and flushes. Entries that are lost again and again are sent again later than before, by up to 16 s.
