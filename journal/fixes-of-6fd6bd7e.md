# Fixing the bugs of 6fd6bd7e

Independent tests left 247 [cases](../tools/cases/README.md) that each showed a bug of that release. Most were fixed by [their roots](finds/roots.md). All the tests here were made by models that had not written the code.

## Further tests of the release

| test | bugs | what held |
|---|--:|---|
| [Storms, judged from a record of requests](finds/storms.md) | 7 | No loss or second charge in 45 storms, with 1,617 faults and 2 million requests. The test eased one rule of its own, on rollbacks among contested seats. |
| [Clients and connectors](finds/clients.md) | 14 | 70,496 purchases through 101 faults. |
| [Kills, splits, overrides and expiry](finds/kills-and-splits.md) | 7 | Six storms of overrides. |

## Tests of the fixes

Every group of fixes had bred new bugs, which its own tests and the 247 cases had all missed.

| fixes of | bugs found | made by the fixes | left open then |
|---|--:|--:|--:|
| [the engine](finds/engine-fixes.md) | 12 | 9 | 0; three are only lessened |
| [the SDKs](finds/sdk-fixes.md) | 11 | 9 | 0 |
| [the executor and the ingress](finds/ingress-fixes.md) | 5 | 5 | 1 |
| [restores and schedules](finds/restore-fixes.md) | 10 | 6 | 2 |
| [hosts and logs](finds/host-fixes.md) | 8 | 4, and part of a fifth | 8 |
| [former members](finds/fence-fixes.md) | 4 | 2 | 4 |
| [permits and clients](finds/permit-fixes.md) | 6 | 6 | 1 |

The repairs that followed have had no independent test.

Two fixes were undone: [splitting chains at limited steps](bugs/permit-follows-chain.md), and the clients' guess that an equal signal is a repeat.

## A second set of tests

These ran on the build that had those fixes and repairs.

| test | bugs | left open | what held |
|---|--:|--:|---|
| [Rolling upgrades, judged from a record of requests](finds/upgrades.md) | 7 | 0 | Nine storms, with 563 faults and 595,422 requests, broke only one known rule of histories. |
| [Backups and restores](finds/backups.md) | 11 | 2 | 60 restores of Skylark under load. |
| [Services in Python and TypeScript](finds/services.md) | 11 | 0; one is only lessened | Three loads with 81 faults. |

Their bugs and most of the earlier open ones were then fixed, and those fixes were tested in turn.

| fixes of | bugs found | made by the fixes | left open |
|---|--:|--:|--:|
| [SDKs and workers](finds/worker-fixes.md) | 11 | 10 | 2, in part |
| [tokens, late tries and the quarantine](finds/token-fixes.md) | 4 | 3 | 0 |
| [hosts and members](finds/member-fixes.md) | 5 | 3 | 0 |
| [splits, restores and listings](finds/split-fixes.md) | 3 | 2 | 0 |
| [twins](finds/twin-fixes.md) | 5 | 3 | 4 |

Two more fixes were undone, since each made a worse bug: that for JavaScript's `then(resolve)`, and that for an emptied partner of a new host.
These repairs have had no independent test. The fixes of overload, of disk space, of the console and of the Helm chart were only read.

## The last set of tests

These ran on `daa18448`. [The folder of finds](finds) also has those that came in between.

| test | bugs | left open | what held |
|---|--:|--:|---|
| [The SDKs' clients under storms](finds/clients-under-storms.md) | 3 | 1, in part | 28 storms, with 1,041 faults and 968,000 requests, broke one promise anew. |
| [Programs of the release](finds/released-programs-2.md) | 10, of which the fixes had made 9 | 0 | Three upgrades under 89 faults. |
| [The operator's manual](finds/operators-manual.md) | 7, and [19 untrue sentences](finds/manual-against-product.md) | 0 | Backups across splits, and the expiry of both releases' runs. |

| fixes of | regressions found | what was done |
|---|--:|---|
| [children and permits](finds/kept-children-and-permits.md) | 1 | [The fix was undone.](bugs/kept-child-reverses-fallback.md) |
| [signals and defaults](finds/checked-signals.md) | 2 | Repaired. |
| [lone replays and large heads](finds/turns-and-heads.md) | 2 | Repaired. |
| [schedules, hosts and elections](finds/cluster-fixes-last.md) | 2 | Repaired, one by narrowing its fix. |
| [lines, retries and tasks](finds/lines-retries-and-tasks.md) | 2 | Repaired. |
| [late changes of schedules](finds/aimed-changes.md) | 1 | [Left open,](bugs/busy-schedule-starves-far-client.md) since the old bug lost data. |
| [admission with workers](finds/admission-with-workers.md) | 2 | One was repaired. The other, refusals while workers pause at a flush of 200 ms, is kept as the lesser bug. |
| [the operator's commands](finds/operators-fixes.md) | 0 | Two corrections of the guides had weakened promises. One bug is mended, and the other listed. |

These repairs have had no independent test. The first test's check of its record was repeated on `f70caa5e`, after which only [`restart`](bugs/slow-node-hides-its-stop.md) changed.
Seven storms had 197 faults, 147,069 requests, 549 rolled-back runs and seven restores, and broke none of 114 rules.

[The outcomes](outcomes.md) have every case and K row.

## What they cost

Each bug's page gives its cost in messages, flushes, bytes or refusals. [The builds were also timed against each other.](cost-since-0.0.2.md)
