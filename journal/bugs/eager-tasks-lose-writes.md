# A Python worker on a loop with eager tasks lost confirmed writes

**Mended.** Lost data.

Found by [an independent test of released programs](../finds/released-programs-2.md).

## How it showed

Under `asyncio.eager_task_factory`, 500 confirmed deposits to one key left a balance of about 10. On such a loop, an effect whose `call` ended without waiting was also never answered, as on `6fd6bd7e`.

## Cause

The SDK assumed that `create_task` runs nothing. A line began its next step before it sent the reply to the last, so eager tasks answered in reverse.
The node took replies in any order. A `get` comes without its value, and the node filled in the write of the reply before, so every step passed validation.

An effect's task read its own variable before `create_task` had returned it. A cancelled step, or a closed connection, ran the rest of its line in the same way.

## Fix

- The node ignores a message that overtakes an earlier step of its line. The first step goes on by itself, and the rest are called back, so even such a worker makes progress.
- The SDK's tasks for steps and calls wait for a turn if they find that they have begun inside `create_task`. The application's factory still makes them.

The other tasks of the Python worker and client may begin at once. The TypeScript and Rust workers send a reply before they begin the next step.

## Test

`no_order_of_a_lines_replies_loses_a_write`, `sdks/python/tests/test_task_factories.py`, and `tools/cases/run reports/eager_`.

## Cost

A worker that answers out of order gets one step done for each line. If a worker turns down one step of a line, the steps after it may be run again.
