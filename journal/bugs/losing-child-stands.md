# A child that loses a race during its last step is not undone

**Open.** Broken promise.

Found by an independent test of Rust applications.

## How it showed

Two children raced, each holding a room. Both rooms stayed held. The parent's leftovers did name the loser.

## Cause

A losing child is only cancelled, and cancelled code that needs nothing more succeeds.

## Fix

None. The guide says so where it gives the recipe, which is no fix. Running the undos of a child whose code has succeeded was considered and rejected: code names no undo for a step after which it cannot fail, so a checkout would lose its seats and keep its charge. A child that ends just before the cancellation arrives could not be undone either.

The first of two narrower designs was built, and tried in the simulator on a race of two children that each hold a room:

| the rooms | without it | with it |
|---|---|---|
| differ | both are held, and the loser is named | only the winner's is held |
| are the same | it is held, and the loser is named | **it is free,** in a run that succeeds and names the winner as perhaps reversed |

That trades a named leftover for lost data, so it was taken out. It also breaks the released rule that cancelled code which needs nothing more finishes as if nothing had happened. The second design was judged on paper.

| design | why not |
|---|---|
| The child undoes itself, if every step that stands has an undo | It cannot know the winner's keys. Two children that compute the same key now both stand, and the loser would then release the winner's room. |
| The parent sends the undos, once both children have [told their keys](child-and-its-twin.md) | By then the child has succeeded under its own id, where any client or run can read that and rely on it. |

A safe fix has the child keep its ending open until its parent has compared the keys. That is a new exchange between them, and has not been tried.

## Test

`tools/cases/run rust/losing_child_stands`, which is expected to fail.

## Cost

None.
