# What a worker spends on values

A Python step took about 90 µs, and 200 with pydantic, of which the application's code was 4%. The largest part was reading each written value back, to be sure that it would return unchanged.

## What was done

| change | |
|---|---|
| **Proof by type** (`_exact.py`) | A type of scalars, lists, tuples, dicts and dataclasses that run no code of their own needs no reading back |
| **Short cuts** (`_short_cuts.py`) | Plain pydantic models, times, decimals and unions of records get a codec for their usual values. It refuses the rest, which go the old way, so every error is the old one. A test compares the two ways |
| **msgspec for frames** | Optional, as the extra `fast` |
| Small things | No call for a list's scalar items, no hashing of a workflow's code object at each step, one call to make a request's context |
| **TypeScript** | Fewer passes over a frame's text, and one `await` less in a step |

## Figures

All are µs of CPU on a crowded host, so trust the ratios. One Python worker took the frames of `bench/worker.py` in batches of 32, with no socket. The three versions ran on one core at the same time, and each figure is a run's tenth percentile.

| | before | now, without msgspec | now |
|---|--:|--:|--:|
| a step, with dataclasses | 86, 90, 93 | 42, 46, 54 | 33, 35, 44 |
| a step, with pydantic | 201, 206, 274 | 51, 53, 70 | 44, 45, 57 |
| a workflow, with dataclasses | 226, 236, 254 | 142, 146, 182 | 127, 141, 156 |
| a workflow, with pydantic | 558, 633, 820 | 167, 170, 210 | 153, 159, 179 |

An earlier trial on `499d1cdc` switched each part on alone, for Skylark's Python code: the proof gained 34%, msgspec 9%, unions 6% and a shared task 5%. Short cuts took 80% off a step with models.

With `bench/stand-in.ts`, a TypeScript step went from 23, 26, 29 to 18, 20, 23, and with Zod from 43, 43, 50 to 39, 44, 48. Its workflows did not change.

Skylark with `--workers mixed`, saturated on four cores that the nodes and workers share, with the nodes of `b50c0255`, in turn:

| for a checkout | before | now |
|---|--:|--:|
| the Python workflow | 509, 394, 446 | 279, 293, 286 |
| three Python steps | 508, 398, 437 | 251, 252, 247 |
| six TypeScript services | 443, 350, 377 | 358, 384, 365 |
| checkouts a second | 1,860, 2,359, 2,193 | 2,649, 2,591, 2,729 |

So TypeScript's gain does not show in a cluster, where a step costs three times what it does in the benchmark. That gap is not explained: Node's own code and built-ins have 54% of the samples there, compiled JavaScript 14%, the kernel 12%, the collector 9% and JSON 8%. No rate was measured on a quiet host.

## Rejected

- **One task for all steps that never wait** gained 5% in the trial. But libraries keep state by `asyncio.current_task()`, as SQLAlchemy's scoped sessions do, and steps would then share it.
- **Short cuts for dataclasses inside models.** Their hints may have pydantic's constraints, which only pydantic applies.

## What stands in the way

**The Python workflow.** No line has over 4.4% of its samples. Building a chain of nine steps takes 15%, making the run and its task 11%, converting values 8%, and ending the run 7%.
A trial engine in which only the flow combines waits took 29 µs where this one took 101. It has no `asyncio.gather` over a flow's calls, so it breaks programs.

**The node.** With Rust workers a third of its samples are for workers, and no part of that is large:

| | share |
|---|--:|
| sending a step: hints 2.9, checking and naming its input 1.6, choosing a worker 1.5, stray nulls 1.4, writing JSON 0.8 | 9.1% |
| taking a reply: validating and logging a step 6.5, a decision 2.1 | 8.8% |
| reading a frame, of which JSON is 6.6 | 8.6% |
| sockets | 6.5% |

Nothing was changed there. Stray nulls can go with the workers of earlier releases, and a parser made for frames might halve the 6.6.
