# The edge: the ingress, outside calls, and the generator

At `499d1cdc` the ingress took 49 µs of a checkout and outside calls 34 ([the counts](hot-path.md)). [The floor](floor.md) takes 8 and 12, and the budgets were 18 and 14.
**Both budgets were missed.** Calls are about a third cheaper, and the ingress about a ninth: 23 and 44 µs on the scale of that table. System calls at the edge fell from 9.6 a checkout to 3.2.

[direct-starts.md](direct-starts.md) has what came of the steps that this page proposes.

## What was built

| part | before | now |
|---|---|---|
| HTTP/2 | hyper, which passed through every guard for each request that it accepted, and wrote once for each answer of 256 bytes or more | `h2` itself, over a cork: one write, and one look at an empty socket, in a turn |
| a request's way | nested `async fn`s, most of which held a copy of their request | the route's future is pinned once, and the layers hold a pointer to it |
| the memory budget | three charges for a request | one, which a small answer takes over |
| a call | a task, a timer and a post of its own | one task and one timer for all calls, and one post a turn |
| open files | six system calls before each call | one look serves a 256th of the limit, for 100 ms, while half of the files are free. Past half, each call looks as before |
| the gateway's client | hyper, with a task for each connection, and four timers a call | `http::OutsideClient`, on `httparse`: no task, and a timer that stays with its connection |
| the fake gateway | hyper, on a runtime that steals work | `httparse`, with a runtime for each thread |

A stream of HTTP/2 still has a task of its own. Polling streams in their connection's task would save about 2 µs by the profile. It was not built: the pre-auth pool's share of CPU, and the move of a connection
that a route vouches for, both act between one task's poll and the next. Requests still enter a shard's mailbox one by one, which costs 0.5 µs. Only the first of a batch wakes the thread.

HTTP and calls keep a thread each. Neither can share a shard's thread, since the application's code may block there. Sharing one between them should save no wake-up on a light node, where their events come at different times; that was not timed.

## Method

Three nodes on four cores, with 39 shards, and `skylark load --in-flight 600` on two more, for 2.5 to 4 s. Figures are each thread's CPU time in µs a checkout. The host had a load of about 100, and the same build varied by 30% from run to run.
The new build is `d88b02b0`, with frame pointers and **no link-time optimisation.** The old one is a plain release build. The shard threads ran nearly the same code in both, so their time is the yardstick for the host and the compiler together.

| runs in turn | HTTP thread, old; new | calls' thread, old; new | shard thread, old; new | HTTP, against the yardstick | calls, likewise |
|---|---|---|---|--:|--:|
| HTTP/2 | 46.1; 43.5 | 25.1; 18.0 | 193; 204 | 0.89 | 0.68 |
| | 59.8; 57.2 | 31.1; 22.4 | 259; 283 | 0.88 | 0.66 |
| | 58.6; 58.3 | 29.9; 22.5 | 249; 271 | 0.91 | 0.69 |
| with TLS | 62.7; 62.4 | 30.2; 23.4 | 264; 300 | 0.88 | 0.68 |
| | 66.3; 60.4 | 32.6; 23.4 | 275; 277 | 0.90 | 0.71 |
| HTTP/1.1 | 71.7; 72.8 | 32.7; 23.9 | 260; 276 | 0.96 | 0.69 |
| | 63.6; 63.2 | 30.5; 20.6 | 249; 245 | 1.01 | 0.68 |

So **an ingress of HTTP/1.1 gained nothing that can be measured.** Every answer was right in these runs. The books were not read.

| system calls a checkout, by `perf trace` | old | new |
|---|--:|--:|
| HTTP: writes; reads; polls | 0.49; 0.33; 0.42 | 0.12; 0.30; 0.39 |
| calls: descriptors; the socket; polls | 6.0; 2.0; 0.27 | 0.07; 2.0; 0.32 |

## Each change alone

[`edge.patch`](edge.patch) adds switches to `d88b02b0`, in `TW_K`. Its `short` cuts the workflow down to the charge, so that the edge meets the rate and the batches of a finished data path: up to 24,000 a second.
These runs had no follow-ups and no troubled orders. Each figure is the thread's time over the shard thread's, in three runs. With everything on, the HTTP thread took 32 to 36 µs, and the calls' thread 16 to 19.

