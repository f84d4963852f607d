# Losers, twins and kept chains: finds in the change since 6fd6bd7e

The scripts are in `rust/`. They import its unchanged `lab.py`, and need the new `twins.rs` and `twins_lab.py`. `A/` is `sdks/rust/src/application/`, and
quotations are from `docs/coding/workflows.md`. "Both" means linked and in a worker.
Every control passed. No case needs a crash.

## New in this change: 6fd6bd7e passes each

### 1. second_batch_stalls (hang)
- **Promise:** a run may have 10,000 children (`docs/reference/size-limits.md`), and twins only wait "until a child that has lost has ended".
- **Trigger:** a `join_all` of 2,000 children loses a race, and the batch is started again under new ids with the same inputs. Both.
- **Got** no end in 30 s, 503s, and unrelated one-line workflows that time out after 10 s. 6fd6bd7e takes 0.7 s, and the control, with other inputs, 1.6 s. In a longer run it had not recovered after 150 s, and 88 of 260 other runs had failed. 1,000 children show it too, and 500 take 2.7 s.
- **Cause,** by reading: each result wakes every waiter (`behind_losers` in `Execution::deliver`), and each then searches `cancelled_children` (`must_wait` in `A/gate.rs`). That is cubic, on the node's thread, and a replay repeats it.

### 2. kept_chain_hides_charge (wrong)
- **Promise:** a failure is clean only "if no step may stand that the code does not know of" (P68).
- **Trigger:** new nodes and a new Rust worker, before `finish-upgrade`. A chain that holds and charges is raced by `&mut`, and dropped. It comes back, and the run later fails.
- **Got** a clean `failed`, with the customer charged. Both 6fd6bd7e and a finished upgrade say `in_doubt`, and name the charge.
- **Cause:** a worker's `follows_v23` is always true, so it sends `lost` for the open chain in place of `drop` (`Asked::drop`). In `Proxy::lose` the node does not follow 23, finds nothing held, and ignores it. The result then counts as received.
- **Fix:** have such a node treat the `lost` of an open command as a `drop`. A run that once answered "not 23" keeps that answer after `finish-upgrade`.

### 3. forever_ends_on_old_worker (wrong)
- **Promise:** "`Retry::forever()` has no last attempt" (P102), and in a deploy "Nothing fails" (`docs/operating/workers.md`).
- **Trigger:** a new worker has the first try under way, and a worker with 6fd6bd7e's SDK takes the run over, as when a deploy is taken back. The try is refused.
- **Got** `failed: the depot is busy` after one try, for good. A takeover after several tries pauses the run instead.
- **Cause:** `ask_with_retries` now sends the first try with no `retry`, behind no patch. Retry settings are not compared in a replay, so the old SDK believes that the node has made all the tries.

### 4. twin_child_replay_pauses (hang)
- **Promise:** "The order of a map or a set does not count", and unchanged code replays alike.
- **Trigger:** linked. A child whose input is a `HashMap` of two entries times out, and is tried again with an equal map that was built anew. The run sleeps and wakes, under the same build.
- **Got** 12 of 40 runs paused: "its journal has patch `tidewater: runtime version 23`, but its code does not".
- **Cause:** `Entry::is_child_like` (`A/ledger.rs`) compares the inputs' bytes. So chance decides whether the second child waits, and asks for the patch, in each replay.

### 5. compensate_skips_kept_chain (wrong)
- **Promise:** of a chain that is raced by `&mut` and never awaited again, "only a failure or `compensate` undoes it".
- **Trigger:** just that, linked, with the future still in scope. The chain is back, `compensate` gives `Ok`, and the run returns `Ok`.
- **Got** the room held for good, and named in `leftovers`. A worker releases it, as does 6fd6bd7e.
- **Cause:** `run_undos` settles only abandoned chains. This one is dropped at the return, and now counts as kept (`Unheard::drop`).

### 6. join_with_grace_is_kept (promise)
- **Promise,** in 6fd6bd7e too: the chains of a join that is dropped are losers, and are undone.
- **Trigger:** a boxed join is raced by `&mut` against a soft deadline, and then by value against a hard one. Both.
- **Got** both rooms held, and named. 6fd6bd7e releases them.
- **Cause:** a join's `polled_on` and its sides' branches are fixed at its first poll (`Join::begin`, `add_side`), so they stay under the first race's outlived side.

### 7. empty_compensate_refuses (promise)
- **Promise:** only "a `compensate` that has undos to run" refuses chains that were built before it, and code is the same linked and in a worker.
- **Trigger:** in a worker, a fallback is built, a step with an undo is refused, and the code compensates, which has nothing to do.
- **Got** the run failed with `not sent`. Linked code succeeds, as does 6fd6bd7e's worker.
- **Cause:** `Asked::drop` sets `may_owe_undos` even for a chain that did nothing.

## Gaps in the fix of twins (K13): 6fd6bd7e has these too

Each gives `succeeded`, no `leftovers`, and no room, in both.

### 8. twin_child_with_map (loss)
- **Promise:** a child is "a twin of another with the same workflow and input", and waits or is named. In the same input, a map's order does not count (`docs/coding/values.md`).
- **Trigger** and **cause:** as in 4, with eight entries. The second child does not wait, and the first one's undos release all of its rooms.

### 9. twin_with_named_undo (loss)
- **Promise:** a child is a twin "of a step with an undo whose key is in that input".
- **Trigger:** a child times out. Its parent names the release with `flow.undo_with`, and holds that room itself.
- **Cause:** `is_leg_behind_losers` and `may_be_twin_of` look only at a chain's own undos.

### 10. spawned_twin_is_reversed (loss)
- **Promise:** a success names "the work that overlapped a loser which may be its twin, where one of the two is a child".
- **Trigger:** a run spawns a child that books the room, and its own hold of that room then times out. It returns the child's result.
- **Cause:** `Entry::overlaps` goes by `received_at`, which for a spawn is its start. The later wait for the child is sent after the undo.

## More that are new: 6fd6bd7e passes each

### 11. read_signal_listed_unread (wrong)
- **Promise:** a signal is taken once or listed as unread (P69), and that list tells a sender whether to send it again.
- **Trigger:** new nodes, and a Rust worker with 6fd6bd7e's SDK, as in any upgrade. A loop joins two signals, charges for them, and later loses to its `timeout`.
- **Got** the charge, and both signals in `unread_signals`. A storm through an upgrade first showed this symptom, in 4 of 5,383 runs.
- **Cause,** by reading: the old SDK sends `lost` for the signals that a join handed to a race's loser, and the old node ignored that. `Proxy::lose` now lists them, whatever the SDK.

### 12. child_waits_for_stuck_loser (hang; the new guide states the wait, so this is a matter of judgement)
- **Promise:** programs that followed 6fd6bd7e's guide keep working. It said "A child's steps do not wait."
- **Trigger:** a chain with an undo times out on an external system that hangs. The run spawns an unrelated child, to page someone or to use another supplier. Both.
- **Got** no child for as long as the system hung, which was 15 s. 6fd6bd7e starts it at once. `CHANGELOG.md` does not mention this.
- **Cause:** `clear_child` (`A/gate.rs`) waits for the undos of all losers, whatever their keys.
