# One build's answer was recorded by another, and declined cards were reported as paid

**Mended.** Wrong answer.

Found by an independent test of workers and deploys, and another of Rust applications.

## How it showed

A plain deploy added or removed a `record`, or changed the answer's type, while calls were open. Declined cards were paid, and approved ones failed cleanly. In a rolling restart of linked code, 12 euros were recorded as 12 cents.

## Cause

The step that records an answer went to any worker, and the manifest in force said whether there was one. A leader that handed over passed its answers on, and only their bytes were compared.

## Fix

[Only the process that got an answer records it](../own-answers.md), by its own manifest, also while it drains. Otherwise the external system is asked again.

## Test

`tools/cases/run workers/record-skipped`, `tools/cases/run workers/record-added`, `tools/cases/run workers/answer-crosses-builds`, `tools/cases/run rust/answer_changes_meaning`. `features/remote_steps/own_answers.rs` sweeps deploys whose builds stamp their answers.

## Cost

One `resolve`, or one repeat under the same key, for each call that is under way at a handover. A paused worker holds up the records of its answers for 10 s, as it does its calls. One new testimony, from runtime version 23.
