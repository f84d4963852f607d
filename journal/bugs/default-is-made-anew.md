# A default differed at each reading of one value

**Partly mended.** Wrong answer.

## How it showed

Found by an independent test of the Python SDK. A run showed one ticket and returned another. `resolve` was asked about another name than `call` had used, so a run that had charged failed cleanly.

## Cause

A worker reads the sender's JSON anew for each attempt and each replay.

## Fix

In Python and TypeScript an effect waits if such a field is missing, unless it is only a time. Demanding it at every reading was tried first, and stopped the rows, signals and schedules that were already stored. Demanding it at the ingress [broke clients](time-default-is-refused.md). Two calls in a row cannot show a clock, so Python watches which built-in functions a factory calls, and TypeScript reads again with `Date` set back.

A workflow that meets a value without the field journals the filled value, in a patch that every node already keeps, and replays read that. In TypeScript, a default that no JSON could fill, such as that of `z.date()` or one that is transformed, is journaled as V8 serializes it.

A Python or TypeScript step that reads a row without the field adds it to the row, so later steps read the same. It changes nothing that is stored, and adds nothing past half of its limit on writes, since a reading must not fail a step.

A Rust worker cannot see a clock, so it journals any default other than zero or empty. Linked code is not affected, since the ingress writes its values anew.

Of an instance of the application's class, TypeScript journals the fields that differ between two readings. A replay puts them into a copy of its own instance.

A Rust step reads a row a second time if its type writes other JSON than was stored. If the readings differ, it adds the missing fields to the row under the same rules. Storing any default other than zero, as a workflow does, was rejected: the build before would wait for every row that had been read.

## What is left

A query, or a step that fails, cannot write, so each gets a new default for a row until a step has stored one. Four cures were weighed, and none was built:

- **Refusing the query,** even only if its answer shows the default. A query that returns a whole row, and whose client ignores the new field, would fail for every old row after an upgrade from `6fd6bd7e`.
- **Logging the default for the query.** Reads alone would then fill the field in every row that they touch, so a short trial of a new build could not be rolled back without `retired_fields`. It also needs an action that belongs to no run, and that a frozen slot or a full disk must refuse.
- **Remembering the first reading in the worker.** A second worker or a restart would give another, and the bug would only be harder to notice.
- **Deriving the default from the row's name.** That cannot give a time, and would make a random token predictable.

Rust does not see a default that two readings in a row share, such as the time in seconds.
In TypeScript, a row's default must have a JSON form. A workflow's still differs between replays if it is an instance with private fields, with functions in its fields, or of a built-in class such as `URL`. A copy of such an instance would not work.

## Test

`tools/cases/run python/default_is_made_anew`, `tools/cases/run python/default_renames_a_call`, `sdks/python/tests/test_replayed_defaults.py` and `sdks/typescript/test/readings.test.js`. For rows and dates, `test_row_defaults.py` and `defaults.test.js`. `test_two_queries_read_the_same_default…` is expected to fail. For instances, `instance-defaults.test.js`. For Rust, `a_replay_reads_the_defaults…` and `a_step_adds_the_changing_default…`.

## Cost

A second reading of an effect's input, and of the rows and the workflow's values whose types run code of their own. In Rust, of the rows that lack a field. A step that only reads such a row now writes it, after which a build without the field waits.
