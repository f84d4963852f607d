# Clients and connectors: finds at 6fd6bd7e

Each showed in 3 runs of 3 on the unchanged programs, and its control passed 2 of 2. `http/cases.tsv` and `workers/cases.tsv` have the lines.
Copy every file of a folder but `lab.py`, `worker.py` and `cases.tsv`. `far.py` puts a client 20 ms away through a TUN device in the case's own network, so it needs `/dev/net/tun`.
The two cases of `reviews` need Debian's `postgresql`. A bare `.ts` file is in `sdks/typescript/src`.

### 1. hang-up-behind-full-socket (wrong): `http/hang_up_behind_full_socket.py`
- **Promise** (P163): "A signal, cancellation or kill that is refused has done nothing, and no earlier try of it can still act."
- **Trigger:** a node is frozen for 3 s. An `HttpClient`, 20 ms away, has sent it an approval and then 3,000 small starts. It closes the connection, and gets 404 elsewhere. No packet is lost.
- **Expected** the transfer that is started next to wait. **Got** it approved, by the approval that got 404. It passes without the other requests, and without the distance (`--near`), which is why loopback tests miss it.
- **Cause:** the node's own full socket keeps the FIN on the client's machine. `journal/bugs/hung-up-order-acts.md` mended just that for HTTP/1.1, with a probe. For HTTP/2, `crates/node/src/ingress/line.rs:178` sends none, and `:103` takes a socket that is empty for 1 ms as caught up, while the rest is a round trip away. So it is kin to K24, but here the node can know.
- **Fix:** after much has been read, send a PING and await its answer. Prices, schedules and cancellations use the same look (not run).

### 2. abandoned-try-is-sent-later (loss): `http/abandoned_try_is_sent_later.py` (Rust), `workers/abandoned-try-is-sent-later.py` (TypeScript)
- **Promise** (P168, P173): changes to schedules "must not act after their client has given up"; "Each command is safe to repeat".
- **Trigger:** the client cannot reach its first ingress for 3 s. It deletes a schedule, and then puts a new one. Both calls succeed, and the caller sees no error.
- **Expected** the new schedule. **Got** 404 some seconds later: the confirmed schedule is gone.
- **Cause:** both clients give a try up by a graceful close (`client.ts:446`; `crates/tidewater/src/worker/dialling.rs:111` sets no linger). So their kernel goes on sending a request that no node had received, and it arrives a round trip ahead of the FIN. It then reads the *new* version (`crates/tidewater/src/schedules.rs`, `change`). This is in K24's family, with a cause in the clients, whose own retry sets it off.
- **Fix:** close with a reset (`resetAndDestroy`, `SO_LINGER` 0). To close it fully, have the client name the version. Python's client was not tried.

### 3. large-input-kills-caller (crash): `workers/large-input-kills-caller.py`
- **Promise** (P164; the TypeScript README): a large body gets 413, and the client throws `Rejected`.
- **Trigger:** `client.run(…).catch(…)` with an input of 5 MB, on Node 20.20. Up to 3 MB was fine.
- **Got** the caller's process ended, by an unhandled `write EPIPE` on the socket.
- **Cause:** the 413 is whole while the body is still being written, and `client.ts:450` listens for errors only on the request. The error is emitted on the socket, apparently as Node hands that back to the pool. **Fix:** destroy a request whose answer ends before its body, and listen on the socket too.

### 4. slow-handlers-wait-for-threads (hang): `http/slow_handlers_wait_for_threads.py`
- **Promise** (P295, P294): `slow` and `reading_outside` handlers get "a thread of its own"; only code that hangs is paused.
- **Trigger:** 3,000 runs at once, whose Rust handler always takes 2 s, with a limit of 3 s. No fault.
- **Got** 2,488 runs, all but the first 512, paused with "keeps passing its time limit", to be tried again every ten minutes.
- **Cause:** `crates/tidewater/src/worker/serving.rs:160` uses tokio's 512 blocking threads behind a window of 4,096. The wait counts against the limit (`workers/failover.rs:130`), and cancelled jobs stay queued and still run, so each retry queues behind them.
- **Fix:** answer `busy` when no thread is free, and skip cancelled jobs.

### 5. tls-client-collapses (hang): `workers/tls-client-collapses.py`
- **Promise** (P346): `Unavailable` only if no ingress answers. TLS is the default off loopback.
- **Trigger:** 2,000 `run` calls at once on a new TypeScript `Client`, with TLS. 1,000 did it too, and 500 in one run of two. A client that had made one call before survived 3,000.
- **Got** all 2,000 `Unavailable`, "the ingress is silent", with a healthy cluster. 32 at a time take 1 to 2 s, and 10,000 at once without TLS take 3 s.
- **Cause:** `client.ts:208` opens a connection for each request, at about 6 ms of CPU each (it passes `ca`, and no shared `secureContext`). The probe (`:434`) needs a handshake behind them all, is late, and has every request aborted and dialled again.
- **Fix:** one `secureContext`, a bound on handshakes, and a kept connection for probes.

### 6. reviews-collapse-in-a-burst (hang): `http/reviews_collapse_in_a_burst.py`
- **Promise** (P63; `examples/reviews/README.md`): "One worker awaits many answers at once".
- **Trigger:** the example as its README starts it, and 1,000 reviews. No fault. 400 were fine.
- **Got** 0 to 37 stored in 50 s, and with `--long`, once, 40 in five minutes. 200 at a time are all stored within the 50 s.
- **Cause:** `reviews.py:12` leaves httpx at 100 connections, and hundreds of handlers queue in its pool. The worker uses a whole core and loses its connections, and then gets `PoolTimeout` again and again. Presumably this is the pool's quadratic scan, as in `python/client_collapses_in_a_burst`; it was not profiled. **Fix:** a semaphore before the pool.

