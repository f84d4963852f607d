# When to seal an entry

A leader seals its open entry as soon as anyone waits for it and a flush can start. We tried waiting longer, and took it out.

On [real machines](real-machines.md), where each packet is dear, `--flush-depth 4` seemed to beat 16: half the flushes, a fifth
fewer messages, and a lower p50. So we guessed that fewer, fuller entries would win even if each waited for its flush.

| option | |
|---|---|
| Lower the depth everywhere. | Every action waits, the last before a barrier too. On one host, depth 4 costs 1.6 ms. |
| Wait a fixed time for company. | Not built. No one time suits both loopback and a round trip of 3 ms. |
| Wait only for time that the chain has to spare. | Built in `b797b30`. `c276be4` is the last commit that has it. |

A barrier opens when the last of its chain's entries commits. An early step's entry is saved while the chain is still
travelling, so it could start late and delay nobody. The leader took half the round trip to its nearer follower as a hop. An action
could wait for half the time of the hops ahead of it, 4 ms at most, and no entry followed another within a hop's time.

## What it gave

Runs in turn on the same machines, at 375 checkouts a second for each. Counts are for each checkout, and times are p50s in
milliseconds. The ratio is to the floor that was timed in the same run.

| | pacing | messages | CPU | to the gateway | ratio |
|---|---|--:|--:|--:|--:|
| 10 machines, depth 16, 10 s | with | 31.6, 34.4, 34.8 | 3.08, 3.21, 3.17 | 34.4, 28.2, 27.6 | 1.21, 1.16, 1.17 |
| | without | 40.7, 42.8, 42.3 | 3.35, 3.40, 3.46 | 31.6, 25.3, 27.2 | 1.16, 1.12, 1.13 |
| 20 machines, depth 4, 8 s | with | 30.9, 31.6 | 2.71, 2.60 | 35.9, 35.7 | 1.22, 1.25 |
| | without | 35.5, 35.1 | 2.78, 2.70 | 36.7, 38.6 | 1.19, 1.25 |

Pushed to their limit, the 20 machines answered 164,500 a second with it and 177,900 without, in one run each.

It did save a tenth to a fifth of the messages. But the network was no quicker for that, and the wait was not free: the last step
before a barrier also waited for its hop's time. Latency is what we are after, so it went. The first comparison had misled us
because the floor fell between its two runs by as much as the p50 did.
