# A client's bidirectional and invisible characters reached the operator's terminal

**Mended.** Security.

## How it showed

An order's id held U+202E, which shows the rest of a line backwards, and a tag character, which shows nothing. `workflows list` printed both as
they were, in the reason of the failure. A client could so make one id or reason pass for another.

## Cause

Only control characters were written out, and only by commands.

## Fix

So is every character that Unicode does not count as printable, and the marks and fillers that show nothing. Those beyond 16 bits are written in two
halves, so that JSON means the same. A node's log lines pass through the same function. What a panic prints by itself does not.

## Test

`nor_do_characters_that_turn_text_round_or_cannot_be_seen` in `processes/watching.rs`, and `printable.rs`.

## Cost

The joiners in Persian text and in emoji are written out too.
