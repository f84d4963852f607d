# When to seal an entry

A leader used to seal its open entry as soon as anyone waited for it and a flush could start. On one host that is right. On
[real machines](real-machines.md), where each packet is dear, `--flush-depth 4` beat 16: half the flushes, a fifth fewer
messages, and a lower p50. Fewer, fuller entries won, even though each waited longer for its flush.

## The choice

| option | |
|---|---|
| Lower the depth everywhere. | Every action waits, the last before a barrier too. On one host, depth 4 costs 1.6 ms. |
| Wait a fixed time for company. | Not built. No one time suits both loopback and a round trip of 3 ms. |
| Wait only for time that the chain has to spare. | Chosen, in `b797b30`: [`pace.rs`](../crates/protocol/src/leader/pace.rs). |

A barrier opens when the last of its chain's entries commits. An early step's entry is saved while the chain is still
travelling, so it can start late and delay nobody. The leader times its heartbeats to the nearer follower, and takes half of
that as a hop. An action may wait for half the time of the hops ahead of it, less one for its notice. No entry follows another
within a hop's time, and none is held for over 4 ms. With a round trip of 2 ms, a step seven hops from its barrier waits 3 ms.
On loopback the waits are next to nothing, so there is nothing to set.

## What it gave

Single runs of 20 to 60 s on 10 machines, at 3,750 a second. Counts are for each checkout, and times are p50s in milliseconds.

| build | depth | flushes | messages | writes | CPU, ms | floor | to the gateway | ratio |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| without, shortly after `abb012f` | 16 | 11.5 | 45 | 35.5 | 3.3 | 33.6 | 38.2 | 1.14 |
| without | 4 | 5.3 | 36 | 32.7 | 2.7 | 24.6 | 29.0 | 1.18 |
| with, about `fa9ceee` | 4 | 5.5 | 33.6 | 31.6 | 2.7 | 20.0 | 23.8 | 1.19 |

**This does not show a gain.** At depth 4 there were no fewer flushes, which is what pacing should save, and the p50 fell no
more than the floor did. Other changes lie between the builds, so the 7% fewer messages may be theirs. Flushes at that depth are
already 2 ms apart, which leaves pacing little to do. It is meant for the default of 16, and we have no such run on real machines.
