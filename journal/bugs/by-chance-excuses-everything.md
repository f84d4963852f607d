# A story that was marked `by_chance` could not fail

**Mended.** Unsteady test.

## How it showed

An independent reader of the tests found it. The story of a hundred shards on a small node would have counted as passed after a wrong answer, or if its cluster had never started.

## Cause

The runner looked at the mark before it looked at what the story had found.

## Fix

Such a story may pass, or fail with the message that its mark names. Anything else fails the run.

## Cost

None.

## Test

`tools/stories/run a_mark_excuses`.
