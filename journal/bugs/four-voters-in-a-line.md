# In the middle of a move, a shard stopped if half of its links were cut and a voter restarted

**Mended.** Hang.

## How it showed

In seed 4350 of the sweep of lasting faults on a cluster that has grown. A shard had four voters, and three of the six links among them were cut, so that the rest formed a line. One of the inner two had restarted.
All four were up, and none served until a link was mended.

## Cause

The one that restarted was the one that was leaving, and its removal was in the log and had not committed. So it still counted, and with one voter out of reach nothing could commit without it.
Only a recovery election could give it its vote back. But that goes by the newest members in the log, and those three were all trusted, so none of them saw a need for one.
The leaver itself did, and never stood: among equal logs it comes last. Two cut links are enough for this.

## Fix

If the three are trusted, the leaver is not, and an election is overdue, the leaver now stands with a log that is merely as good as theirs. A winner is trusted. If its log is shorter, the best of the three stands first,
and brings it up to date.

**The argument.** Only the choice of a caller has changed. Who must grant, what a voter checks, the reading of the register and who is then trusted are as they were, and a leaver with a better log has always stood.
The model of rejoining lets any voter of the newest members or of those before call at any time, so it had covered this. It now also demands that its searches of a move reach this very election.

## Test

`four_voters_in_a_line_serve_although_one_has_restarted` and `so_they_do_whether_or_not_the_one_that_restarted_has_heard_of_its_removal`, in `crates/simulator/tests/scenarios/four_voters.rs`.
The second passed 3,000 seeds, half of them with further cuts, crashes and an emptied disk.

## Cost

None.
