# Workflows in workers

**The problem.** A workflow's code is to run in another process, in any language, with the same undos, races, doubts and rollback as linked code. That logic is some 2,500 lines, and had just been mended for
[seven wrong answers](attacks-on-the-fixes.md). It must not be written a second time, or once for each SDK.

## Where the logic lives

| option | verdict |
|---|---|
| A core in each SDK | Three copies, or native packages. |
| A Rust worker runs the whole linked `Execution`, and sends bare steps | No new Rust. But a kill could not name the undos, a failed run could not be undone without its worker, and the protocol would need a second dialect. |
| **A built-in workflow, the proxy, that turns each command into a future of `Flow`** | Chosen. The fixes of the wrong answers held for remote runs with no further code. |

The Rust worker's `Flow` is the same type, with a branch in each primitive. Its races, joins and `retry` are the linked ones.

## What the node cannot see

The proxy runs each command as the bare side of a join, so its result is held until the code ends or gives it up. That reuses the bookkeeping of linked joins.

**The protocol had a hole.** It said that a result which follows the code's end in one activation is unheard. But a decision is one list for the whole activation, so the node could not tell where the end had come.
A charge in the same activation as a sibling's failure would have been hidden. Now `drop` may name a result that was sent, and a worker drops all that its code has not had before it ends. The same rule lets a
combinator give a signal back, which closed the two gaps that [the protocol's page](worker-protocol.md) had left.

| how an SDK learns that the code has a result | |
|---|---|
| Python: a result moves to the first task that looks at a finished one | Exact, through `await`, `gather`, `shield`, `wait` and `TaskGroup`. `gather` does not ask the loop for its future, so that is found in its callback's closure. It passes under 3.11, 3.12 and 3.13. |
| TypeScript: a subclass of `Promise` notes its `then` | It finds a call that is never awaited, but cannot tell `await` from `Promise.all`. |
| TypeScript: async stack traces | Not built. They differ between versions of V8. |
| TypeScript: the subclass, and wrappers round the four combinators | Exact for a flow's own promises. An abandoned async function looks like an awaited one, so this guessed, by whether an older wait was open. It was in use for a while, and gave a wrong answer: see below. |
| **TypeScript: those, and V8's promise hooks** | A result passes from a function to whoever awaits it, as in Python. |

**The guess hid charges.** A run that succeeded applied it only after a combinator had left some function behind, since it would put a false leftover on each `Promise.all` over functions. So `void pay()`, never awaited, was not listed.
It also named the *winner* of a `Promise.race`. I had ruled the hooks out because they cannot link an early element of `Promise.all` to the whole. But the wrappers can, and each needs only the other.

Every promise of a run now has a set of results. A reaction has those of the code that registered it, and of the promise that it reacts to. What is not in the set of the code that ends the run is `lost`.
Of 25 new tests, nine of abandoned functions and one of an awaited one failed before, and none does now. The hooks also carry the run and the side of a race, so `AsyncLocalStorage` went, with the guess and its count of timeouts.

| which promises get a reaction's results | verdict |
|---|---|
| All that it settles | An abandoned charge would count as received by whoever next takes its semaphore. |
| Only those of async functions | The hooks cannot tell them from one of `new Promise`. |
| **Its own, and the one that it settles as its last act** | That is how an async function ends. It also covers `pay().then(resolve)`, where the workflow does wait for the function's end. `async () => resolve(await pay())` is listed, needlessly. |

`lost` is sent only when code is given up or ends, and the hooks decide only the latter. So a V8 whose hooks differ cannot break a replay.

A signal that losing code has had stays read, in every language. That is no bug: the code may have acted on it, so giving it back would break "taken once".

Giving a result up at the end brought back the first of the attacks. After a `Promise.race` with a timer and a second try, the first try's undo came last, and took the second back. I found that by reading, after the sweeps had passed,
since generated code drops its losers at once. Such a chain is now named, and not undone.

A cancellation that crossed `continue-as` at first failed the run, as the protocol said. The generated accounts found that in one seed of 60: their code catches that failure, and had no chance to. It now passes to the successor.

## The journal

A decision is stored with its names resolved to hops, and without its numbers. The chain's own line then leaves out the input. The checkout logs four actions where linked code logs two, and its last decision is never logged.

An accepted decision waits among the alarms. So it waits for room in the log, for a backup's hold and for memory by rules that were there already.

Decisions count against a journal's 16 MiB and not its 10,000 lines. Counted as lines, they would halve the steps of a remote run.

## Sets

A node compares a replay's inputs with no type. The first remote sweep of the sagas with debits failed in 13 of its first 17 seeds, because a `HashSet` is written in another order by each process.

| option | verdict |
|---|---|
| Send the journal's inputs with each `start`, for the worker's types to compare | It mends replays, but not a start that joins, or an idempotency key after a restore. |
| Find sets by rotating arrays, as the digests do | It reads a value again for each array, in every step of the checkout. |
| **A serializer that sorts what serde shows to be a `HashSet`** | It adds no work for other values but a look at a type's name for each sequence. It misses [a set in a flattened variant](bugs/set-in-flattened-variant.md), which serde buffers. |

## Admission

Linked code is tried out to see which shards a start would need. The plan for remote runs was to start them all and hold their first chains. But held runs would fill the home, and then refuse everyone.
So while some shard is slow or silent, a worker is asked first, and nothing is logged.

A run enters its shards' lanes at its first decision. With that alone, one free place let in a whole line of starts: in the test of one overloaded shard, its clients' p99 was 2,000 ms, where the limit is 100. It passes with a tried run entering them at its start.

Four of the simulator's tests of load still refuse work when all code is in two workers. Each has thousands of outside calls open at once, which I take to be more than those workers' windows hold. I did not confirm that.

## What differs from linked code

All of the simulator's stories of features were played with their code in workers. [The manual](../docs/reference/rust-workers.md#workflows) lists the differences, and `features/remote_runs/other_stories.rs` keeps 22 of the modules playing both ways.

## Checked

The sweeps of errands, sagas, accounts and the notary passed 160 further seeds each with workers. I then broke four things at once: no trials, no check of a replay, a drop that forgets held results, and no sparing of a
first try. The stories of each failed, and the generated sagas did in five of their six seeds with workers.

In one profile of the nodes under `skylark up --workers rust`, the proxy's own functions had under 2% of the samples. That leaves out the JSON and the two further actions, which I did not separate.
