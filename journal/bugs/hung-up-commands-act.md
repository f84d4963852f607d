# A signal with a start, a resume, a drain and a revocation acted after their clients had hung up

**Mended.** Wrong answer.

Found by an independent test of the ingress.

## How it showed

An approval moved money after a poll and a cancellation had got 404. A machine was drained again after a confirmed undrain. A revocation took a token that was made after it.

## Cause

The first two needed no aim, so nothing looked for a hang-up. The operator's routes looked only before they waited for the coordinator.

## Fix

Signals with a start, resumes, drains and decommissions fetch an aim. A change of the layout, which names its version already, looks for a hang-up after it has reached the coordinator, and before each proposal.

## Test

`tools/cases/run http/hung-up-with-start-acts`, `tools/cases/run http/hung-up-resume-acts`, `tools/cases/run http/hung-up-drain-undoes-undrain`, `tools/cases/run http/hung-up-revoke-takes-new-token`. Also `features/aims.rs`.

## Cost

One more round trip for each, and two more flushes for a drain. Resumes and drains are aimed from runtime version 23.
