# The Python and TypeScript SDKs

**The problem.** An SDK with no native code must replay a language's own concurrency exactly, lose nothing of a value, and leave one Python process room for 6,000 to 12,000 steps a second on one flight.

## Speed

    cd sdks/typescript && npm ci && npm run build
    node build/bench/stand-in.js node build/bench/worker.js [zod]
    node build/bench/stand-in.js PYTHON ../python/bench/worker.py [pydantic]

A stand-in node loads one worker over loopback TCP, and checks every reply. A *step* is Skylark's seat-hold, answered from hints. A *workflow* is the checkout: two activations, and a chain of nine steps. Each process had one core of a 32-core AMD EPYC,
whose load average was 30 to 60 from other work. So these are ranges of three runs, and the tails say nothing. Python was 3.11, and Node 20.

| | steps/s, 256 at once | workflows/s, 256 at once | activations/s | a lone step's round trip, p50 |
|---|--:|--:|--:|--:|
| Python, dataclasses | 18,700–29,900 | 10,100–17,700 | 20,200–35,400 | 132–143 µs |
| Python, pydantic | 12,100–16,100 | 6,900–10,800 | 13,700–21,500 | 181–188 µs |
| TypeScript | 63,300–85,800 | 28,500–62,100 | 57,000–124,200 | 61–84 µs |
| TypeScript, Zod | 49,400–73,800 | 31,700–46,600 | 63,300–93,100 | 79–108 µs |

These are a worker's ceiling, and say nothing of a cluster's latency. A 200-line trial that checked no values did 41,000 steps a second in Python and 158,000 in Node, on another day and over a Unix socket.
Here, reading and writing typed values is the largest part of a Python step, at about two fifths under a profiler.

Times were too noisy to judge small changes, so those were counted in instructions, with callgrind:

| change | instructions a step | |
|---|--:|---|
| pydantic: walk a value for dropped fields only if writing it again gives something else | 619,000 → 488,000 | kept |
| dataclasses: no call to check a parsed string or integer | 267,000 → 260,000 | not kept. The guess had been a tenth |

Not tried: running a handler without a task until it first suspends. `asyncio.timeout` and most HTTP clients need a current task.

## Determinism

**Python.** Each run has its own event loop, with no clock and no I/O, whose tasks hash by their number. `gather`, `TaskGroup`, `timeout`, `wait_for`, `wait`, `Semaphore` and `as_completed` over tasks give the same commands in processes with other hash seeds,
under 3.11, 3.12 and 3.13. It leans on a few of asyncio's private names, so run the tests on each new Python.

Results after the code's end must be skipped. At first they were not, and one for a task that had just been cancelled raised inside the loop, which would have closed the connection at every replay.

A cancelled run must fail `asyncio.sleep`, but a loop's timers cannot fail. The loop tells a sleep from a timeout by its callback, and fails the sleep's future. A timeout's timer is shielded, since the wait inside it fails anyway.

**TypeScript.** The code is at rest when a tick that was queued from a microtask runs. `flow.race` must know which waits are a loser's:

| option | |
|---|---|
| Give each side a flow of its own | Using the outer one by mistake compiles, and leaves a wait that takes a later signal |
| Lay each command to the result that woke the code | Wrong as soon as two sides await one promise |
| **`AsyncLocalStorage`** | Exact. On Node 20 it slows every promise once it is used: a workflow took 20.3 and 24.7 µs against 19.1 and 17.3, and steps did not change measurably. So at first it began only with a race that had a function as a side. V8's promise hooks have since replaced it, [to find functions that are never awaited](remote-workflows.md#what-the-node-cannot-see) |

## Values

- **Python converts by type hints, in code of its own.** Requiring pydantic would bring native code. Writes are read back only where a value could change: unions, `__post_init__`, text forms and pydantic models.
- Codecs were first cached by their hint. But `Cat | Dog` equals `Dog | Cat`, so a union was read in the order of whichever had been declared first in that process.
- **JavaScript parses a frame exactly only if it has 16 digits in a row.** A `number` past 2^53 is written with an exponent. Refusing it would refuse a float such as 1e20 that was just read, and writing its digits would pass off a rounded integer as exact.

## The clients

A waiting request may rightly be quiet for ten seconds, so a time limit alone would take that long to leave a paused node. After a quiet second the client asks the same ingress for `/healthz`, once for all its requests, and leaves after another.
With a real node stopped by SIGSTOP, ten requests ended at another in 2.0 s, each counted once. Sending a copy to a second ingress at once would be quicker, and would double the load when a cluster is slow.

## The test fixture

A user's test must be able to cause a rollback at a chosen step. A kill after a sleep lands anywhere, and killing one node of three may lose nothing, since a follower has its entries in memory.
So the worker runs in the test's process, and kills all three nodes from inside the chosen step. Workers in processes of their own would die more truly, but a test's mocks would not reach them.

The chosen step's result is always lost. Earlier ones are lost if they are under a flush old. With 100 ms, all of 36 runs discarded the step before, six at a time on three cores of a crowded host, and a language's tests took 6.3 to 7.2 s.
Over half of that is the cluster's start. Nothing can hold a flush back for good, so our own test crashes a further order if a stall has saved the first.

Not built: a rollback of a run whose home survives. Here the home dies too.
