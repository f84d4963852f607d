# A copy of a running machine, or one resumed from a snapshot, voted with forgotten state

**Partly mended.** Lost data.

## How it showed

Both were suspected from reading, as K9 and K8, and [called impossible](histories-that-look-alike.md). An independent reader did not accept that.
K9 was then shown on real processes: all of a `DIR` was copied to a host with the same private address, each copy reached one peer, and a seat was sold twice.
K8 was shown only on real links, with a copy of their state. Debian's CRIU 3.17 does not run on the kernel that was at hand.

## Cause

Rejoining takes a node's earlier boots to be dead, and a running process to remember what it did. Copies share one claim, so nothing checked either.

## Fix

Links carry *stamps*: ahead of the first message, ahead of the next whenever there is news, and otherwise at most every 100 ms.

1. Each boot draws a number above the last that it knows. Stamps pass on every node's latest.
2. A process that hears of a later boot of its node steps down, and boots again with no vote. Nothing that it did can depend on the later boot, so it might as well have crashed first. Its late messages are still heard, and no rule of Raft changes.
3. A stamp lists the times of its writer's last stamps to that peer, and names the last that came from it. A resumed process lacks some. The peer then drops its frames, and its answer makes the process step down.
4. A process that has stepped down twice for this dials nobody for a minute, unless it is dialled. Otherwise two copies would oust each other every few seconds.

| option | verdict |
|---|---|
| A new claim at each boot | Every node would sync two files on its main thread at each restart of any other. An old host that restarted would also outbid its successor. |
| Keep the boots in memory only | The model refutes it, with a restart of both peers. |
| **Save them on a thread of their own** | Chosen. |
| Count bytes or stamps, in place of listing times | A resumed process catches up with the count while it writes to its dead connections. |

## What is left

- A peer that has had no stamp from the process since the snapshot takes it for one that was paused, and [no fix is possible](histories-that-look-alike.md).
- A boot is forgotten if all who know of it restart before any has saved it, which takes two syncs.
- Each copy that takes over has an old disk, and counts as the one bad disk until it has caught up.

## Test

`replication/copied-machine`, `replication/copied-machine-after-restarts`, `tools/models/tests/boots.rs`, and `links/tests/copies.rs`, where `a_peer_that_has_heard_nothing_since_a_snapshot…` is expected to fail.

## Cost

About 50 bytes every 100 ms on a link that is in use. One thread, and two syncs off the main thread whenever any node boots. A node that has lost its data, and whose clock has gone back to before its last boot, boots twice.
