# A default differed at each reading of one value

**Partly mended.** Wrong answer.

## How it showed

Found by an independent test of the Python SDK. A run showed one ticket and returned another. `resolve` was asked about another name than `call` had used, so a run that had charged failed cleanly.

## Cause

A worker reads the sender's JSON anew for each attempt and each replay.

## Fix

In Python and TypeScript an effect waits if such a field is missing, unless it is only a time. Demanding it at every reading was tried first, and stopped the rows, signals and schedules that were already stored. Demanding it at the ingress [broke clients](time-default-is-refused.md). Two calls in a row cannot show a clock, so Python watches which built-in functions a factory calls, and TypeScript reads again with `Date` set back.

A workflow that meets a value without the field journals the filled value, in a patch that every node already keeps, and replays read that. In TypeScript, a default that no JSON could fill, such as that of `z.date()` or one that is transformed, is journaled as V8 serializes it.

A step or query that reads a row without the field waits. At first a step stored the default, but a query cannot write, and so got a new one each time. Logging it for the query would fill every row that is read, and deriving it from the row's name would make a token predictable.

A Rust worker cannot see a clock, so it journals any default other than zero or empty. Linked code is not affected, since the ingress writes its values anew.

Of an instance of the application's class, TypeScript journals the fields that differ between two readings. A replay puts them into a copy of its own instance.

Rust reads a row a second time if its type writes other JSON than was stored, and refuses it if the readings differ.

That missed the time in seconds. So each thread also keeps one such row of each type, and reads it again when a row is filled in otherwise. Looking for numbers near the real time was rejected: it misses a time a month ahead, and a fixed date can look the same.

TypeScript pauses a run whose changing default no journal can keep: an instance with private fields, with functions in its fields, or of a built-in class such as `URL`. It compares such instances by their JSON and their text too.

## What is left

In Rust, a thread's first readings pass until the default has changed, so a new leader may give a row another time than the last one did.
In TypeScript, an instance whose change shows in no field, nor in its JSON or its text, still differs between replays.

## Test

`tools/cases/run python/default_is_made_anew`, `tools/cases/run python/default_renames_a_call`, `sdks/python/tests/test_replayed_defaults.py` and `sdks/typescript/test/readings.test.js`. For rows and dates, `test_row_defaults.py`, `row-defaults.test.js` and `defaults.test.js`. For instances, `instance-defaults.test.js`. For Rust, `a_replay_reads_the_defaults…` and `a_row_that_lacks_a_field…`, `a_default_that_changes_only_between_steps…`, and the expected failure `a_coarse_default_is_the_same…`.

## Cost

A second reading of an effect's input, and of the rows and the workflow's values whose types run code of their own. In Rust, of the rows that lack a field, which are also written once more.
