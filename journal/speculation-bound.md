# Bounding speculation by bytes

**Not in the product.** [The patch](speculation-bound.patch) raised the rate of an overloaded cluster, but it was not shown to close no more payments, and that was the condition.

## The problem

A leader takes no work while it has a point that has been unsaved for 25 ms and two round trips. Under overload, commits are late only because every node is busy, so that rule idles leaders just when there is most to do.

## Options

| | a leader takes no work if |
|---|---|
| time, as in the product | a point is late |
| bytes | a mebibyte is unsaved |
| bytes and stalls | a point is late, and either a mebibyte is unsaved or no commit has come for 25 ms |
| the patch | the same. Also, it logs no intent while an earlier intent is late, since a crash closes the calls whose intents are on their way |

Holding intents back while *any* point is late was dropped on paper. Other steps would keep the leader late for as long as its followers' disks are slow, and no call would ever be made.

## In the simulator

Six machines and 1,000 checkouts a second. Both followers of a payment shard are made slow, and a third of a second later its leader is killed or cut off. Each figure is the sum of four seeds. The patch has the test.

| payments closed by a kill | time | bytes | bytes and stalls | the patch |
|---|--:|--:|--:|--:|
| sound followers | 0 | 0 | 0 | 0 |
| their disks take 40 ms | 0 | 1 | 4 | 0 |
| 100 ms | 0 | 8 | 0 | 1 |
| their messages take 30 ms | 25 | 23 | 22 | 23 |
| 80 ms | 34 | 57 | 66 | 49 |
| **all** | **59** | 89 | 92 | **73** |
| checkouts rolled back by a cut, at 30 ms | 666 | 1,877 | 1,476 | 1,956 |

No cut closed a payment under any rule.

## On real nodes

Three nodes on four cores of a very busy host, with one binary and the rule chosen at its start.

| checkouts a second | time | the patch |
|---|---|---|
| in turn, for 7 s, with 3,000 in flight | 13,592; 12,777; 11,535; 11,109 | 12,058; 15,061; 14,448; 12,347 |
| two clusters on the same cores at once, with 2,000 in flight each | 4,938; 7,510; 4,913; 4,640; 5,009 | 5,819; 7,788; 5,561; 5,716; 5,553 |
| payments closed when a node of each of those was then killed | 6; 45; 11; 73; 75 | 19; 45; 26; 21; 11 |

The first row favours the patch by 10%, but the physical host took far more time from two of the old rule's runs. In the second it won all five pairs, by 4 to 23%. Some of that is cores taken from the other cluster.

## What is left

Real nodes closed 122 payments against 210, and the simulator 73 against 59. Both samples are too small to say which is chance. The rise in rolled-back work is probably real: a leader that goes on while it is late has more to lose.

The patch passed the quick simulations. Of the simulations of faults at peak, the 25 that had finished had passed, and the long simulations of overload were not run with it.
Next: fifty kills under each rule on a quiet host, then a bound of 256 KiB, and the long simulations.
