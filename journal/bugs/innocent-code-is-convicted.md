# A step failed for deaths of its node that it had not caused

**Mended.** Wrong answer.

Found by reading the journal.

## How it showed

Slow code that ran beside greedy code was named in the same will. Both got their second tries at the same moment, and both failed.

## Cause

Whoever was named at two deaths was guilty.

## Fix

Those that are accused together get their second tries 15 s apart, and a death convicts only if just one of its accused has been named before.

Code that takes much memory looks the same to the peers whether its node ran out of memory or was killed from outside. So that never fails a step. Its run shows as paused, and it is tried again after 16 s, 64 s, 256 s, and then every ten minutes.
An operator's `resume` would not do, since a home does not know the input of a step in the middle of a chain.

## Test

The unit tests in `crates/protocol/src/quarantine/mod.rs`, and `a_step_that_has_its_process_killed_for_its_memory_pauses_by_name_and_goes_on_by_itself` in `processes/poison.rs`.

## Cost

A suspect may wait 15 s longer for each other suspect. A step that does fill the memory no longer fails, and costs a node every ten minutes until its run is killed or its code is mended.
