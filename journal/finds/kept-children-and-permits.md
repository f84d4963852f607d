# The fixes of kept children, unawaited coroutines and permits

An independent test of the fixes since `daa18448`. It found one regression.

## 1. A kept child reverses a fallback

**Loss.** A run that succeeds must keep its steps. A failed `gather`'s child was kept for a join whose failure the code catches, or that it waits for only a while. The child's undo then freed the seat that the fallback held.
Both forms showed, and pass on `daa18448`. The control never joins, and passes.
Cases: `reports/kept_child_reverses_fallback`, `reports/late_child_reverses_fallback`. [The bug's page](../bugs/kept-child-reverses-fallback.md) has the cause and the fix.

## What held

| trial | result |
|---|---|
| 40 runs in flight from `6fd6bd7e` through a new SDK, a rolling restart and `finish-upgrade`. Their workers went through Python 3.11 to 3.14, and for half of them back to the released SDK. | Every child was joined. No run paused, and no unsent work put a failure in doubt. |
| 48 abandoned runs with a limiter's permit and an open call, half of them with a node killed | Each permit was free within 29 s. |
| An abandoned call at a limit of one, with eight runs in the queue | The next run showed as paused, and could be killed. All went on within 2 s of the answer or the worker's death, and 12 s after the worker froze. |
| A deadlock under a workflow's limit, ended by a timeout, a cancellation or a kill of either run. Also after `continue_as`, and after all nodes were killed. | Both runs showed as paused, and ended within about a second. |
| 270 runs that deadlock until their timeouts, while nodes were killed and paused, shards were split, and 23 paused runs were cancelled, killed or abandoned | The others all succeeded. The limit held, and the queue ended empty. |
| The reading of bytecode, on about 2,000 pairs of places under each of Python 3.11 to 3.14 | It raised nothing. |

## Leads

- A deadlock is not shown if one of its requests was made before `finish-upgrade`.
- A run whose call is held back by an abandoned one does not end at a cancellation until that call does. A kill ends it.
- The search for unawaited coroutines follows a local variable into shared objects, so it might name another run's coroutine.
- A restore was not tried during a deadlock of permits.
