# Ticks of idle replicas

2,000 idle shards on 12 nodes took 1.4 to 1.5 cores, against a goal of 0.05 a node. Each of a node's 500 replicas was ticked every 50 ms, in 20 slices.
In a profile the ticks had 66% and what follows them 10%. No part of a tick stood out: each of some 45 touches memory that has gone cold.

| option | verdict |
|---|---|
| Make each part cheaper | The largest, the check of health, has 14%. |
| No tick until something happens | Every part would have to say when it next needs one, and one that forgot would wait for ever. A follower's last tick also vouches for its leader, for one election timeout. |
| **An idle replica leaves out three ticks of four** | Kept. Whatever the test of idleness has missed is 150 ms late, and no more. |

A replica is idle when its log has been committed and unchanged for a second, and its peers answer pings. A leader must also have no run in memory, no open call, no waiter and no timer within an election timeout.
Any message, request or change of health brings its next tick back. Only a thread with over 32 replicas leaves ticks out, since fewer cost too little to matter.

Three things counted on evenly spaced ticks, and are now told of the pause: a follower's slowed election clock, a leader's test that a successor has answered lately, and the age of endings, which took a long gap for a jump of the clock.

## Figures

With ticks left out and nothing else, the nodes took 0.8 to 1.1 cores on a busy host. They still woke 900 times a second each, and a slice with few ticks costs mostly its wake-up.
So a thread on which seven replicas of eight are idle now goes round in four slices.

On 32 quiet EPYC cores, one cluster of each build was read three times for 2 s. That host needs less than the one on which the goal was set, and was at the goal already.

| cores for all twelve nodes | before | after | goal |
|---|---|---|--:|
| the quiet host | 0.64; 0.61; 0.61 | **0.34; 0.32; 0.31** | 0.6 |

The later build also had [two threads a node](a-core-for-each-node.md). The four slices were not timed alone. Nor was a load on so many shards.
