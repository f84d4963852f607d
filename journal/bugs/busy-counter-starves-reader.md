# A step that read a busy counter never ran

**Mended.** Hang.

## How it showed

With 1,000 takes a second through 40 shards, and a round trip of 10 ms, a step that called `used` was still waiting after a minute.
`taken` shares the code.

## Cause

The exact amount builds on every undecided take. Speculation is bounded: a step does not build on work that has stayed unsaved for
long, but waits for it and runs again. Writers of a row queue behind such a wait, so it ends. Takes never wait, so by the time that
the step ran again, others had grown stale.

## Fix

A step waits once for stale takes. When it runs again it builds on those that there are then, stale or not, with all their
points in its tag, so rollback is as exact as ever. It still waits for a stale row. Never waiting would have been simpler, but
would build on the takes of a leader that has just died, which the one wait sees out.

## Test

The simulator's `exact_amounts`.

## Cost

Such a step is a little likelier to be rolled back.
