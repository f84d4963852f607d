# One gate

## The problem

[Admission](admission.md) had grown to eight mechanisms, in 1,520 lines at the home and the ingress, and still had eight known issues.

- **Its constants depended on speed:** 192 runs for a core as a ceiling, and 625 or 2,500 retries a second.
- **It could not tell a slow external system from a stopped shard.** From cold, calls of 30 s had 76% refused at 300 a second. With no worker, 2,808 of 3,000 starts were.
- **Nothing bounded the cost of refusals.** With clients that retried every second they took half of the cores, and the backlog grew for good.
- **Clients stayed with an unfit ingress,** which was most of the waiting in a storm of faults.

[The manual](../docs/node.md#overload) has today's rules.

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

One seed each. Goodput, refusals and the isolation of other shards meet the same assertions as before.

| | before | the gate |
|---|--:|--:|
| cold, 3,000 a second, calls of 3 s: refused | some | none |
| a small home whose calls turn to 4 s: refused | some, for 15 s | none |
| a small home, cold, 500 a second, calls of 30 s: refused | not run | none |
| a small home at 20,000 a second, 50 ms away: refused | not run | none |
| workers 200 ms away, 2,000 a second: refused | some | none |
| a rise in load after a slow spell: refused | some, for 20 s | none |
| twice the capacity: p99 of the admitted in the first second; in the next five | under 500; under 60 | **755; 688** |
| a lasting loss of capacity: the same | under 80 | **509** |
| one overloaded shard: the same, for its own runs; for the others | under 100; under 25 | **512**; 22 |
| an overload 60 ms away: the same | under 200 | **386** |

**So the admitted wait longer behind one clean queue.** On real machines, where the windows never opened, they waited 600 to 1,050 ms already.

## What failed on the way

- **Workflows that begin by sleeping ran away:** nobody was refused, and 6 s after the overload nobody was answered. We first blamed the queue, which let all such starts in at once, and then false silences. A trace showed the limit rising for ever: each run's brief wait for its timer added a permit, and its late chain took less than one. Having a start wait for the full lane that its workflow's runs last met further on was not enough, though it stays for the sake of later chains. While some runs are late, such a brief wait now adds nothing.
- **With 40 homes the admitted waited 1,065 ms.** Each took the wait at which its own rise began for its base, so those that noticed late kept a longer queue. Only external systems now get a base that way.
- **An outage of the external system in an overload let a flood in:** 243 of 1,000 a second were answered afterwards. No chain came back during it, so well shards seemed silent; and a limit that had fallen to its least was lifted all at once. With both mended together it is 1,000.
- **A popular shard was blamed** for 6% of the refusals of a saturated home. Its waiters had been kept out by the home's limit since. The reason is now judged at the refusal.

## What is left

- A home refuses for all ingresses, and each of those has its own budget. So many ingresses can still send one hot home more refusals than its thread has time for.
- An ingress that has spent its budget pauses all its reads, and not only those of the refused clients.
- An external system whose answers slow down steadily, by over 0.3 s within a few seconds, looks like a queue. Its runs are then refused until the limit has reached its least, and has been lifted.
- An effect still makes only 1,024 calls on a shard until one has been answered. The others wait, and are not refused.
- A node that hosts no replica has no peers to ping, and finds that it is cut off only after 2.5 s.
