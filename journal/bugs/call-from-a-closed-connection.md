# A frozen worker began a call after its run had been undone

**Mended.** Broken promise.

Found by an independent test of the clients.

## How it showed

A Rust worker woke after 10 s, and made a call whose deadline was 3 s. The hotel heard the release, and then the hold.

## Cause

It began the calls that it read from a connection whose end it had read in the same turn.

## Fix

It drops those.

## Test

`tools/cases/run http/call-begins-after-deadline`.

## Cost

None.
