# Services share shards

**The problem.** Until this release every instance of a service was a Raft group. The target's 400 instances were 400 groups: on twelve nodes each led 33 and followed 67, and each group had its own
entries, appends, notices, ticks and checkpoints. A node with one busy thread gains nothing from a second group, and every group that it adds makes the batches of the others smaller.
A trial of fifteen lines, which sent all of Skylark's services to `checkout`'s shards, saved 10 to 35% of the CPU at 400 instances, and nothing clear at 30.

**The decision.** An *instance* stays a name, a share of a service's keys and a row of `/v1/cluster`. A *shard* is a Raft group, and holds any number of instances.
A new cluster is planned exactly as before, one instance at a time. Then the instances that each node leads are merged into one shard for each of its shard threads (`Layout::with_shared_shards`).
Raft, tags, the store, the register and splits did not change, since none of them knew of services.

## Which instances go together

| option | shards for 40 instances a service on 12, 24 and 80 nodes | instances that a node leads | verdict |
|---|---|---|---|
| Instance `i` of every service in shard `i` | 40; 40; 40 | 30 or 40; 10 or 20; 0 or 10 | Half of 80 nodes lead nothing, and on 24 some have twice the work. Unequal counts cannot share. |
| The same, with the shards' number dividing the instances' | 10; 20; 40 | some nodes lead nothing | |
| The same, in as many groups of services as make the numbers fit | 120; 120; 80 | even | Ten groups a node on twelve nodes, which is the problem again. |
| **A table from instance to shard** | **12; 24; 80** | **33 or 34; 16 or 17; 5** | Chosen. Any counts work, and no instance changes its node. |

These are counted, not timed. The table was first thought to need slots wider than the byte that ends each stored row, since a slot was the hash divided by the service's own number of shards.
It does not, if a key has one slot in all services: in a shared shard the slot is the hash's top byte. Code that splits a shard then needs no service to find a row's slot.

## Growth

The shared shards are one family in linear hashing, and a split halves every instance in its shard, so an instance never spans two. `grow --shards seat-hold=8` splits them in order until `seat-hold` has eight instances or more.
Two things follow that a user can see: other services grow too, and the instances' numbers have gaps until all shared shards have split alike.

- *Moving whole instances* would avoid both, but a split goes by slot, and a run's rows and dedup records have no service in their keys.
- *Putting the instance into the slot's low bits* would let machines be added with no new instances. But a single hot instance could then be divided only after three or more splits that leave empty shards.

## What keeps services apart

| | how |
|---|---|
| rows | Two bytes before the table's name, added by the node. The first can begin neither a table's name nor a key of the runtime's. To the store and to scans it is a table with a longer name. A service with shards of its own has no prefix, so no stored row moved. |
| what is undone | A step's owner is a service and a key. Each hop has its service's tag. |
| workers | Lines go by service and key. Each service has its own room for steps that are away. |
| admission | A lane, with its circuit breaker and adaptive limit, is a shard and a service. |
| the simulator | Two seeds in three merge their shards. The replay finds a step's service by its handler and not by its rows' keys, so a missing prefix shows as a wrong read. |

An existing cluster keeps its layout, which is stored. A cluster file shares shards only if it has `shards_per_node`, which `init-cluster` now writes, so an earlier file still gives the same layout and id.

## Figures

One release build without link-time optimisation, run with `--own-shards all` and without it in turn. The nodes had four cores in all, so one shard thread each, and 600 checkouts were kept open for 4 s.
The host was busy with builds, which is why like runs differ by a tenth and more. Every answer was right. All runs are shown.

| µs of the nodes' CPU for a checkout | shards | each instance a shard | shared |
|---|---|---|---|
| 39 instances on 3 nodes | 39, or 3 | 409; 381; 356; 409 | 402; 332; 384; 406 |
| 400 instances on 3 nodes | 400, or 3 | 649; 454; 578 | **430; 393; 371** |
| 400 instances on 12 nodes | 400, or 12 | 1,021; 1,114; 1,037 | **718; 677; 731** |

- **With 400 instances it saves 13 to 39%,** mostly on the shard threads (on twelve nodes, 672 to 454 µs in the first pair). There, context switches fall from 6.3 to 7.6 a checkout to 4.3 to 4.6.
- **With 39 it saves nothing clear.** In the one pair that was profiled, the shard threads took 12 µs less, and the followers' applying and the store took 12 more. The cause of that rise is not known.
- At a fixed 2,000 a second on those twelve nodes, two pairs gave a p50 of 30 and 21 ms against 16 and 15 when shared, and a p99 of 59 and 47 against 52 and 25.
- Twelve nodes still cost nearly twice what three do. A checkout changes key seven times, and sharing removes none of those hops.
- The target's rows, at 30,000 a second on 12, 24 and 80 nodes, were not timed for this change alone.

On real processes, `--shards 40` gave each of 12, 24 and 80 nodes one shared shard, and 33 or 34, 16 or 17, and 5 or 6 of the 401 rows of `/v1/cluster` to lead.

The tests of `crates/tidewater/tests/processes` ask for shards of their own. Run once on shared shards, 138 of 152 passed. Twelve of the others expect a number or a name of shards, and two could not link their program across file systems.

## What it costs, and what is left

- **A failed shard stops every service for its keys.** A checkout has six keys, so by counting, one shard of twelve holds up 41% of them. A node's death did that before. What is new is that a halted shard does, and that a rebuild cannot take one service at a time.
- **A dead node's work falls on one follower,** where 33 groups were dealt to two. `--shards-per-node 2` restores that.
- **Leaders are less even after a growth.** Shards split until each machine has one, so some machines have twice the keys of others until the machines have doubled. More splits even that out.
- **Services that are added later, which includes all that only workers declare, have shards of their own.** Joining the shared shards needs a rule for a service whose roots have already split.
- **A home's bound on its runs is one for all workflows in the shard,** so slow workers of one service's *workflows* take places from another's. Steps are not affected.
- **`remote/rollback.rs` goes by slot alone,** so a rollback in one service may give another's failed attempt in a worker one more try. Nothing that is logged is discarded for it.
- **Placement counts instances, not load.** The hot flight's instance shares its thread with its node's others, as it did before. Since a slot is a byte of the hash, a hot key can get a shard to itself only by eight splits of one shard, and splits go in order.
  [Measured](placement.md#is-the-load-uneven), that limits nothing yet. If it does, let any one shard split, by storing each shard's parent and depth.
