# The fixes for large values

An independent test of the fixes for [large values](large-values.md), on real processes. It found one regression, which is mended.

## 1. A step whose read is held back is paused for passing its time limit

- **Kind:** hang. It is a regression, and was never released.
- **Promise:** sdks/protocol/PROTOCOL.md: the wait of a read "does not count toward a step's limit".
- **Trigger:** no fault. 120 clients keep sending a query that reads a row of 900 KB, and the worker's frames take 40 ms to reach the nodes. A step with a limit of a second reads one small row.
- **Got:** the step's run is paused for ten minutes: the step "keeps passing its time limit".
- **Cause and fix:** see [its page](../bugs/held-read-passes-time-limit.md). A unit test stands for the script.
- **Repeated:** 3 of 3, and 0 of 3 after the fix. One run before the window existed passed, and so did the control, with a row of 900 bytes.

## What held

| load | result |
|---|---|
| the scripts of finds 1, 2 and 3, once each | no node aborted, and all 20 charges were approved |
| the script of find 5, three times | 200 of 200 checkouts were found, and no WAL was set aside |
| 700 runs on nodes of 1 GiB that send two inputs of 300 KB and a charge, all with one random number, while a worker is replaced and a node is killed | runs waited for memory. All ended, with 700 charges, and each run used one number throughout |

Find 4 still shows. The case `workers/results-fill-memory` aborted a node in 4 of 4 runs.

## Leads

- Every read waits behind all that are held on its connection. Under the load of find 1 above, a step that reads many small rows in turn pays that wait for each.
- By reading, a line's later steps get no credit for the wait of an earlier step's read. They are then suspected and sent again, but not blamed.
- By reading, steps that write much before they read can pass the 16 MiB of held reads, and bring the old bounds back. That was so, and [is mended](../bugs/reads-close-connections.md#what-is-left).
