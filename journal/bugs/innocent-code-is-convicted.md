# A step failed for deaths of its node that it had not caused

**Partly mended.** Wrong answer.

Found by reading the journal.

## How it showed

Slow code that ran beside greedy code was named in the same will. Both got their second tries at the same moment, and both failed.

## Cause

Whoever was named at two deaths was guilty.

## Fix

Those that are accused together get their second tries 15 s apart, and a death convicts only if just one of its accused has been named before.

Still open is code that takes much memory, and whose node is killed from outside twice in ten minutes while it runs. The peers see the same as if it had run out of memory. But pausing such a step, in place of failing it, would be right in both cases. That needs a way for an operator to release it, or guilty code would cost a node every minute.

## Test

Two unit tests in `crates/protocol/src/quarantine.rs`, of which `a_step_that_takes_much_memory_is_not_convicted_of_two_kills_from_outside` is expected to fail.

## Cost

A suspect may wait 15 s longer for each other suspect.
