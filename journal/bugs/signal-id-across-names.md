# A signal was acknowledged and dropped, if one of another name had had its id

**Mended.** Wrong answer.

## How it showed

After `signals/confirm/once`, `signals/paid/once` was answered `durable`, and the run went on waiting for it.

## Cause

A run remembered the ids of its signals without their names. The checkers did the same, and the seeds had only one name.

## Fix

It remembers both. Journals had both already.

## Test

`a_signal_that_is_acknowledged_is_delivered_though_another_kind_has_had_its_id`. The errands are sent a second kind of signal
under the same ids, and the checkers compare names.

## Cost

The order that stands for an unreadable signal carries its name, which changes a message between nodes.
