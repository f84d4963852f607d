# A client's bidirectional and invisible characters reached the operator's terminal

**Mended.** Security.

## How it showed

An order's id held U+202E, which shows the rest of a line backwards, and a tag character, which shows nothing. `workflows list` printed both as
they were, in the reason of the failure. A client could so make one id or reason pass for another.

## Cause

Only control characters were written out, and only by commands.

## Fix

So is every character that Unicode does not count as printable, and the marks and fillers that show nothing. Those beyond 16 bits are written in two
halves, so that JSON means the same. A node's log lines pass through the same function. So does a panic's message, which at first was
still printed as it was, control characters and all. One that needs no such care goes to the earlier panic hook.

## Test

`nor_do_characters_that_turn_text_round_or_cannot_be_seen` in `processes/watching.rs`, `printable.rs`, and
`a_panic_that_quotes_a_client_puts_no_control_character_in_the_log` in `processes/poison.rs`.

## Cost

The joiners in Persian text and in emoji are written out too. A panic with such a character in its message, even a tab, gets no backtrace, and
an application's own hook does not see it.
