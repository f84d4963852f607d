# The console told an operator twelve things that were false

**Mended.** Broken promise.

## How it showed

Found by an independent test of the console. [Its report](../finds/console.md) has the steps.

## Cause

Most showed what was not known as a fact: a missing interval as a line, a missing count as zero or as untouched, and a new leader's empty memory as health.

## Fix

| number | now |
|---|---|
| 1 | The Cancel dialog says that the run may still succeed. |
| 2 | Abandon sends a plain kill first. A kill that comes too late says so. |
| 3, 8 | A chart has a marked gap where a home was silent or changed its leader, and keeps its past. |
| 4 | An incident names the shards whose calls were at risk, and is not green. The calls that it closed are not counted. |
| 5 | A shard whose counts were lost is drawn as not known. |
| 6 | An open step with no reported attempt has "not known". |
| 7 | In a narrow window the graph's services are rows. |
| 9 | A new leader counts a call that it inherits after several attempts as failing. An open console warns that runs may still be stuck, until the new leader has had time to tell. |
| 10 | The legend says what the line of failures leaves out. Only the application knows which outputs are refusals. |
| 11 | An id is trimmed only if no run has it, and is shown in quotes if it has such spaces. |
| 12 | A stuck run also shows that it is being cancelled or killed. |

## Test

`crates/tidewater/console/test/truth.test.js`, all of it behind a proxy's path prefix, and `story.js` for 7. A crash gives 5 only by chance, so its test is `a_shard_that_passed_lost_work_on…`.

## Cost

None.
