# Zones, and leaders in one

**The problem.** There was one level of failure domain. With racks listed site by site, 9 of 21 shards had all their replicas in one site. Naming each site as one domain avoided that,
but leaders stayed everywhere: on three machines 30 ms apart a checkout took 187 ms to the gateway at p99, with no flush, since most hops crossed.

## Placing replicas

A layout without zones is one with a single zone. Each choice of a node gained one leading key, the number of the shard's other replicas in that node's zone, which is then the same for every candidate.
So there is one planner for shared nodes, and layouts without zones come out as before, digests included. The zones take turns in the line of copysets, so equal zones still give disjoint sets of three.

Dedicated nodes were a run of neighbouring machines. That fails where the run wraps round (80 machines end in z1 and begin with z0), and cannot put all leaders in one zone. With zones they are chosen one at a time.

## A lost zone's replicas

| option | verdict |
|---|---|
| Rebuild them in the other two zones, and spread them back later | A third of all data is copied twice, onto machines that already carry the extra leaders. When the zone returns, the loss of either other one stops shards until the copying is done. |
| Never let a zone hold a majority | A cluster in two zones could then replace nothing. |
| **Give a zone a majority only if every emptier zone is drained** | Chosen. A dead node counts as a place that may return. The pair that is left [suspends the third](suspending-a-voter.md), and can restart. |

The price is that shards have two copies while a zone is away, and stop if one of those stays down too.

## The coordinator's restart

Its probe waited for all machines but one. So with a zone of two machines away, the first reboot of one of its pair would have stopped the coordinator, and with it that machine's shards, which need the register.

Letting it do without "any one zone" is wrong by itself. The argument needs the three replicas that know of a move to be in three different units, of which one is silent and one has a bad disk.
If two had ever shared the silent zone, the bad disk would hide the move. It is not enough that the members in the caller's log are in three zones, since they may be former members.

So it is a fact of the cluster from its first day: `is_coordinator_zoned`. For that one shard the failure domain *is* the zone, in the three places that keep or use the rule: the choice of a replacement,
the choice of the voter to remove, and the probe. The argument and its model (`Witness::Probe`, which hears from all replicas but one) then hold word for word. Such a cluster can never shrink to two zones.
One that gets its third zone later [keeps the old wait](bugs/two-silent-machines.md).

## Gathering leaders

| option | verdict |
|---|---|
| The coordinator picks a zone when the leader zone is lost | It was in that zone too, and would move half the leaders a second time. |
| **One fixed order of zones** | Chosen. Each follower works out its turn in the election from the layout. With more than three zones, every shard has a replica in the first two. |

A turn in an election was a flush and 10 ms, less than a pre-vote takes between regions. So a voter in a better zone counts as eight turns. The longer log can still win in the wrong zone, and the coordinator hands such a shard over at once.
The return waits for the usual 5 s, and goes in four batches, chosen by shard number. A limit on handovers in each round was the first idea, but shards that cannot hand over yet would have used it up for ever.

## Distance is not slowness

The health detector calls a peer slow if it answers an interval later than twice the nearest peer does. Two zones close together would both say that of a distant leader zone, and take its leaders away.
A peer in another zone is now also allowed twice its own least round trip.

## Measured

In the simulator (`scenarios/zones.rs`): six machines, three regions 30 ms apart, an 8 ms flush, and one chain at a time of eight steps and a call.

| | to the outside call |
|---|--:|
| with a leader zone, the slowest of 20 | 41 ms |
| without one | 282 ms |
| begun as a zone freezes | 45 to 364 ms |
| begun as another machine reboots, 10 s later or more | 234 to 664 ms |

One round trip and one flush are 38 ms, so notices and the barrier cross no zone. No leader changed in the runs without faults.

On real processes: `skylark up --machines 6 --shards 2 --zones 3`, built with the `ci` profile, on 8 cores of a busy host. A tun device in a network namespace held each packet between zones for 15 ms.
`skylark load --rate 300` ran for 8 to 12 s against the ingresses of one zone, the leaders' if there was one. Every answer was right, and no leader changed without a fault.

| to the gateway, ms | p50 | p99 |
|---|--:|--:|
| no leader zone, data in memory under the 8 ms flush | 123 | 175 |
| with a leader zone, likewise, three runs | 41, 41, 41 | 48, 47, 48 |
| with a leader zone, on the host's shared disk | 41 | 67 |
| likewise, with the leader zone lost | 43 | 53 |

So the target of 50 ms was met only with the data in memory. Killing both machines of the leader zone delayed the slowest reply to 0.3 s, and all 21 leaders were in the next zone 1.5 s later.
Restarting one of that zone's machines 10 s afterwards delayed it to 1.0 s. Nothing was refused, and 14 of 6,502 payments were left unresolved. Zones have not been measured at 30,000 a second.

## Not covered

- A move within a zone has four voters for a few commits, two of them in that zone. Joint consensus covers that within a failure domain (`Members::swap`), and not yet within a zone.
- A node does not know its workers' zones.
- The layout has replica counts, and plans five over three zones as 2+2+1. [Running them](five-replicas.md) came later.
