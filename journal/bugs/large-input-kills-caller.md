# A large input ended the TypeScript client's process

**Mended.** Crash.

## How it showed

Found by an independent test of clients. An input of 5 MB gave an unhandled `EPIPE`.

## Cause

The 413 was whole while the body was still being written, and nothing listened for the socket's errors.

## Fix

Each socket has a listener.

## Test

`tools/cases/run workers/large-input-kills-caller`.

## Cost

Nothing.
