# Eased tests, and failing runs that nobody explained

[A reading of the records of `6fd6bd7e`](finds/known.md) listed tests that had been eased or could not fail (K147 to K168), and failing runs with no known cause (K132 to K146).
The verdicts here are those of a model that wrote none of those tests. [The changes to tests](test-changes.md) has the history of each, and [the outcomes](outcomes.md) have the other rows.

## Made strict

| row | what was eased | now |
|---|---|---|
| K148 | `by_chance` excused every failure. | [It excuses only the message that it names.](bugs/by-chance-excuses-everything.md) |
| K157 | The carts ran in workers with one item in the set. | They have whole sets again, since [the bug](bugs/set-in-flattened-variant.md) is mended. |
| K161 | The generator obeyed `Retry-After`. | The overload rows of `bench` ignore it. A client still sends at most once a second, which is right: it used to spend all its attempts on a closed port at once. |
| K166 | Three expected failures could not show their bugs. | The backlog's has a control that passes. The set's and the route's bugs are mended: `rust/flattened_set_pauses` demands no pause, and the route's test a restart and a served order. |

## Made stricter in part

| row | now | what stays, and why |
|---|---|---|
| K149 | `a_bare_id_tells…` is an expected failure again, with [both histories](bugs/lists-that-say-too-little.md). | The independent check still restores with `--trust-bare-ids`, so it never tries the list that the guide recommends. |
| K151 | `http/k39-revoked-token-is-served` must pass in CI. `tools/cases/http/token_storm.py` fails on a revoked token that is served, and [found none](finds/token-fixes.md). | That storm is run by hand. To count such tokens and not fail was wrong. |
| K156 | The sweep of lasting faults no longer mends a half-promoted fourth voter, since [the old three do without it](bugs/old-three-wait-for-a-fourth.md). | It still does for the coordinator, which has no register, among five replicas, and for a suspended replica that a pair is taking back. The stall after a suspension is K66, which has its own expected failure. The deadline is fair: a copy earns 3 s once for each chunk's number, so a stall is reported later, but always. |
| K158 | `ring-disks` holds writes on the default path. It passed again, in one run. | It is outside CI, since it depends on timing. |
| K163 | A `resolve` is excused only after its run's kill, and no longer at any time in a run that is killed later. | The checkers still compare inputs by the runtime's reader. The old comparison of JSON was wrong, since it failed an honest upgrade. Only `value/tests/near_misses.rs` holds that reader to a second opinion. |
| K164 | `runs_that_were_stuck_in_a_shortage_end_under_the_same_leaders` has runs that cannot be evicted. It bounds all the results that were made, and demands their end with no restart. | To bound what is held at once is right where runs can leave memory. No test counts the lag between an eviction and the service's forgetting. |
| K167 | The short trace id is back in its test. It showed [a bug](bugs/short-trace-id.md), which is mended. | See below for the other three. |
| K168 | `tools/cases/record/storm.py`, its checker and its doctored records are in CI. | It is a new storm. Those behind the sixth to eleventh checks are gone. |

## The old test was wrong

| row | verdict |
|---|---|
| K150 | The old tests demanded that no call leave after a kill was answered. A process can be stopped between its last check and its send, and nothing that another process does reaches it there. So no build could pass. The new tests demand all that can be had: the run does not end before the call is closed, and its ending is true. That was a narrower promise, and no fix. |
| K155 | The budget is one bad disk among a shard's voters. A learner whose promotion is in a log may be a voter, as may a member that has obeyed a late notice, and a founder that never got an entry is an empty disk. So each old seed had two bad disks, where [a shard must wait](bugs/two-empty-disks-wait.md). Only the demand for progress went: no loss is excused. The excuse for founders is wider than the five traced seeds needed. |
| K162 | The old tests demanded a `resolve` for runs that no list names. That doubt stopped every subscription after a restore, and it guarded only runs that happened to be in the backup. A forgotten line and a call that was never made look alike, so the list must be trusted. The cost is real, and the guide states it. |
| K165 | None of the four sweeps had broken a promise. Each demanded that chance reach a rare path within too few seeds. Each has kept its seeds and its demand, and gained more. The bug that `an_hour_of_failed_recovery_elections…` no longer reaches is reached by `the_failed_elections_of_a_node_that_keeps_restarting…`. |
| K167 | The first write's limit was equal to a designed delay, so jitter decided it, and the other 99 limits became stricter. The lobby's tests timed the host's scheduler, and still fail when the lobby is broken. The test with a `status` is about damage, and a handover that it meets is allowed. |

## Still weaker

| row | why |
|---|---|
| K147 | The scenarios outside CI depend on quiet cores, so they would fail it by chance. The long model searches and the mutations are deterministic, but are left out for their time, and were not run for this page. |
| K152 | The first run was wrong: two waits of 30 s cannot fit in 49 s. But the second is not as strict, and no machines were at hand for a third. |
| K153 | Nobody has made the two missing searches of a move among five. |
| K154 | The storms' budget is right, since two damaged logs are two bad disks. But seed 68 showed [a bug that is still open](bugs/unfounded-shard-halts.md), and only its one expected failure covers that now. |
| K159 | The old story is back as an expected failure. The six scenarios retire so many machines that a coordinator of five could not be placed, so the default needs larger clusters. Those were not written. |
| K160 | The promise was narrowed, and the rule with it. To check a follower needs a counter of the writes that spend the budget, which does not exist. |

## Failing runs

The runs on real processes below were made once each, in the `ci` profile, on three cores of a host with two to three times as much work as it had cores. One pass does not explain an earlier failure.

| row | what was tried | result |
|---|---|---|
| K132 | `short` with mixed workers, at 300 a second and not the 1,000 that failed. | It passed, with a machine emptied on the way. The slow catch-up did not recur, and the silences stay unexplained. |
| K133 | 1,458 staged runs in the simulator. | Reproduced, traced and [mended](bugs/winner-gives-up-in-a-move.md). The 11 seeds themselves were not kept, so it is not known that all had this cause. |
| K137 | `workers-mixed`, which pauses workers for 12 s twice. | It passed, with 57,752 checkouts. The deaths did not recur. |
| K138 | The same run as for K132. | Node faults left 78 of 35,362 checkouts unresolved, or 0.22%. |
| K142 | The simulator's tests of load, with `TIDEWATER_WORKERS=always`. | Reproduced, and traced below. |
| K139, K140, K141, K143, K145, K146 | Nothing. They need quiet cores, or the highest rate. | |
| K144 | Nothing. It needs many machines. | |

### K142: tests of load with workers

Of 57 tests, 43 had ended when the run was stopped. Five of those fail when all code is in two workers, each with a window of 256 requests.

| test | with windows of 4,096 |
|---|---|
| `a_cold_start_is_refused_nothing_though_the_outside_takes_seconds` | passes |
| `a_rise_in_load_is_refused_nothing_though_the_outside_takes_seconds` | passes |
| `calls_that_go_side_by_side_are_allowed_the_time_of_the_slowest` | passes |
| `an_outside_that_takes_half_a_second_is_given_thousands_of_calls_at_once…` | passes |
| `long_trips_let_no_overload_run_away` | fails |

So the guess was right for four: they keep more calls open than the windows hold, and the refusals are correct.

The fifth was [a bug](bugs/workers-lose-goodput-at-a-slow-flush.md), which is mended.
