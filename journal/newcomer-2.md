# A new user's billing service

A tester who wrote none of Tidewater built an application from the README and the manual alone, ran it under faults, and then tried other forms of seven unsafe defaults that had been mended.
The verdicts are model-labelled. The packages were built by `sdks/package`, just as maps and serial workflows were added. The application and the probes are not kept, but for the tests that the bugs' pages name.

## The application

It is metered billing, in Python, with a rating service in TypeScript.

| part | uses |
|---|---|
| usage | serial workflows in both languages, with steps in PostgreSQL, a plain step and handlers. One has handlers only, so its turns pass before they are saved. In the others, every seventh run fails |
| invoicing | `flow.map`, four at once, over a step in PostgreSQL (in both languages), a handler and a child. Every fiftieth item fails |
| disputes | a question, a stream and a week's timeout |
| tests | nine on a `Simulation`, with mocks, skipped time and `crash_everywhere` |
| a repair | a division by zero paused a serial key. `settle` freed one run, and `check` and a deploy freed the next. All four runs kept their order |

The application's code ran as it was first written. The tests and the stream's reader did not, for these reasons, which the manual now covers:

| page | fault |
|---|---|
| streams | It calls an item a `message`. The SDKs' `event.kind` is `item`, which it never said, so a filter on `message` silently gave nothing. |
| testing | A mock of another program's handler takes only the input, and no state. The page did not say so, and the error speaks of a `Call`. |
| steps in PostgreSQL | A test that drops the schema `tidewater` makes every later step of that process fail, since the table is made once. |

Lesser faults: a mistyped database URL shows as a step `under way` with no error for 30 s, though the worker logs it. `sdks/package --help` prints the help of `mkdir`, and starts a build.
A TypeScript step of two parameters that was mapped over pairs got the pair and `undefined`. It is now refused.

## Under faults

Three nodes, four workers and the clients shared two cores. Every few seconds a node or a worker was killed or paused, a worker was stopped, all the nodes were killed, or the database's connections were cut. PostgreSQL itself was crashed only once, in the last run, and no network was cut.
The tables have no unique keys, so a repeat would show.

| flush, ms | seconds | faults | serial runs | items mapped | disputes | wrong |
|--:|--:|--:|--:|--:|--:|--:|
| 20 | 60 | 14 | 2,157 | 19,460 | 73 | 0 |
| 100 | 90 | 24 | 1,731 | 18,060 | 67 | 0 |
| 8 | 90 | 17 | 2,252 | 22,020 | 76 | 0 |
| 50 | 120 | 31 | 7,244 | 82,650 | 340 | 0 |
| 20 | 60 | 17 | 4,855 | 35,500 | 171 | 0 |

Each transaction took effect once. Each key's runs entered and left in the order of their starts. Each map did every item once, named just the items that failed, and had four at once at most; the handler's bound was not measured.
No query, answer or stream took back what it had shown. As a control, the same check found 21 faults in six seconds of a build with no `serial_by` and a bound of five.
With no faults, a serial key's turn also outlasted an undo, a cancellation and the open step of a failed `gather`.

## Other forms of the unsafe defaults

| kind | held | did not hold |
|---|---|---|
| 1. Only the cluster gives verdicts | 11 answers of a proxy's own, from a 200 with HTML to a 409 with JSON, for each of six methods | |
| 2. Code counts until it has ended | A pool of one's own, `shield`, a subprocess, a deadline under a limit, a timeout under a permit | [A failed `gather` under a permit; a map past a deadline](bugs/open-step-passes-its-bound.md) |
| 3. A retry keeps its key | Loops around a step, `tenacity`, chains, maps | [A loop around a timeout or a child](bugs/retry-gets-a-new-key.md) |
| 4. No real clock or draws | Imported names, `arrow`, `dayjs`, `uuid4`, most of `random` | [Stored functions and some libraries](bugs/real-clock-gets-through.md) |
| 5. A function that does not fit is refused | Lambdas, generators, swapped parameters, results whose type JSON lacks | [Wrapped and bound functions](bugs/wrapped-function-gets-a-call.md) |
| 6. Children's ids | Twin children, spawns, maps, `continue_as`, one id in two workflows, an id that is taken | |
| 7. Values | Dropped fields in lists, maps and unions; nested nullable defaults; defaults by the day; in Python, a repeated request after its type gained defaults | [A fallback for an unknown variant](bugs/fallback-rewrites-a-variant.md) |

Python and TypeScript had all seven kinds. Rust had fewer forms: kind 1 in its client's `run` and `ask`, and kinds 2, 3, 6 and 7 in a worker. **Not tried:** Rust's kinds 4 and 5, linked Rust, at-most-once effects, restores, and the Kafka consumer.
