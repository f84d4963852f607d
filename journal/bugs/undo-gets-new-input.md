# After an upgrade, an undo gave back more than its step had taken

**Mended.** Wrong answer.

## How it showed

A booking held one bed. The next build gave the step's input a new field, `beds`, and filled it with the number of guests, which the guide says needs no patch.
The booking of three guests was then cancelled, and its undo gave back three beds: the counter stood at -2, so two beds could be sold twice. With the
upgrade taken back, three were held and one was returned. No fault was needed.

## Cause

A replay overlooks a field that the type has gained or lost, since the step has run with its first input. But the chain's undos were given the input that the
replaying code had just made. So was a copy of a step that was sent again, and the home could not know which of the two had run.

## Fix

Where a replayed chain's input agrees with the journal's without being the same bytes, the journal's takes its place, in the chain and in its undos. Every copy of a step and every
undo then has one input, under any build. The undo is journaled with that input, and the next replay arrives at it in the same way.

Past a run's first 4 MiB only a digest is kept, and there a new field must be empty anyway. An undo that is named with `flow.undo_with` belongs to no step, so the runtime cannot know what
it should match. The guide now says to use a patch for that.

## Test

The three in `features/upgraded_undos.rs`.

## Cost

None in speed or format. A step that was sent before an upgrade and runs after it does not see the new field. If an earlier release has already sent an undo with a field that its step lacked,
and that run is still live, it pauses.
