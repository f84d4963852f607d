# The conformance suite

**The problem.** Each SDK had been tested against a scripted node, and on real nodes only through Skylark's checkout, which has no timer, signal, child or patch. Rust's worker had the simulator. Nothing showed that the three behave alike.

## Its form

| question | options | chosen |
|---|---|---|
| What does each language implement? | A program for each case, as Temporal's features have: over 300 for us. Or a few services that the driver commands, as Restate's suite has | One interpreter of scripts, of 200 to 400 lines. A case is then written once, and a new feature is one operation in each language. The price is that every operation sits inside a function, so the rules for bare sides of a combinator are left to each SDK's own tests |
| The driver | A Rust test, or pytest | pytest. The suite needs Python anyway, and the quick tier's build has no room |
| Who sends the requests? | The driver, or each SDK's client | The SDK's client, through a pipe. So every case tests it too |
| How does a fault land at the right moment? | Sleeps, or an external system that holds each request until the case answers | The latter |
| How is work really discarded? | Killing one node may lose nothing, since a follower has its entries in memory. Killing all loses the runs too | Six nodes in two copysets, a 200 ms flush, and one copyset killed. A step draws a new ticket at each execution, so the case sees a surviving workflow get one ticket and then another |

In three runs of that case, four of 16 workflows each time saw a ticket that was then discarded. On a host with a load average of 150, a flush sometimes ended before the kill, so the case goes on to further rounds until one has discarded work.

The first 324 cases took 37 s on eight cores, with the `ci` profile. Most of that is waiting: for recoveries at a 200 ms flush, and for four blocked workers to end themselves.

Left out of the two suites' lists, since Tidewater lacks them: updates, Nexus, heartbeats, payload codecs, listing a key's state, and headers that pass through.

## What it found

No case of the model, of values or of rollback gave a wrong answer in any language.

| finding | mended by |
|---|---|
| A step that had killed its worker stayed paused for ten minutes after the fix was deployed. The node blamed the builds that were connected at the last death, or if none was, the first that it saw later, which could be the fix | Blaming the build of the worker that died. That is one more fact among a step's setbacks, so the executor's own list went. A workflow now goes on under a new build too, where it had needed a `resume` |
| Blocking Python calls shared asyncio's pool of at most 32 threads. That many that hung stopped every blocking call of the worker | A thread for each call. The window bounds them |
| One `z.bigint()` left a whole schema out of the manifest, so the ingress checked nothing | Describing that part as any value |
| Rust had no client outside a node, and no way to name another program's step but a handler with a false body | `HttpClient` and `Elsewhere` |

`HttpClient` uses HTTP/2, whose pings tell a silent ingress from a waiting one, and whose streams can be reset. With `ureq` it would have needed a thread for each probe, and could not have closed a try that it gave up.

Two of the simulator's workloads still ran only linked. Through workers they fail at once, on [a set in a flattened variant](bugs/set-in-flattened-variant.md). They now also run there with one item in that set.

## Trying the SDKs as a new user

I installed the packages and made some 60 first mistakes. Most gave a clear message. These did not:

| mistake | it did | now |
|---|---|---|
| `if state.take(…)` with no `await` | Sold what there was none of, since a coroutine or a promise is true. TypeScript also stored `"[object Promise]1"` | The step fails as a defect |
| `flow.signal("approve")` in JavaScript | Sent a malformed frame, which closed the connection four times | The run pauses, and says what to pass |
| `serve(shop, mail)` in JavaScript | Served only the first | It is refused |
| `git add .` | Added the local cluster's secret | The folder has a `.gitignore` |
| Following the README's test | Importing the service served it | The README is mended, and CI runs that test from the installed packages |
| An async `call` with no `record` | Did not pass mypy | It does |

A chain, or a Python call, that is built and never awaited is not sent, and the run is not told. Code may rightly build one that it then does not need, so I left that to Python's warning and the linters.
