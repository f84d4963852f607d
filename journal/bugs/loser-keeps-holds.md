# A success did not name the holds that a race's loser had received

**Mended.** Wrong answer.

Found by an independent test of Rust applications.

## How it showed

Three holds in turn timed out. The run succeeded with no leftovers, and two rooms stayed held.

## Cause

Of a loser's received results, only effects and children were named, since a handler may be a read.

## Fix

A handler that has an undo, in its chain or named for its key, is no read, and is named too.

## Test

`tools/cases/run rust/loser_keeps_holds` and the generator.

## Cost

More successes have leftovers.