### 7. paused-worker-stops-all-reviews (hang): `http/paused_worker_stops_all_reviews.py`
- **Promise** (P292): a paused or cut-off worker "counts as killed" after 10 s. The example's README says only that the repeat of that one call waits.
- **Trigger:** one worker is frozen inside its transaction, and another is started. Under load the first freeze, or the fourth, hit that moment (`--by-chance`).
- **Got** no review of any product stored in the next 30 s. In longer runs the other products' got through after about 90 s, and that product's had not after 200 s.
- **Cause:** the open transaction keeps the product's row of `ratings`, and four waiters take the sound worker's whole pool (`reviews.py:13`). **Fix:** set `idle_in_transaction_session_timeout` and `lock_timeout`.

### 8. many-rows-never-end (hang): `http/many_rows_never_end.py`
- **Promise** (P288; `sdks/protocol/PROTOCOL.md`): a `Program` serves its handlers "unchanged", and a step may make 10,000 reads.
- **Trigger:** a Rust worker's handler adds one to each of 4,000 rows. Linked, that takes under 0.1 s. **Got** no end in 40 s, and after two minutes (`--long`, once) a run paused for passing its time limit. 2,000 rows take 5 to 10 s.
- **Cause:** each read runs the handler again (`sdks/rust/src/worker_core/state_view.rs:180`), and each `get` searches all writes (`:210`), which is cubic. **Fix:** move a step to a thread after a few passes.

### 9. awaited-checkout-never-ends-in-mixed (hang): `http/awaited_checkout_never_ends_in_mixed.py`
- **Promise** (P2, P17; `examples/skylark/README.md`): `--await-steps` "may differ from the last start: a checkout ends as it began".
- **Trigger:** stop `--workers rust --await-steps` with a checkout under way, and resume with `--workers mixed`. First seen under plain load.
- **Got** a charged checkout that stays `running`, with its run paused. **Cause:** `workers/python/skylark/checkout.py` lacks the patch `await-steps`. **Fix:** add it, or say so in the guide.

### 10. call-begins-after-deadline (promise): `http/call_begins_after_deadline.py`
- **Promise** (`Idempotent::deadline`): "No attempt begins later than this".
- **Trigger:** an idle Rust worker is frozen for over 10 s, and a call with a deadline of 3 s is sent to it.
- **Got** `call` begun after 10 s, after its undo and the run's end: the hotel hears `release`, and then `hold`. The run is rightly in doubt. K180 admits a caller that is paused in mid-call; this one had not read the request.
- **Cause:** `sdks/rust/src/worker_core/calls.rs:107` has no `begin_within`, and `serving.rs` begins calls from a connection whose end it has read in the same turn. **Fix:** drop those.

### 11 to 13. `workers/client-twins.py`
- `--signal` **(wrong):** a signal that is sent again after `Unavailable`, as the error says, counts twice: 200 for one deposit of 100 (`client.ts:248`, `:294`, `:351`). The twin of Python's 13.
- `--patience` **(promise):** with `patienceMs: 3000`, `run` of a 7 s run throws `Unavailable` in a healthy cluster (`client.ts:406`). The twin of Python's 33 and Rust's.
- `--schedule` **(promise):** `putSchedule` with `overlap: undefined` gets 400 if the input has 16 digits in a row, since `json.ts:65` then writes `undefined` into the body.

### 14. waits-queue-for-streams (promise): `http/waits_queue_for_streams.py`
- **Promise:** `HttpClient::result` waits "however long it takes", and `Unavailable` means that no ingress answered.
- **Trigger:** 40,000 open calls of `result` on one client, in a healthy cluster. **Got** 2,859 to 7,276 `Unavailable`. Six clients got none. With 30,000, once, a query on that client took 11 to 13 s.
- **Cause:** `crates/tidewater/src/http/client/ingresses.rs` has one connection of 8,192 streams for an ingress, and the wait for a stream counts against the 15 s and the patience. **Fix:** open another connection when one is full.

## What held

- `scratch/http/x_storm.py` (run it beside `http/lab.py`): both clients, with at-most-once and idempotent effects, signals, views and queries. Three storms with Rust workers, one of them polling, and one linked.
  101 faults, 70,496 purchases and 40,748 signals: no second charge, changed key, lost signal or stale read.
- `x_ops.py`: 74,800 random steps on rows, counters and pools matched a model, in Rust workers and linked.
- `x_sky.py`: 36,108 Skylark checkouts, linked and with both kinds of worker, against a gateway that was slow, dropped, answered in odd HTTP, or refused connections for 17 s.
  The books and charges were right but for find 9. With a sound gateway, no stop, rolling restart or workers' SIGTERM closed a charge.
- 50 odd ids and values through the TypeScript client's methods. `HttpClient` bursts of 30,000, with and without TLS.

## Leads

- Finds 1 and 2 for Skylark's prices, the operator's commands, and Python's client. Find 5 for waits that all move at a failover.
- Read only: Skylark's `gateway/connections.rs` has one time limit for all of a name's addresses, so a silent first one hides the rest. A gateway that always takes over 30 s is never resolved.
  A Rust worker replays a whole run in one turn, as Python's does in its 17.
- Seen once: a worker's input whose first field is `$serde_json::private::RawValue` gets 400. TypeScript writes `-0` as `0`.
- Not tried: Rust workers with TLS, and the in-node `Client::scan` during a split.
