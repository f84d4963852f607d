# Checked signals, outlines and probed defaults

An independent test at `71ff3c13`, on three real nodes. Both finds are regressions since `6fd6bd7e`, need no fault, and are mended.

## 1. [A sound signal is refused because its type needs its workflow](../bugs/signal-check-lacks-context.md) (promise)

- **Promise:** released programs keep working.
- **Trigger:** a Python signal's dataclass or model has a default from a context variable that the workflow sets.
- **Got** 400 for every such signal, in 4 runs of 4. The release delivers it, and so does the control.
- **Cause:** `_signal_check.py` took any exception of the type for a fault of the value.

## 2. [A default from `flow.uuid()` pauses its run at a replay](../bugs/factory-draws-from-flow.md) (hang)

- **Promise:** a replay draws the same numbers, and runs in flight go on.
- **Trigger:** such a type is sent as a signal, is sent to another program's step, or is read. Then the worker restarts.
- **Got** a paused run in all three ways, and three successes on the release. At `daa18448` the first way still worked.
- **Cause:** `codec_of` and `Run.read` called the factory more often in one pass than in another.

## What held

- **Signals.** With a frozen worker, 2,500 from 300 senders were all taken, and all arrived. With no worker, each took 10 ms. With a frozen or full one it took 2 s, and 4 s through the Python client.
- **A mixed cluster.** Nodes went to this build one by one, back to `6fd6bd7e`, and forward again through `finish-upgrade`. Workers of both SDKs changed a default three times. Runs were in flight at each change, with typed signals and stray nulls, and all succeeded.
- **Deploys.** Eleven changes of defaults and workflows each put in force the manifest that `docs/operating/catalog.md` names. So did two changes of a signal's type.
- **The scripts of [the release's programs](released-programs-2.md)** for finds 3 to 7 and 10 passed.
- **Rust,** linked and in a worker that restarts: a step stored a row's changing default, a replay kept its input's, and a malformed signal got 400. A linked `f32` took a Python workflow's 1/3.

## Leads

All were only read.

- In a deploy that changes a signal's schema, an old worker may get the check. It does not judge, so a malformed signal is taken though a new worker is connected.
- TypeScript's false clock also reaches a maker of ids that accepts a clock which goes back. One that restarts its sequence then could give an id twice.
- A null counts as stray if a newer build adds its field through an intersection of two objects.
