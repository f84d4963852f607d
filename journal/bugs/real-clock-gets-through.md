# Some ways to read the clock or draw a number still differ in a replay

**Open** for the forms under [What is left](#what-is-left). Wrong answer.

## How it showed

[A new user's test](../newcomer-2.md) took 68 kinds of reading in a workflow, crashed its worker, and compared the replay's. These differed, and raised nothing:

| | |
|---|---|
| Python | A model that the workflow makes with `default_factory=datetime.now`, `utcnow` or `time.time`; a parameter whose default is `time.time`; `uuid1`; `time.clock_gettime` and `process_time`; `email.utils.formatdate` and `make_msgid`; `tempfile.mktemp`; NumPy's `random.rand` and `datetime64("now")` |
| TypeScript | `process.hrtime()`, `process.uptime()` and `os.uptime()`; `Intl.DateTimeFormat`'s `format()` with no date; lodash's `random`, `shuffle` and `sample`; `nanoid()`, once code outside a workflow has called it |

Such a value pauses the run if it goes into a step's input. If it only decides a branch or goes into the output, nothing need notice.

One call of Python's `random.gauss` paused a replay of the very same code, with a reason that asked for a patch.

## Cause

The SDKs replace the usual functions at a worker's first run. They miss a function that was stored earlier, a library's own generator or pool, and in Python any call that the standard library makes.
`gauss` draws two values, and keeps the second in the process for the next caller.

## The fix

Python also replaces a built-in function that a parameter's default or a closure holds, which covers a dataclass's `default_factory`. A workflow neither takes nor leaves the second value of `gauss`.
TypeScript also replaces `process.hrtime()`, `process.uptime()` and `os.uptime()`.

## What is left

| | |
|---|---|
| Python | A built-in function that an object holds, such as a pydantic model's `default_factory=datetime.now`; `uuid1`; `time.clock_gettime` and `process_time`; `email.utils`; `tempfile`; NumPy |
| TypeScript | `Intl.DateTimeFormat`; lodash's draws; `nanoid()`; a function that was stored earlier |

## Test

`test_a_stored_clock_gives_a_replay_the_same_time` and `test_a_normal_draw_is_repeated_in_a_replay`, in `sdks/python/tests/test_ordinary_code.py`, and one in `sdks/typescript/test/ordinary-code.test.js`. `test_a_models_stored_clock_gives_a_replay_the_same_time` is expected to fail.
