# A run that was cancelled while paused charged once its code was mended

**Mended.** Wrong answer.

Found by an independent test of Rust applications.

## How it showed

A linked run paused on a panic, and was cancelled. The mended build made its charge, and the run succeeded.

## Cause

The lines that no code had run were fed in order, so the code asked for the charge before it met the cancellation.

## Fix

A replay that has such a cancellation ahead journals how many steps the run had by then. The gate fails each unshielded chain or child from that position on, in this replay and every later one.

## Test

`tools/cases/run rust/cancelled_run_charges`.

## Cost

One more kind of journal line, from runtime version 23 on.
