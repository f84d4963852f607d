# Tests without a cluster

## The problem

A Python team could not mock a step, skip three days, or run a handler by itself. `mock.patch` of an effect's function made the real charge. A `TemporaryCluster` took about four seconds to start.

## Options

| option | start | a crash of all nodes | against |
|---|---|---|---|
| A runtime in each SDK | fastest | cannot be shown | A second and a third copy of the rules for undos, races and retries |
| Real nodes with a clock that can be set | about 4 s | 1.3 s | Not built further. Each backoff and election takes its real time, and a crash hits the gap before a flush only by luck |
| The simulator, linked into each SDK | | | Not built. It needs a native module for each language and platform, and the server is packaged already |
| **The simulator in the server, with the real ingress and the SDK's own worker** | 0.03 s in Node, 0.15 s in Python | some tens of ms | The server carries the simulator, and the run is not repeatable to the microsecond |

The times are of the SDKs' own tests, on a busy host with a build that has no LTO. Three steps with both kinds of crash after each, so seven simulations, took 0.36 s in Node and 1.4 s in Python. Python's start is mostly the two TLS contexts of its worker and client.

The ingress is the real one, on a `Handle` whose mailbox the simulation empties. So every route works, and one that is added later needs no work here.

## When virtual time passes

The worker is real, so some rule must tie the two clocks together.

- Time stands still while the worker has just been given work: for 5 s, or 250 ms for a call. A busy host then changes no outcome.
- After that it follows the real clock, so a test can hold a call open and cancel its run.
- The node's pings are answered by the simulation, or a breakpoint would count as a dead worker.
- Skipping moves only the wall clock, from one timer to the next. One jump of three days would fire a daily timer once. Running through them would take five million of Raft's ticks.

The simulator's checkers are not run, since they need transcripts that only Rust's worker gives.

## Mocks

Python can tell that a function's name has been patched, so the kit looks the name up at each attempt, and the patch takes effect. Refusing it was the first idea, but it is what users write. A module's bindings cannot be changed in JavaScript, so there only the kit's own mocks exist.
A mock of an at-most-once call must bring a `resolve`, or a crash would reach the real gateway.
