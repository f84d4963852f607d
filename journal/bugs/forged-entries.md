# A peer that had the cluster's secret could crash nodes with forged log entries

**Mended.** Security.

## How it showed

It needs the secret, and with TLS a machine's certificate too: in effect, control of one machine. Entries that made no sense among
real work then failed the state machine's assertions, and the whole node stepped down. If one was committed, every replica of that shard met it
again at each start, and took its node's other shards with it. The fuzzers had been made to leave entries out.

## Cause

A follower checks the shape of what its leader sends, but must believe the content. The state machine asserted that the content made
sense, and a row that could not be decoded counted as a failure of the node's disk.

## Fix

Applying an entry now gives an error, and the replica stops for the rest of that boot. Its state machine goes back to the last checkpoint, so
nothing half applied is saved, and its disk stays as it is. The log and `status` (`STOPPED`) name the entry and what is wrong with it.

Much of an entry is read only by a later leader, in too many places to check each. So all work for a leader goes through one guard. One that
panics, or cannot decode a row, is deposed at once, and its replica rests for two seconds. It does not stop for good, since a bug that one request
reaches would then stop all three replicas until an operator came, where a node used to start again by itself.

That is as safe as a crash. The leader's open entry is dropped before anything else can take its index, its word on outside calls is forgotten,
and no leader's code can reach Raft's state. The simulator takes any stop for a failure, so the guard hides no bug from it.

Checking each entry on arrival was the other option. It would decode every action twice, on the busiest thread, and could not know which verdicts make sense.

A liar can still write any sensible entry that it likes, and can stop a shard. Preventing that takes another kind of consensus.
It can also [speak in another node's name](named-sender.md).

## Test

`nor_does_a_forged_entry_among_real_work` in `crates/fuzzing/src/liar.rs`, and `forger.rs`, in which changed entries commit and the lead then moves.
The `cluster` fuzzer keeps its entries again, and now applies them. It takes even a panic that is caught for a failure.

## Cost

A field in the answer to an inspection. A shard whose leader panics has one replica fewer for two seconds, and its node no longer steps down.
