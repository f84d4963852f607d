# Performance, with one node for each machine

Each run on one host after [nodes were shared](shared-nodes.md), with its build and its target. [docs/reference/performance.md](../docs/reference/performance.md) has the present figures.

Skylark's nine-step checkout on one host, with three replicas a shard and an 8 ms flush. The cluster has 27 cores, and the load
generator and gateway five. Traffic is open-loop with fresh ids: clients use any ingress, one flight has a fifth of the checkouts, some
cards are declined, and some clients read and retry ([drivers.md](../tools/drivers/README.md)). A refusal counts as slower than any answer.

    cargo build --release
    tools/scripts/measure-host
    tools/scripts/measure-host --up '--machines 12 --shards 40'

**The target is a p99 under 15 ms at 30,000 a second, with 400 instances on 80 machines. It is not met:** [real machines](scaling-shared-nodes.md) had 77 to 93 ms.
On one host it held with 39 instances on three machines, and with 400 on twelve at 24,000 a second.

These figures are from before [the latest fixes](cost-of-the-fixes.md#speed), which add about a millisecond to the median in the default layout, and from 1 to 6 to the p99. So it may now miss 15 ms there too.

- The host is a virtual machine with 32 AMD EPYC cores. *Stolen* is how many cores' worth of time its physical host took away.
- The data is on tmpfs, behind the flush delay, unless a row says otherwise.
- The build is `92d82a1`, but without `324c878`, which acts only after a fault. Every run of it is listed.
- Every answer was checked, and was right. The final books were read too in the runs marked †.
- Times are in milliseconds, to the gateway. **Bold** is a miss.

## 30,000 a second for 60 s

The builds ran in turn. `7177834` is the last with a process for each instance, in its own default layout of 16.

| | stolen | p50 | p99 | p99.9 | reply p99 | CPU a checkout | memory, GB |
|---|--:|--:|--:|--:|--:|--:|--:|
| *target* | | | *13* | | *25* | *0.4* | *2* |
| default: 39 instances, 3 machines | 0.03 | 10.3 | 12.7 | 15.6 | 22.8 | **0.57** | **2.5** |
| | 0.01 | 10.2 | 12.5 | 15.8 | 22.6 | **0.57** | **2.5** |
| † | 4.9 | 16.7 | **2.3% refused** | | | **0.54** | **3.5** |
| `7177834` | 0.06 | 10.9 | 16.9 | 22.2 | 28.6 | 0.66 | 6.8 |
| | 0.07 | 11.0 | 17.1 | 27.3 | 28.5 | 0.66 | 6.8 |
| | 3.9 | 20.4 | 2.4% refused | | | 0.59 | 7.3 |
| *target* | | | *15* | | | | |
| 400 instances, 12 machines | 0.03 | 13.5 | **16.5** | 19.4 | 28.3 | 0.63 | 5.0 |
| | 0.05 | 13.6 | **16.8** | 19.3 | 28.8 | 0.63 | 5.0 |
| † | 1.0 | 16.5 | **53.2** | 70.7 | 77.1 | 0.63 | 5.1 |

## Other loads and layouts

Single runs of 20 s, with under a tenth of a core stolen. They are too few to say that a figure holds.

| | a second | p50 | p99 | target | CPU | memory, GB |
|---|--:|--:|--:|--:|--:|--:|
| a 10 ms flush | 30,000 | 12.5 | 14.5 | 15 | 0.55 | 2.2 |
| stock that keeps selling out (`--sell-out`) | 30,000 | 10.4 | 13.6 | 20 | 0.56 | 2.3 |
| each step awaited (`--await-steps`) | 30,000 | 12.1 | 16.7 | 20 | 0.58 | 2.6 |
| all nodes on one real disk | 30,000 | 12.3 | 17.4 | | 0.54 | 2.1 |
| more load, from three sending threads | 40,000 | 10.6 | 13.2 | 15, at **60,000** | 0.45 | 2.3 |
| 400 instances, 12 machines | 24,000 | 12.0 | 14.0 | | 0.74 | 3.8 |
| 400 instances, 80 machines | 10,000 | 14.2 | **19.0** | 15 | 2.51 | 6.3 |
| | 30,000 | 49.2 | **3.7% refused** | 100, none refused | 0.93 | 15.7 |

## Faults and overload

    skylark bench faults --rate 30000
    skylark bench overload --cluster-cores 8 --rate 10000
    skylark bench slow-gateway --cluster-cores 26 --rate 30000

Single runs of `e313ef7` with six machines, and of `30031e1` with twelve and 400 instances. Each fault is to the machine that leads the hot shard, and clients of the other
ingresses are counted. *Late* is over 15 ms, and some would have been late *anyway*. Twelve machines have no slack at this rate.

| fault | six: late | anyway | twelve: late | anyway | limit | payments unresolved |
|---|--:|--:|--:|--:|--:|--:|
| killed, and restarted | **13,157** | 119 | **65,337** | 23,067 | 4,500 | 46; 21 |
| frozen | **8,602** | 721 | **67,177** | 29,393 | 7,500 | 0; 0 |
| cut off | **9,091** | 631 | | | 7,500 | 0 |
| cut off one way | **12,038** | 340 | | | 7,500 | 0 |
| runs a fifth of the time | 26,669 | 796 | **106,454** | 42,285 | 30,000 | 0; 0 |
| syncs of 500 ms | 7,284 | 1,329 | | | 30,000 | 0 |
| 100 ms of delay | 19,945 | 2,704 | | | 30,000 | 0 |
| 5% of packets lost | **31,454** | 2,706 | | | 30,000 | 0 |

Nobody was refused in those. The other rows mostly miss their limits:

| | measured | limit |
|---|---|---|
| a rolling restart of six | a p99 of **258 ms**; none refused or unresolved | 25 ms |
| 20 random faults in 100 s | six: **396 ms**, none refused. Twelve: **2,009 ms**, 0.9% refused. Three: **1.7% refused**. All recovered. | 250 ms; 1% |
| one machine down, and a second replica restarts | the shard [**waits for the first**](receipts.md) | 2 s |
| 120,000 a second offered to three machines | 60,000 answered; the admitted at a p99 of **1,366 ms**; **2.4 times** the memory | 100 ms; twice |
| one shard starved; stopped | the others **3.2** and **1.7 times** slower, in a layout that was near its limit already | 1.5 times |
| a gateway that takes 500 ms, from cold (`eeaa705`, twice) | a p99 of 12 ms once settled; **200** and 0 attempts refused in the first seconds | none |

With no fault, the default layout had a p99 of 10.6 ms at `e313ef7`, in one run of 30 s.

## The misses

- **400 instances on 12 machines are 1.5 to 1.8 ms over.** A node has two and a quarter cores, so one thread has its links and its 100 replicas, and never rests.
  Each of a checkout's hops waits 0.3 ms for it. A second thread costs more than it gains. [The journal](shared-nodes.md) has the breakdown, and what was tried.
- **80 machines on one host** spend their time waking each other: 30 writes a checkout at 10,000 a second. At 6,000, an earlier build had a p99 of 18.1 in one run.
- **CPU is 0.57 ms, not 0.4.** The shard threads spin between turns. With one thread fewer and no spinning it was 0.41, at a p99 of 13.9.
- **Memory is 2.5 GB, not 2.** Nodes keep what they have freed.
- **60,000 a second is not reached.** At 45,000 the generator and gateway fill their five cores, and at 60,000 the shard threads are full too.
- **A host that loses several cores to its neighbours** misses everything, as the earlier shape did.

The effect of speculation, a long run, the cost of TLS, and the comparison with Restate and DBOS were last measured
[on the earlier shape](performance-by-process.md).