| switched off, or back | HTTP thread | calls' thread | what the change gains |
|---|---|---|---|
| nothing | 0.373; 0.380; 0.393 | 0.193; 0.192; 0.192 | |
| `OutsideClient` (`hyperclient`) | | 0.252; 0.254; 0.258 | **5.5 µs** |
| one look for many calls (`probe`) | | 0.200; 0.200; 0.200 | 0.7 µs |
| answers in batches (`single`) | | 0.189; 0.192; 0.192 | nothing at saturation, where the shard thread is never asleep |
| `h2` itself (`hyperh2`) | 0.385; 0.378; 0.382 | | nothing that can be measured |
| the cork (`nocork`) | 0.370; 0.369; 0.380 | | nothing, and perhaps a loss of 0.8 µs, while nearly all answers are under 256 bytes |
| the cork, with ids 11 bytes longer | 0.426; 0.438, against 0.409; 0.419 | | 1.7 µs |
| the cork, with TLS | 0.401; 0.402, against 0.398; 0.397 | | within the noise |
| prefetching the answers (`noprefetch`) | 0.379; 0.376; 0.384 | | nothing, so it was removed |

The flatter futures and the executor have no switch. A build without the first, and without the changes to Skylark's routes, had the HTTP thread at 0.231 of the shard thread on the whole checkout, as the old build had, against 0.21 with them.
That is one run, under `perf`. It suggests that **the ingress's gain comes from the flatter futures, and none from leaving hyper.** `h2` stays because the first step below needs it.

## Wrong guesses

- **That writes and the probe were dear.** The kernel is 3 µs of the ingress, and the six system calls of the probe were under 1 µs together.
- **That the ingress is slow because it wakes for few requests.** Its cost fell by half from the first profile to the second, in every part, as the rate rose fourfold. But the host's load, the follow-ups and the build had changed too.
  Turns that begin at least 0.25, 0.5, 1 or 2 ms apart (`gap250` and so on) gave 0.43, 0.44, 0.42 and 0.40, and then 0.42, 0.42, 0.42 and 0.38, against 0.41 and 0.39. Only the last halved the wake-ups. None was kept.

## What stands in the way

A profile of `short`, with follow-ups, in µs a checkout:

| HTTP thread | 34 | calls' thread | 17 |
|---|--:|---|--:|
| `h2`: frames, HPACK, header maps and streams | 9.9 | kernel: the write 4.9, which on loopback also delivers; the read 0.9; polls 1.2 | 7.0 |
| tokio, and the stream's task | 5.1 | the input and the answer as values | 1.5 |
| the input and the result as values | 4.0 | the charge as JSON | 0.7 |
| the rest of the route | 3.6 | the client, the executor and tokio, which is the remainder | 7.5 |
| kernel | 3.3 | | |
| Skylark's JSON, in and out | 2.7 | | |
| the server's layers: tokens, errands, metrics | 2.6 | | |
| the handle, the answers' batch and the guards | 2.6 | | |

`h2`, the kernel and JSON are 20 µs by themselves on this loaded host, where the floor was not timed. No function has more than 2.3 µs, and that is `memmove`. The values were rebuilt after this profile. What is left to try, by estimate:

1. A route with no task and no `Response`: it hands the connection a request for the shard, and a function that writes the answer. About 8 µs, for applications that write to that interface.
2. Pass the input to its home as a value, when that is on this node. Up to 2 µs.
3. HTTP/1.1 on `httparse`, with one buffer for a connection. It costs about a quarter more than HTTP/2 today.

## Code that outlives its time limit

A future ends when it is dropped. Two things do not: a call that blocks its thread, and a closure on a blocking thread. Both now keep their permits for open files until they end.
If the effect has a limit on concurrency, its answer is held back too, because the answer frees the permit. A late success is then used.
Without such a limit the call is given up in time, as before, so a thread that never comes back holds up no run.

tokio does not tell whose blocking task is running: its hooks and counts for that are unstable, and a dropped `JoinHandle` leaves no trace. So `tidewater::spawn_blocking` tells the node, and **`tokio::task::spawn_blocking` is still not seen.**

## The generator and the fake gateway

The aim was 150,000 to 250,000 checkouts a second on five cores, which is 33 to 20 µs for both together. The generator now works out each order and name once, formats no text, and boxes what is rare. Every check remains.

| µs a checkout, on one thread each, against `short` | old, a release build | new, with no link-time optimisation |
|---|---|---|
| generator | 21.6; 21.4 | 21.2; 19.4 |
| gateway | 16.9; 16.7 | 14.4; 13.3 |

The best run of the new ones took 17.7 and 12.2. That would be 140,000 to 165,000 a second on five cores. **It is an extrapolation from 24,000 a second:** no cluster could take more, and no such run was made.
250,000 needs more than trimming. In the old profiles, the kernel had about half of the gateway's time, with a connection for each open charge, and `h2` a third of the generator's.
