# Checks for a rebuild: quick, steady, and able to fail

**Problem.** The data path was about to be rewritten in seven places at once. CI took 37 minutes, and two of its last four runs had failed. Of the 79 deliberate bugs that
show that the checkers can fail, 36 were patches to code that was about to go, and CI checked only that they applied.

All times here are from a 32-core host with a load of 60 to 140, so CPU time is given where it is known.

## Deliberate bugs as switches

| option | verdict |
|---|---|
| Patches, as before | Each needs a build, so nobody ran them. One, `forget-steps-too-soon`, still applied and no longer compiled. |
| `cargo mutants` | Not tried. It also builds once for each bug, and its bugs are not breaches of the protocol's rules. |
| A switch in any build with debug assertions | A user's debug build would have them. |
| **`mutant("name")`, behind a feature and debug assertions** | Chosen. One build has them all, and any other gets a constant `false`. The price is 79 odd lines in the product. |

The first search for a test that catches each took 13 CPU-minutes, with a guess at the module for most. With the tests recorded, all 79 take 26 CPU-seconds.

- 74 are caught by a scripted test. Five were caught by a seed below 100, before any script that the search tried: `absent-key-depends-on-nothing`, `age-by-the-clock`, `deposed-leader-keeps-its-work`, `read-without-a-point` and `recovery-does-not-sync`.
  Seeds move with any change, so a recorded test that passes starts a search, and fails nothing by itself.
- A test that expects a known bug's panic is no catcher, since a deliberate bug can fail it by hiding that panic. A test that a search finds must also pass without the bug.
- **A limit of wall time on looping bugs was wrong.** Beside the simulations, a thread may get a thirtieth of a core, so a sound test would have met it. A limit on the process's CPU time would let one looping thread
  run for as long as a whole suite may. The limit is on each thread's CPU time.

## The quick check

It uses the slow tier's build, because a second build of the protocol costs more than any test that it could spare.
That build runs the tests that are marked as slow too, and they are most of the time: of the first 631 scripted simulations, the 118 with that mark took four fifths of it.
So `.ci/slow-simulations` reads the marks from the source, and the check skips those tests. A list of names would have been one more file to conflict in every merge.

The build is the larger cost. From nothing, the three targets of the simulator took 21 CPU-minutes.

## The order of CI

| option | verdict |
|---|---|
| Cases beside the simulations, 16 at once, as before | The simulations' low priority did not protect them. Each case begins a session, and Linux's autogroups weigh sessions equally, whatever the priority inside them. |
| Cases on 24 cores, simulations on 8 | Not built. Some 150 CPU-minutes of simulations would be the slowest lane. |
| **Simulations beside the builds; then the cases alone, 24 at once** | Chosen. The builds end in a tail of a few cores, which the simulations fill. The cases declare 16,360 s, so they need about 11 minutes in place of 17. |

Three cases now share four idle cores, where two shared four with the simulations. The times of the new order are estimates. Each run now ends with a table of its own.

## Fixed versions

Python packages follow one file of constraints, the console's test has a lock file, and conda's programs have exact versions.

- **The tutorial's check no longer resolves crates afresh,** which reverses [an earlier choice](test-tiers.md#a-crate-outside-the-checkout). A bad release of a dependency does fail users, but it should not fail an unrelated merge. `--newest` does it before a release.
- Debian's packages, and the C libraries under conda's programs, still float. Debian's mirrors drop a version once it has a successor, and conda's lock files name a mirror.

## The first run in this order

It took 40 minutes, against the goal of 35, with the two oldest releases already built. Builds and simulations took 23, the cases 6 and the rest 12. The simulations began only after ten minutes,
since the slow tier's build shared the cores with seven others. Giving that build the cores first is the next thing to try.
