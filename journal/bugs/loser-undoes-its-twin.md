# A loser's undo reversed a second try that had not waited for it

**Mended.** Lost data.

Found by independent tests of Rust applications and of the Python SDK.

## How it showed

A slow hold was tried again: beside the first, in a child, or in the decision that also dropped the first. The run succeeded with no leftovers, and the room was free.

## Cause

Only a run's own chains waited for a loser's undo, and only if the first try had lost by then. A worker's drop could follow the second try in its decision. The node looked for second tries only in a worker's last decision.

## Fix

- Before a loser's undo is sent, the ledger is searched for a twin: the same key, the same handler or undo, and a result that the code had not received when the loser was sent. The undo waits while the twin is under way, and is held back while it stands. It is due again if the twin fails or loses.
- A child waits for all losers' undos. A spawn waits for those whose keys are in its input, and is otherwise named.
- The proxy applies the drops of earlier chains before a decision's requests.

## Test

`tools/cases/run rust/second_try_in_child_is_undone`, `tools/cases/run rust/hedged_try_is_undone`, `tools/cases/run rust/read_spares_loser`, `tools/cases/run python/second_try`, `features/twins.rs` and the generator.

## Cost

This narrows the promise that losers are undone: a race of twins leaves both standing, and names the loser. A child may start later. Each chain's steps and keys stay in memory until its run ends. A run that meets this gets the runtime's patch, which is one line in its journal.
