# Only `init` founds a cluster, and the layout is stored

## The problem

**Founding was a guess.** Three machines with empty folders cannot tell a first start from missing volumes. Four rules tried: a date in the
cluster file, a note beside it, a file `unused`, and listening for other machines. Each had been wrong once ([the bug](bugs/second-founding.md)). In the file's first
week, three machines that booted without their volumes began a second cluster, answered 404 for a confirmed checkout, and charged it again.

**The layout was worked out at every start,** from the file and the linked program, and the cluster's id ended in a hash of its encoding. So a new field, a new service, another
order of services or a better placement made another cluster, whose nodes refused their own disks. A build with one more service was rolled out with exit 0, and then no machine could start.

## Who founds

| option | verdict |
|---|---|
| A flag of `up` | It stays in the unit file, and is the guess again. |
| A token that the first start uses up | It comes back with the file. |
| `init` draws a random id and hands the plan round, as `kafka-storage format` does | Two `init`s at once draw two ids, and need a tie-break. A stray one stamps a folder with a wrong id before it has heard from the others. Machines that wait have no node, so no `status`, no `/healthz`, and nobody can knock. |
| **An order to the coordinator's first election** | Chosen. That election is already unanimous, and already asks every node. One gate is added, and concurrent or repeated orders need nothing. |

The order is held in memory, for five seconds, and for the boots of the three founders that it names. The gate comes *after* the probe and the checks for lost work, so `status` says `HALTED`, or
names a missing machine, before anyone has run `init`.

That placement had a trap. The probe then runs unasked, and its answers could be days old when the order comes: three other machines may have got their volumes back meanwhile.
So a new order starts the probe again. `tools/models/src/init.rs` refutes each of four shortcuts: no order, an order that survives restarts, asking only the founders, and old answers.

The command had a trap too. It repeats its order until every shard serves, so one that had not yet seen the first cluster begin founded a second, when all machines came
back empty within its 30 s of patience. A story met that by chance on a busy host. Stopping the orders at the first sign of a cluster would only have narrowed the gap.
The command now holds a file of its folder open, and ends if the folder has another.

What is left cannot be mended by any rule: an operator who runs `init` while every machine that the file names has lost its folder. Two such clusters still refuse each other (`node/src/cluster/founding.rs`).
The 1.5 s for which a node without a cluster listens for knocks stays, for a script that runs `init` straight after reinstalling the first three machines.

`init` on a cluster that exists exits with 0, as other commands may be run again. It exits with 1 only where it finds signs of a cluster and no cluster.

## Where the layout is

In `plan.json`, and a copy in each node's data. The file gives only addresses, settings and the secret. A machine with neither asks the others over HTTP, which needs no coordinator.

While none answers it must still run nodes, since they are what `init` asks. It runs a *draft*, planned from the file, and gives that up if a cluster turns out to exist.

- **The first idea was to teach a draft over the links.** But its folders are already stamped, and its node numbers may mean other machines. So `up` ends the nodes and starts others, and moves the draft's folders aside.
- **A draft's id hashes the layout after all of the file's growth,** not before. Then a draft is never ahead of a cluster that accepts its links. That removed the handshake's `NotGrown`, the flag in each link's identity, and the advice
  to give an empty folder "the newest file, but not a newer one".
- **`grow` compares, and does not replay.** A section counts as applied if the cluster has its machines, shards and `without`. So a growth that no file made will not lock `grow` out.

Digests are made from `LayoutV1`, a frozen copy of today's fields, and so are the coordinator's stored proposal and a backup's checksum. Adding `zone` and `replicas` at once was
rejected: nothing would read them. Five replicas and new services need no field. A zone is appended to the digest only where it is set.

## A new service

A `Growth` names new services, whose shards are roots that are founded empty, as a split's children are. Nothing else in the protocol changed.

| order | verdict |
|---|---|
| Roll the build out, and add the service afterwards | Its workflows run at the first machine and have nowhere to send a step. A `Flow` keeps the layout with which it began, so they would need a new kind of wait, and a replay. |
| `restart` adds what it finds | The number of root shards is for good, and nobody would have chosen it. |
| **`grow` first, and no node starts with a service that its layout lacks** | Chosen. No code ever meets an unknown service. Until the build arrives, the new shards lack handlers, and a run already waits for a missing handler. |

A node that missed the growth and comes back on the new build could never hear of it, since it does not start. So it fetches the layout first. That also gets a rollout out of its stop at the first machine.

`grow` adds only services that its own build has, or a mistyped name would be there for good. A worker's service will need another check, but the same growth.

The first plan for a restore was to let `up` add the missing service afterwards. But its workflows may have called outside since the backup, and the list of those calls is kept on their home shards.
So `restore` makes those shards, from an empty head.

## Renewed certificates

`up` copied a machine's certificate into its folder, and a restarted node read the copy. So `restart --rolling` succeeded with the old ones. Making the command fail would have been
honest and useless. Each start of a node now takes the issued files if they differ, and does not start if they are unfit, which stops the rollout there.
The price is that a node which crashes also meets whatever lies in that folder.

## Tests

`scenarios/init.rs`, `scenarios/slips.rs` (every disk may now be taken, and a second sweep adds a stray `init`), `processes/founding.rs`, `new_services.rs` in both, and the stories `without_their_volumes` and `afresh_and_cut_off`.
