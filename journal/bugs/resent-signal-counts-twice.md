# A signal that was sent again after `Unavailable` counted twice

**Mended.** Wrong answer.

## How it showed

Found by an independent test of the Python SDK. One deposit of 100 gave a balance of 200. The TypeScript client, and triggers, had the same fault.

## Cause

The error told the caller to repeat the request, and each call made a new id.

## Fix

`Unavailable` carries the id, and its message says to repeat the request with it.

The first fix also gave that id to the next equal request within ten minutes, so that an unchanged program would count once. That was a guess, and [an independent test](../finds/permit-fixes.md) showed it
dropping a new deposit that was answered `durable`, and changing an id that the caller had given. A client cannot tell a repeat from a new, equal signal, so that part was undone.

## Test

`tools/cases/run resent_signal_counts_twice resent-signal-counts-twice new_signal_takes_old_id`.

## Cost

A program that repeats a signal with no id still counts it twice, until it passes the error's id.
