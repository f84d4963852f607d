# A history lacked a cancellation that came during `continue_as`

**Mended.** Broken promise.

## How it showed

[An independent check of a record of requests](../finds/record.md) found cancelled runs whose only event was `continued`.

## Cause

A successor begins a new history. It inherited the cancellation, and not its event.

## Fix

A successor's first action logs the event again, with its first time and its sender. Those are lines that `6fd6bd7e` reads too.
Deriving the event from the handover was rejected: that has no time or sender, and replicas of two builds would have stored different rows.

The signals that a successor inherits unread still have no events in its history.

## Test

`history/inherited_cancellations.rs`, and the case `record/history_lacks_cancellation`.

## Cost

A cancelled run's history is read once as it continues.
