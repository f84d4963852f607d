# Admission with workers

An independent test of [counting a remote run's first trip once](../bugs/workers-lose-goodput-at-a-slow-flush.md), on three real nodes of a busy host.

The first two finds had one home, 128 places and 1,000 starts a second of a workflow that begins with a sleep. Each of its four TypeScript workers delayed its own writes by 200 ms.

## 1. A run whose first decision is to wait earned no place (promise; a regression, mended)
- **Promise:** only an overload gets new workflows refused (P84, P85).
- **Trigger:** far workers, and a flush of 200 ms.
- **Got** 503 for 3,597 and 3,507 of 10,000 starts. None was refused in two runs before the change, or in one without the delay.
- **Cause:** `workflows/runs.rs`, `carry_on`, gave up the place without counting the trip that the run still awaited.

## 2. Nothing allows for a worker's distance (promise; older, [open](../bugs/far-workers-refused.md))
- **Trigger:** the same, with a flush of 8 ms.
- **Got** 503 for 3,344 of 10,000 starts on `daa18448`, in one run.

## 3. Fewer starts are taken while the workers are away (a cost of the change, kept)
- **Trigger:** a flush of 200 ms, 200 checkouts a second, and all of the workflow's workers paused for 2.5 s.
- **Got** 503 for 76 and 80 of some 1,600 checkouts, in two runs. `daa18448` refused none.
- **Cause:** no start earns a place until a worker answers. A stall of that length is beyond P84.

## What held
These compare the change, before the repair of find 1, with `daa18448`. Each was run once, and every answer was right.
- Skylark with Rust workers, at flushes of 8 and 200 ms: a cold start at 600 a second, and a burst of 900, got nobody refused.
- Offered 3,000 a second for 10 s, it confirmed 10,334 against 7,903 at 8 ms, and 14,494 against 13,247 at 200 ms. The host was too busy for that to show a gain.
- At 8 ms, workers that were paused for 1 s, or for 150 ms in every 180, got nobody refused. With workers dead for 3 s, 669 were refused, against 728.
- Of 39 simulated tests of load with all code in workers, only the mended one had another outcome.

After the repair, find 1's load got nobody refused. At a flush of 200 ms, nor did a pause of the workers for 1 s, and the overload confirmed 16,739 against 13,890.

## Leads
- Python workers, several homes and the loss of a node were not tried.
