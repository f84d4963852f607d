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

What is left: a query, or a step that fails, cannot write, so each gets a new default for a row until a step has stored one. Refusing them would stop the reads of rows that `6fd6bd7e` serves. A worker could remember its first reading, but a second worker or a restart would still give another, and the bug would only be harder to notice. A cure needs the node to turn such a query into a step. Rust stores a row's default only when the code writes the row.
In TypeScript, a row's default must have a JSON form, and a workflow's must be no instance of the application's own classes.

## Test

`tools/cases/run python/default_is_made_anew`, `tools/cases/run python/default_renames_a_call`, `sdks/python/tests/test_replayed_defaults.py` and `sdks/typescript/test/readings.test.js`. For rows and dates, `test_row_defaults.py` and `defaults.test.js`. `test_two_queries_read_the_same_default…` is expected to fail. For Rust, `a_replay_reads_the_defaults…`.

## Cost

A second reading of an effect's input, and of the rows and the workflow's values whose types run code of their own. A step that only reads such a row now writes it, after which a build without the field waits. A value that was filled in is journaled twice.
