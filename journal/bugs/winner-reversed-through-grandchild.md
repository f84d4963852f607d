# A loser's undo reversed the winner in silence, if either worked through a child

**Mended.** Lost data.

## How it showed

[An independent test](../finds/twin-fixes-2.md) found it. A losing child released `room-7`, which the winner had just held. The run succeeded, and named nothing.

## Cause

[A winner had begun to tell its keys](child-and-its-twin.md), and was then judged by those. But a step with no undo matched only the loser's own tries of that step, and not a child's. And a spawn told nothing.

## Fix

A child tells the key of every step that stands, and of every undo that it has named. One that has spawned is also judged as a spawn is.

## Test

The cases `python/winner_is_reversed_through_grandchild` and `python/winners_spawn_is_reversed`.

## Cost

A child that only reads a key is named if it overlapped a loser that undid that key.
