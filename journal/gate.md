# One gate

## The problem

[Admission](admission.md) had grown to eight mechanisms, in 1,520 lines at the home and the ingress, and still had eight known issues.

- **Its constants depended on speed:** 192 runs for a core as a ceiling, and 625 or 2,500 retries a second.
- **It could not tell a slow external system from a stopped shard.** From cold, calls of 30 s had 76% refused at 300 a second. With no worker, 2,808 of 3,000 starts were.
- **Nothing bounded the cost of refusals.** With clients that retried every second they took half of the cores, and the backlog grew for good.
- **Clients stayed with an unfit ingress,** which was most of the waiting in a storm of faults.

[The manual](../docs/internals/node.md#overload) has today's rules.

## Where the gate stands

| option | verdict |
|---|---|
| At the ingress, as in a trial of 70 lines | Not built further. An ingress cannot tell a repeated start from a new one, nor a run that waits for a slow shard from one that sleeps. The simulator would not run it either. |
| **At the home** | Taken. A refusal then costs a trip to the home, so the ingress needs a budget for refusals. |

## The limit

| option | verdict |
|---|---|
| A fixed number | It is a ceiling on speed. |
| Marks from the shard that has the queue, as in ECN | Not built. It needs every queue in the node to time its messages, and is the way to get a short wait back. |
| A short target over a learned base, as the windows had | Not built again. It needed five special cases, and was behind most refusals with room. |
| **One rule for every count:** each run's end moves the limit by up to one, towards a queue of 0.3 s | Taken. 192 for a core is now only where it begins. |

Three additions were needed, each for one kind of load:

- **Effects report their slow calls.** A home cannot see where a late chain is. So an effect's shard sends each home the runs whose calls have been open for 0.1 s, once for each. That replaced all guessing at the usual time of a call.
- **A limit that is less than half used ignores waits, unless they keep rising.** Otherwise any delay that pings do not see would shut it. The rise is what still finds an external system that takes only 50 calls a second.
- **A long trip takes a part of a permit,** so a slow flush or a distance needs no ramp.

## In the simulator

One seed each, and not all from the last build. Goodput, refusals and the isolation of other shards meet the same assertions as before.

| | before | the gate |
|---|--:|--:|
| cold, 3,000 a second, calls of 3 s: refused | some | none |
| a small home whose calls turn to 4 s: refused | some, for 15 s | none |
| a small home, cold, 500 a second, calls of 30 s: refused | not run | none |
| a small home at 20,000 a second, 50 ms away: refused | not run | none |
| workers 200 ms away, 2,000 a second: refused | some | none |
| a rise in load after a slow spell: refused | some, for 20 s | none |
| three homes in an overload, 2 s after an external outage: answered of 1,000 | under 700 | 859 |
| twice the capacity: p99 of the admitted in the first second; in the next five | under 500; under 60 | **755; 688** |
| the same with 40 homes | under 500; under 60 | **652; 577** |
| a lasting loss of capacity: p99 of the admitted, with 3 homes; with 40 | under 80 | **377; 452** |
| one overloaded shard: p99 of its own runs; of the others | under 100; under 25 | **509**; 22 |
| an overload 60 ms away: p99 of the admitted | under 200 | **386** |

**So the admitted wait longer behind one clean queue.** On real machines, where the windows never opened, they waited 600 to 1,050 ms already.

**It is hardly smaller:** 1,370 lines with their unit tests, against 1,520. What went is the number of rules for a limit, from four to one. The counts for each shard, the circuit breaker and seniority stay, since the guarantees promise what they do.
A start still costs a lookup and a counter for each step of its chains, and not one counter. Its CPU was not measured.

## The budget for refusals

| option | verdict |
|---|---|
| Shedding at the ingress, with refusals held and batched | Removed. It gained nothing against clients that try every second, and refused repeats of runs that exist. |
| So many refusals for each answer | Not built. Behind a dead shard nothing is answered, and clients should still hear. |
| **A leaky bucket of each HTTP thread's CPU time** | Taken. It follows the cost of a refusal, whatever that becomes. Debt pauses the thread's rounds of reads. |

Three nodes shared four cores, whose highest rate was 10,000 a second. The load was 3,000 a second, with 25,000 for some seconds, and clients tried every second until answered.
**These runs show little.** The physical host took a large and changing part of the cores, they were not made in turn, and the gate was an early build.

| build | surge | charges a second behind the backlog | backlog gone after |
|---|--:|--:|--:|
| before | 6 s | 5,100 to 8,800 | 31 s |
| the gate | 6 s | **1,800 to 5,400** | **not in 45 s** |
| the gate, minutes later | 6 s | 8,300 to 12,500 | stopped after 20 s |
| the gate | 4 s | 5,400 to 12,800 | 22 s |

The bad run is not explained. The time that the host took was not recorded for it. That build also had the fault in lifting a limit that is described below.
In the good run the HTTP threads took 30% of the four cores, for answers and about 35,000 refusals a second. The four stories of overload passed on that build.

## Leaving an unfit ingress

- **A wait alone is no sign,** since a workflow may be long. The trial left an ingress that was quiet while another answered, which would leave every long wait. So the client probes both.
- **A recovering node still takes 128 requests, and a booting one 256.** Refusing all would turn away a lone client that has no other ingress. The rest now go elsewhere at once, where they were told to wait a second.
- **A header, and not `Retry-After: 0` or GOAWAY.** A plain client with one ingress would spin on the first, and the operator needs the port that the second closes.

[A storm of faults](faults-at-the-peak.md) with `--leave-silent` has been run only on four cores.

## What failed on the way

- **Workflows that begin by sleeping ran away:** nobody was refused, and 6 s after the overload nobody was answered. We first blamed the queue, which let all such starts in at once, and then false silences. A trace showed the limit rising for ever: each run's brief wait for its timer added a permit, and its late chain took less than one. Having a start wait for the full lane that its workflow's runs last met further on was not enough, though it stays for the sake of later chains. While some runs are late, such a brief wait now adds nothing.
- **With 40 homes the admitted waited 1,065 ms.** Each took the wait at which its own rise began for its base, so those that noticed late kept a longer queue. Only external systems now get a base that way.
- **An outage of the external system in an overload let a flood in:** 243 of 1,000 a second were answered afterwards. No chain came back during it, so well shards seemed silent; and a limit that had fallen to its least was lifted all at once. With both mended together it is 1,000.
- **With 100,000 retry ages, one of 10,000 retrying clients waited 41 s,** where the limit is 40. A home now remembers 220,000, as each ingress did, and it is 29 s.
- **A popular shard was blamed** for 6% of the refusals of a saturated home. Its waiters had been kept out by the home's limit since. The reason is now judged at the refusal.

## What is left

- A home refuses for all ingresses, and each of those has its own budget. So many ingresses can still send one hot home more refusals than its thread has time for.
- An ingress that has spent its budget pauses all its reads, and not only those of the refused clients.
- An external system whose answers slow down steadily, by over 0.3 s within a few seconds, looks like a queue. Its runs are then refused until the limit has reached its least, and has been lifted.
- A lasting delay of over 1.3 s that no ping, flush or call explains holds a busy home to four runs at a time.
- An effect still makes only 1,024 calls on a shard until one has been answered. The others wait, and are not refused.
- A node that hosts no replica has no peers to ping, and finds that it is cut off only after 2.5 s.
