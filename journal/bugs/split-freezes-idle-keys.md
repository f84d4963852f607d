# A split behind slow calls froze idle keys

**Mended.** Hang.

## How it showed

The manual admitted it, and an independent test of speculation showed it. Behind calls of 12 s a split took 39 s, and reads of other keys got 503.

## Cause

The moving slots were frozen for all work while the calls ended, for longer at each try.

## Fix

An effect whose calls outlast a freeze is drained before the next: only its new calls wait. A freeze never lasts over 5 s, and queries are answered during it. Handing made calls to the child was rejected, since it would repeat an idempotent call that is still under way.

## Test

`features/held_up_split.rs`, `tools/cases/run speculation/split_freezes_idle_keys`.

## Cost

None.
