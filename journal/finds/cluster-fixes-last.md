# The fixes for schedules, counts of rollbacks, shared hosts, keys and elections in a move

An independent test of those fixes, by reading and on the unchanged programs. Both finds were regressions, and both are repaired.

## 1. An emptied machine cannot rejoin a cluster that has always shared its host's name

- **Kind:** hang.
- **Promise:** the changelog, of a host that is in two failure domains: "A cluster that has one still starts."
- **Trigger:** two machines of a cluster from `6fd6bd7e` have one name as their `host`. The name gets another address, and one machine loses its folder. Its `up` refuses, though nobody has edited the cluster file.
- **Cause:** `check_new_host` in `up/joining.rs` took any change of address for a move to another's host.
- **How often:** in two runs of two. The control passed, and so did the build before the fix.
- **Fix:** only a host that is written as an address is judged so. [For a name, `up` warns as before.](../bugs/edited-host-is-two-domains.md#what-is-left)
- **Case:** `operator/emptied_machine_keeps_a_shared_name`.

## 2. Replicas of two builds stored different counts for one record

Found by reading, and not shown on real processes. No row or outcome depends on the difference, only a run's `rollbacks`.

- **Trigger:** in an upgrade, one verdict discards work of two attempts at a run. A replica of `6fd6bd7e` stores both attempts, and a new one stored the first.
- **Cause:** `StateMachine::discard` gave the old record `Discarded` a new meaning. It also stored one attempt for two cuts, if one verdict dealt with both.
- **Fix:** the old record has its old meaning. From runtime version 23 on, a leader logs `DiscardedByCut`, once for each cut.
- **Test:** `until_an_upgrade_is_finished_a_shard_stores_each_attempt_that_loses_work`. No test has two cuts in one verdict.

## What held

- **The patient winner,** by reading. It waits longer only while it has committed nothing in its term, and it takes no work until it has. No lease depends on when it gives up.
- **A clock that goes back after a restore,** on real processes, once each: the build before the fix ran 11 times twice, and this one none.
- **A spoiled key** and a missing one each got a warning. The sound key was then taken up again.
- **Two storms** after the repairs. One went through an upgrade from `6fd6bd7e`, with 32 faults and 42,254 requests. The other had leaping clocks and moves, with 27 faults and 38,503 requests. Every rule held.
- **[The outcomes](../outcomes.md).** Ten K rows that were drawn by lot agree with their pages' verdicts, and every case agrees with `open.tsv`. A comparison of all rows with their pages' first lines showed that K9 is fixed only in part.

## Leads

- A schedule that is put under a restore's fast clock now waits for that clock's time, as [its page](../bugs/slow-clock-after-restore.md#cost) says. It was not tried.
- [The loss of goodput with workers](../bugs/workers-lose-goodput-at-a-slow-flush.md) has not been bisected.
