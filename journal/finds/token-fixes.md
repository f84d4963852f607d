# The fixes of tokens, late tries and the quarantine

An independent test of these fixes, before their release. The scripts are in `tools/cases/http`.

## Code that is held back fails sound runs

- **Kind:** wrong. It is new: `6fd6bd7e` does not have it.
- **Promise:** no step fails because similar inputs have crashed its code; an equal input joins a child (P119).
- **Trigger:** four runs crash one outside call, or one workflow. With all nodes well again, a run with a sound input of that size begins.
- **Shows:** an at-most-once call is closed, and its run fails. An idempotent call uses up its `attempts` with none made, and fails in doubt. A parent that joins an ended child with the very same input fails in doubt.
- **Cause:** the class's ruling is met only in `allow_call`, after the intent is logged, and counts as an attempt. `is_same_input` takes any ruling for "cannot tell".
- **Script:** `held_back_code_fails_sound_runs.py`, also with `--idempotent` and `--child`. Every time.

## An old price overtakes a confirmed one

- **Kind:** wrong. `6fd6bd7e` has it too, more often.
- **Promise:** a frozen machine drops a `PUT` if another for that item came over 200 ms later (examples/skylark/README.md).
- **Trigger:** the frozen node wakes while the later `PUT` waits for its turn.
- **Cause:** a `PUT` calls `supersede` only after it has its turn. The old one takes a later turn, and can still pass that call first.
- **Script:** `old_price_overtakes.py`: 13 to 28 of 120 items, in each of three runs. `token_storm.py` showed it at no flush delay too.

## A slow clock ends a token's overlap at once

- **Kind:** wrong. It is new.
- **Promise:** `tokens revoke --after-s` leaves the token valid that long; wrong clocks shift only timers (P70).
- **Trigger:** one machine of three is down, and another's clock is behind. The third, whose clock is right, takes the command and then gives the token 401.
- **Cause:** of two middle clocks the earlier is taken, also for the start of the overlap.
- **Script:** `slow_clock_cuts_overlap.py`. Every time.

## A crashing route bars the application's other routes

- **Kind:** promise. It is new.
- **Promise:** only the code that crashed is held back (docs/reference/faulty-code.md).
- **Trigger:** `GET /v1/reports/{id}` crashes on four requests. `GET /v1/orders/{id}` then gets 503 at every ingress.
- **Cause:** all of an application's own routes with one method and one number of segments are one class.
- **Script:** `crashing_route_bars_others.py`. Every time.

## What held

- `token_storm.py` made and revoked about 1,000 tokens while nodes were killed, frozen and cut off, also in a rolling upgrade from `6fd6bd7e`, with four threads, and with workers. No valid token got 401, and no revoked one was served.
- After each storm a restore with `--keep-tokens` took the kept, the shared and a new token, and refused every revoked one.
- Skylark's own routes start workers' workflows by `Client::layout`, which now lacks manifests. No document of `6fd6bd7e` names that method.

## Leads

- By reading: requests with a client's token all went through the node's main thread, since `Router::thread_for` did not know them. That is mended, with a unit test.
- Only read: the Helm chart, signals to paused runs, the reserve for modest tokens, and the watch on tasks that routes spawn. The chart's script uses GNU's long options, which an image with BusyBox may lack.
- Many runs whose code aborts may hold their class back for a long time, since each needs two crashes within ten minutes.
- A route that works for over 200 ms before it gives an order gets a 503 if the leader changes meanwhile, even by a planned handover.
