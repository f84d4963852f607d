# The fixes of receipts and children's keys: finds at 33c7734e

All three are regressions, which e8416c4f does not have, and all are mended.

| find | kind | promise | script |
|---|---|---|---|
| [A loser's undo reverses the winner in silence, if either works through a child](../bugs/winner-reversed-through-grandchild.md) | loss | Work that a loser's undo may have reversed is named. | `python/winner_is_reversed_through_grandchild.py`, also with `--spawn` |
| [A result stays held after another task has read it](../bugs/held-receipt-stays.md) | promise | A loser's undos run, unless it was sent before the code had a twin's result. | `python/held_receipt_stays.py` |
| [Receipts take quadratic time](../bugs/receipts-take-quadratic-time.md) | hang | A run may have 10,000 steps. | none; a unit test counts the work |

## What held

- All 44 cases of `rust`, and the 8 tests of `tools/upgrade`.
- A child with 60 keys gave its parent an output of exactly 1 MiB.
- A history had its cancellation once, with its time, after three successors.

## Leads

- Children's keys do not count against a journal's 16 MiB, and can add about 6 MB.
- A child that cannot tell its keys is named if it overlapped any undo. That goes for every child before `finish-upgrade`.
- A Rust worker's receipts should take quadratic time in a join of thousands of blocks that share a key.
- A TypeScript run of 9,000 steps with undos for one key did not get through them, before the change or after. It may have passed the limit of 10,000 chains and undos.
- The changes to Rust's values were only read.
