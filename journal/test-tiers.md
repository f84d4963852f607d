# Two tiers of tests, and CI side by side

**Problem.** `cargo test` took an hour on two cores, of which the optimised build alone was 38 CPU-minutes. CI took 20 minutes on 32 cores, mostly by running one program after another.

## The quick tier

Ten minutes on two cores are 20 CPU-minutes. The figures are from a busy 32-core host.

| step | build | tests |
|---|--:|--:|
| `dev` unoptimised but for the protocol, with the load simulations, models, fuzzing and most real clusters behind the feature `slow` | 10 | 36 |
| also the 78 single tests that took over 4 s each | 10 | 6 |

From a cold clone on two cores, with the registry's packages already fetched, `cargo test` then took 8 min 33 s, of which the build was 5 min 3 s.

- **We had expected the first step to be enough,** from times that were taken with optimised code. Unoptimised, the long simulations take three times as long, and they are spread over 37 files.
- **A single test is marked with `cfg_attr(…, ignore)`, and not left out by `cfg`.** Leaving it out makes its helpers dead code, and hides it from the quick tier's report. An ignored test could drop out of CI unseen,
  so CI compares the tests that it runs with `.ci/tests.txt`.
- **Two tests of floods on the ingress failed unoptimised.** Moving only their module broke the build of its neighbours, which share its fixtures, so all of the ingress's socket tests moved.

## Again for 0.2.0

By then a cold `cargo test` on two cores took 30.9 CPU-minutes, and 18.5 minutes. All figures here are from a host with a load of 60 to 100 on 32 cores, so judge by CPU, which such a load inflates by an unknown part.
The build was 21 minutes, and 11.4 of them went on the three optimised crates, each of which is compiled once more for its unit tests.

| CPU-seconds | protocol | SDK | SDK's tests | running `features` |
|---|--:|--:|--:|--:|
| as it was | 205 | 93 | 234 | 243 |
| `lto = "off"` | 140 | 67 | | 279 |
| and four codegen units | 134 | 64 | | 262 |
| and the SDK and the types unoptimised | 124 | 20 | 44 | 292 |

We had expected the SDK's optimisation to matter, and it gave a tenth. A profile of the last row had 11% of its samples in the protocol, and the rest spread thinly over generic code that the unoptimised simulator instantiates.
Optimising the simulator would also optimise its tests, which are the largest crates, so that was not tried.

| whole runs, from a fresh clone | CPU-minutes | minutes |
|---|--:|--:|
| as it was | 30.9 | 18.5 |
| `lto = "off"`, the SDK unoptimised, and 106 simulations of over a second in the slow tier | 23.2 | 14.4 |
| **also 80 more of over 0.6 s, and the sweep of 100 generated applications** | **19.5** | 12.4 |

The last run also had that day's new features. Its two cores were shared with other builds, and **ten minutes have not been seen on a quiet machine.** The price is that the check before a merge skips those simulations too, unless it is given `long`.

The demo's build took 29.2 CPU-minutes with `--release`, 18.3 at level 2 with no link-time optimisation or debug lines, and 17.1 at level 1. The profile `demo` is the second.
On two cores both it and the release build passed the demo, in 73 s, and speculation gained 7.8 and 8.0 times.

## CI

| option | verdict |
|---|---|
| `cargo nextest` for everything | Not used. The tests on real processes share out ports and cores inside one process, and it runs each test in its own. The simulations need no scheduler. |
| Simulations and real clusters at once, on separate cores | Not built. The simulations are some 150 CPU-minutes, so on a third of the cores they would be the slowest lane. |
| **Builds, then simulations, on all cores; then three lanes of real processes** | Chosen. |

The first lanes had all Rust tests of real clusters on eight cores, where Skylark's harness runs one cluster at a time: 696 s, beside 401 s of stories on sixteen. Skylark's tests are now spread over two lanes.
A stopped cluster holds no ports, and another lane's `up` could take them, so those lanes have a network namespace each.

## A crate outside the checkout

`lsm-tree` 3.1.10 allows `sfa` 1.0.1 and does not compile with it. Only our lock file hid that. We pinned `sfa`, and did not try a newer `lsm-tree`, since its table files are our stored format.
`tools/scripts/check-tutorial` resolves every dependency afresh, so a bad release of any of them fails CI. That is meant: it fails users too.

## macOS

`cargo check --target aarch64-apple-darwin --all-targets` passes, with Rust 1.96 and a stand-in for the C compiler. So the Rust type-checks, and nothing has been compiled from C, linked or run there.
The only error was the watchdog's catching of aborts, which needs Linux's signal codes and now does nothing elsewhere.

## With the SDK in a crate of its own

In fresh clones of `940bfcd5`, on two cores each of a busy host, `cargo test` passed in 604 s and the demo in 667 s. Each ran once, with the dependencies already downloaded. The limit for the tests is 600 s.
Their build takes about 770 s of CPU. The largest parts are the protocol at 120 s and the SDK's unit tests at 100, both optimised a little for the simulator's sake. Not optimising the SDK is the next thing to try.
