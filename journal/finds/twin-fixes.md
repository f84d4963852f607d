# The fixes of twins, upgrades and overload: finds at 7e55dbe6

`A/` is `sdks/rust/src/application/`.

## 1. A step that times out is no longer undone, if an earlier step for its key came through a `gather` (promise; a regression)
- **Script:** `python/loser_after_gather_is_kept.py`, also with `--listening`. **d1393c90 made it:** 40b120d8 and 6fd6bd7e pass.
- **Promise:** `docs/coding/workflows.md`: a loser's "own undos run as soon as it is back". It has a twin only if it "was sent before the code had the other's result".
- **Trigger:** plain use. `gather(debit ada 100, debit bob 10)` returns, under a timeout that never fires. The code then debits Ada 50 more, and that times out.
- **Got** a success with 150 debited, for good. The step is named in the leftovers. Both earlier builds refund the 50.
  It is the same if a task waits for a signal during the `gather`, or after `gather(step, sleep)`.
- **Cause:** `note_results_given` in `A/proxy/mod.rs`. A `gather`'s earlier results stay in `perhaps_held` until a step's result comes with nothing else awaited. With a deadline or a listener that never happens, so they are twins of every later loser for their keys.

## 2. Such a false twin keeps a run on the old rules through an upgrade, and its hold is then reversed in silence (loss; a regression)
- **Script:** `python/false_twin_keeps_old_rules.py`. **d1393c90 made it:** an upgrade to 40b120d8 keeps the room.
- **Promise:** `CHANGELOG.md`: the fixes take effect at `finish-upgrade`, except in "a run that has already met an old rule".
- **Trigger:** under 6fd6bd7e a run does as in 1, gets its refund, and waits. Nodes, `finish-upgrade` and workers follow in the prescribed order. The run then races two holds of one room.
- **Got** `succeeded`, no leftovers, and no room. With no deadline around the `gather` (control), the room is kept.
- **Cause,** by reading: the replay finds the false twin of 1, so `send_undos_of_losers` asks `follows_v23`, and gets "no" for life. A plain race makes the Python worker send no patch, so 1d13f0ae does not lift that.

## 3. A child that has nothing to do with a loser is named, and a clean failure becomes one in doubt (wrong, on the cautious side; a regression)
- **Script:** `python/unrelated_child_is_named.py`. **d1393c90 made it,** by design: 40b120d8 passes.
- **Promise:** `docs/coding/workflows.md`: a failure is clean if no step may stand that the code does not know of, and every undo has succeeded. A child is taken for a twin only of one "with the same workflow and input".
- **Trigger:** plain use. `reserve(7)` holds `room-7`, and times out. The next child only returns a greeting, and has no step at all. Their parent's parent then fails with "sold out".
- **Got** "sold out. In doubt (1): step 0 `shop/plan`", with `in_doubt`. With the key `7` (control) it is clean. So any prefix or constant in a key has every overlapping child named.
  A loser with 41 undone keys also had an unrelated step named (`ANY_KEY`; seen twice, with no script).
- **Cause:** `has_made_keys` in `A/reversals.rs`. A winner tells nothing of its keys.

## 4. A loser's undo still reverses a winning child in silence, if the winner computes its key (loss; what is left of child-and-its-twin.md)
- **Script:** `python/winning_child_computes_key.py`, also with `--step`. Not a regression: 40b120d8 has it too. It means that the known issue cannot be closed.
- **Promise:** `docs/coding/workflows.md`: work that a loser's undo may have reversed is named.
- **Trigger:** a child that was told `ritz` times out, or the parent's own hold of `ritz` loses. The winning child is told `Ritz`, and holds that in lower case.
- **Got** `succeeded`, no leftovers, and no room. If the winner is told `ritz` (control), it is named.
- **Cause:** `A/reversals.rs` adds `ANY_KEY` only if the *loser* made a key. The winner is still judged by its input. If a successful child reported its keys, that would mend both 3 and 4.

## 5. Cancelling children with long lists stalls their parent's shard on one leader after another (hang; new since 6fd6bd7e)
- **Script:** `python/cancelled_batches_stall_shard.py`. It takes 75 s when it shows. **These fixes did not make it:** it showed in 2 runs of 2, and at 40b120d8 one run took under 25 s and another had not ended after 64 s. 6fd6bd7e takes 2 s.
- **Promise:** an acknowledged workflow ends (P63). All sizes are within `docs/reference/size-limits.md`.
- **Trigger:** a run cancels 16 children, each with 100,000 ids (800 KB), and then takes a step with an undo.
- **Got** 503 for the run's status, still after 60 s. Nodes log "`unknown handler 5bf0680e` has kept its thread for a second" again and again, and each of the three used about 20 s of processor time in 37 s.
  With each batch as one string of that size (control), at the same time on the same host, it ends in 2 s. With no undo on the last step it took 39 s.
- **Cause,** by reading: `ChildInput::marks` parses each input and builds a tree of its values on the shard's thread, in `CancelledChildren::find` and again in `steps_reversed_across_runs`. That outlasts an election, and the next leader replays it. d1393c90 removed `MOST_KEYS`, so all those marks now go into `by_mark` too.
- **Caution:** these programs have the profile `ci` (`opt-level = 1`), and the host was busy. A release build may need larger inputs.

Finds 1 to 4 each showed in every run, two at least, and their controls passed. 6fd6bd7e has 4, and not 1 or 3.

## What held
- A losing child's computed key has the parent's later step named: directly, through a grandchild, after `continue_as`, with another failure, with 41 keys, and for a child that was spawned first. All 21 such runs ended alike after a rolling restart. Cancelled runs with undos still show as `cancelled`.
- The same 21, begun under 6fd6bd7e, went through new nodes, `finish-upgrade` and new Python workers. None paused, and a nested `gather` that lost afterwards spared the winner's hold.
- One storm of `record/upgrade_storm.py app`: 29 faults and 20,591 requests. The only broken rule was the known `history_lacks_cancellation`.
- The read queue: about 8,800 requests of up to 60 KB in bursts, kept alive, pipelined, half closed and over HTTP/2, through four freezes of the ingress. All succeeded within a second, and the sums of HTTP/1.1's payments matched the answers.

## Leads
- Only read, for want of a quiet host: seniority, the shortened accept queue, and the counting of large messages. Also only read: the fixes of triggers, witnesses, TypeScript's patch and Rust's replays.
- 1 and 2 are in the node's proxy, so TypeScript's and Rust's workers should have them too.
- Only the Rust SDK is said to heed "the node follows runtime version 22". A new Python or TypeScript worker before `finish-upgrade` was not tried, and `docs/operating/growing.md` warns only of pauses.
- If `life` cannot be written beside the log, the next start should take the log for an old build's, and drop a sound witness.
