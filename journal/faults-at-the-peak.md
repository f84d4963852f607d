# What faults and an overload cost at the peak

**The problem.** The gate, rebuilds by files, clients that leave a silent ingress and even leaders were each measured alone, on a few cores. The goals that they were built for had never been measured together.

    tools/scripts/measure-faults
    UP='--machines=12 --shards=40' tools/scripts/measure-faults killed

**Most goals are missed.** No answer was wrong. The books were not read.

## The table

Build `c59b21e2` without LTO, on 32 cores of an AMD EPYC with the data in memory: 27 for the cluster, and 5 for the generator and the gateway. The rate is 30,000 a second, and clients never give up. Each figure is one run.

| six nodes | goal | measured | at `499d1cdc` |
|---|---|---|---|
| one kill and return: over 15 ms at other ingresses, beyond a calm run's | 3,000, and none refused | **55,295; 48,528.** None refused | 34,000 to 123,000 |
| the same: all shards serve after | | 151; 189 ms | |
| a kill, pause, cut or emptied disk every 5 s: p99 with the SDKs' kind of client | 250 ms | not measured at this size | seconds |
| the same, with clients that stay for 2 s | 2.5 s | not measured at this size | 21 s |
| an emptied node: whole after | 60 s, for ten minutes of the peak | 5.1 s, for **two** minutes | |
| the same: p99 meanwhile | 25 ms | **143 ms.** None refused | |
| a rolling restart: p99 | 25 ms | **177 ms.** None refused or unresolved | |
| three times the highest rate for 10 s, on four cores: answers against that rate | 85% | **37%,** and 38% for the next 30 s | |
| the same: the backlog is gone in | 1.3 times the least | **not in 1.5** | |

| 12 nodes, 400 instances: the hot flight's leader is killed | goal | flushing eagerly | logging once |
|---|---|---|---|
| all shards serve after | 150 ms | 77; 104 | 138; 126 |
| rewound | | 0; 3 | 6; 2 |
| of those, with no step on the dead node | 0 | 0; 0 | 0; 0 |
| over 15 ms at other ingresses, beyond a calm run's | 3,000 | **42,996; 24,667** | **49,359; 55,247** |
| payments closed | | 20; 14 | 16; 23 |

*All shards serve* is when the last charge came of the checkouts that were due in the 10 ms after the kill, so it includes a checkout's own 11 ms. Six nodes closed 89 and 57 payments for a kill, and 42 for the emptied disk.

That host had no `nft`, so the two rows with cuts were skipped. The other rows were not run on 12 nodes. A rehearsal of the two had six nodes on four cores of a busy host, at 5,000 a second, and five of its twenty faults emptied a disk:

| clients | p99 | refused | payments closed |
|---|--:|--:|--:|
| as the SDKs' | 168 ms | 0 | 334 |
| the same, while another program took half of those cores | 2,421 ms | 2,485 | 655 |
| that stay for 2 s | 1,022 ms | 0 | 239 |

## What stands in the way

- **A calm run has no room under 15 ms.** On six nodes its median was 13 to 14 ms, and about a sixth of the checkouts were late with no fault. The host used 21 of its 32 cores on average. The dead node's two peers then each take half as much again,
  and after the first kill the median was 61, 45 and 35 ms in successive tenths of a second. So the count of late checkouts measures the lack of spare CPU, more than it does the failover.
- **The emptied node's p99 comes from its first second,** in which it is killed and boots: the median was 53 to 68 ms for 0.7 s. For the rest of the rebuild the p90 was at most 41 ms. At this pace ten minutes of data would take 26 s, which is an estimate.
- **A rolling restart has two kinds of delay.** A handover stops its shard for three flushes: the last entry, the vote and the first entry. Most checkouts pass every node, so each batch of handovers delays them all.
  But the p99 comes from two spells, of 0.6 and 1.1 s, in which the median was 50 to 150 ms. Probably a thread was overloaded while a node was away. No profile was taken.
- **The overload is the worst row, and it was not mended.** The generator can triple only a small cluster's rate, so its six nodes had four cores, and a highest rate of 14,723 a second. That is where [refusals take more than their share](bugs/refusals-pass-their-share.md), whose page has the fixes that failed.
  Answers stayed between 3,300 and 8,600 a second until the load ended, while 4,900 arrived. Three nodes with more cores each might do better, and were not tried.

## Not built

| option | would give, by estimate | why not |
|---|---|---|
| Send the order to stand along with a leader's last entry | One flush of a handover's three | A successor that lacks the entry could win without it, so a handover could lose work. That needs the model first. |
| Move leaders by measured load | Room on the peers of a dead node, only where a copyset is uneven | A shard can be led only by its three replicas, and on six nodes those hold the same shards. |
