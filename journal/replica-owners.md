# Owners for the parts of a replica

**Problem.** `Replica` had 168 methods in 20 files, and each could touch all of its state. The files were small, and the type was not. Its messages were
defined inside it, so 28 files of `context`, `message`, `replication` and `state_machine` imported one another in a circle. Three was assumed in nine
files, mostly as `voters.len() > REPLICAS`. Every change to voting would have had to find all of those by reading.

| option | why, or why not |
|---|---|
| Only move the files into folders. | It shows the parts, and hides nothing. |
| One borrowed struct with all the parts, passed to free functions. | The same reach under another name. |
| Parts that return commands, and touch nothing. | Every write to `Consensus` would need a variant, and the order of sends would change. That loses the trace digests, which are the only cheap proof. |
| **Parts with private state, lent what they need,** as in `shard/`. | Chosen. They return a decision only where the role must change: `Step`, `Next`, `Stored`. |

`Recovery`, `Membership`, `Checkpoints`, `SnapshotSender` and `SnapshotReceiver` are those parts. The register belongs to `Membership`, though recovery elections
read it, so that the two do not depend on each other. Failover, stopping and handover stay with `Replica`, since each needs the leader, its calls and the log at once.

`Quorums` has the counts. Placement still uses `REPLICAS`, since the layout lies below the log. `QUORUMS` is a constant, so its uses are the list of places
that must learn a shard's size when shards can differ.

**Proof.** `tools/scripts/trace-digests` with 150 seeds gave 1,402 digests. The first comparison showed 162 of them changed, by a step that had only moved
types. So did two runs of one binary: one sweep and twelve staged clusters put hash maps in their messages. The other 1,240 were the same after each step.
