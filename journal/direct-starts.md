# Starts without a task, and what the edge's time really is

After [the first rebuild](edge.md) the ingress took 44 µs of a checkout and outside calls 23, against budgets of 18 and 14. That page guessed that a route with no task and no `Response` would save 8 µs.
It was built, and saves about 5. **Both budgets are still missed:** the ingress is at about 39 and calls at 22 on that scale. Most of the rest is the price of waking with cold caches, which only latency can buy off.

## What was built

| part | before | now |
|---|---|---|
| a start over HTTP/2 | a task, the server's layers, and a body that is polled | [`Routes::start`](../docs/coding/rust-routes.md#a-short-cut-for-starts): the connection posts it, and keeps one small future in a slab |
| a start over HTTP/1.1 | hyper, and the same layers | `httparse`, one read and one write. hyper keeps every other request, and the two pass the connection back and forth |
| the memory budget | two updates under a lock for each request | a reference count, reported once a turn |
| a connection's turn | polled its timer and two notifications | polls each only after it was woken |
| a call's JSON | a second buffer | written in place |
| a shard thread that waits for cores | polled for work all the same | sleeps |

The short cut refuses nothing. Whatever is wrong or unusual goes the long way, so each refusal is still written once. The generated route uses it in a `Program`, and for workers' workflows.
The router from `Api::routes` cannot, since an application may have put its own authentication around it.

`h2`'s warning about a PING's answer came when that answer was late or fell across two reads, so that the ingress could not hide it. Any client can cause the line, so the node's logger now drops it.

## Figures

Three nodes on four cores, 600 checkouts in flight, for 3 to 4 s, with no link-time optimisation. Each is a thread's CPU time in µs a checkout. The host's load was 50 to 85, and runs differ by a tenth.
The yardstick is the followers' thread, whose code was the same within each group. Every answer was right. The books were not read.

| | HTTP thread, before | with the short cut | against the yardstick |
|---|---|---|---|
| HTTP/2 | 52.3; 49 | 43.3; 38.5; 42.7 | 1.94 to 1.83 |
| HTTP/1.1, in turn | 57.6; 57.0 | 53.9; 50.4 | 2.32 to 2.06 |
| 12 nodes at 2,000 a second, one run each | 174 | 169 | no change that can be measured |

So the raw times fell by a sixth over HTTP/2, but by only a sixteenth against the yardstick. The call's JSON was not timed alone. Nor were TLS without pacing, and the p99 of HTTP/1.1.

[`direct-starts.patch`](direct-starts.patch) posts a start at once, with no task-locals and a smaller future. By the profile that saves about 1 µs, and it passed the tests of routes and of Skylark's contract.
It passes by `Handle::request`, which shed starts until [the gate](gate.md) replaced that. It applies to `a533e68d`, and can now be brought forward. The runs below that are marked as later, and those at a fixed rate, had it.

## A wake-up costs ten requests

In a trace of system calls, the HTTP thread took 50 to 60 µs from a read of one request to its next sleep, and 57 µs for a read of seven. At saturation it wakes about 0.35 times a checkout, and the calls' thread 0.3.
So over half of the ingress is the first request of each wake-up. It runs through `h2`, tokio and serde whatever our own layers do, which is why removing those gained so little.

[`edge-pacing.patch`](edge-pacing.patch) therefore moderates wake-ups: while a shard thread is busy and waits for cores, the two threads' turns begin up to 4 ms apart. It applies to `a988896e`.

| | HTTP thread | calls' thread | answered a second |
|---|---|---|---|
| a fixed 2 ms; 4 ms | 36.7; 24.6 | 19.4; 14.2 | 12,700; 14,300 |
| on three cores, four runs in turn: off | 51.2; 45.1; 48.2; 44.6 | 22.0; 19.7; 20.9; 19.7 | 9,290 on average |
| the patch | 36.7; 35.6; 31.1; 32.7 | 19.9; 19.6; 17.3; 18.1 | 9,240 |
| on four cores, later: off | 38.1; 36.7 | 21.0; 19.2 | 13,700; 13,500 |
| the patch | 27.7; 29.8 | 17.1; 17.8 | 11,900; 11,000 |
| HTTP/1.1, the patch | 43.5; 44.4 | 17.4; 17.1 | 12,800; 12,600 |
| TLS: before the short cut; with it and the patch | 51.4; 33.2 | 21.0; 17.4 | 12,700; 12,500 |

| at a fixed rate, two runs | CPU, all threads | p50 / p99 to the gateway, ms | answered a second |
|---|---|---|---|
| 10,000: neither change | 312; 315 | 27 / 71; 23 / 60 | all |
| no polling while cores are short | 268; 283 | 52 / 133, with 9 s stolen by the host; 23 / 54 | all |
| that, and pacing | 260; 232 | 37 / 97; 35 / 86 | all |
| 17,000: neither change | 253; 215 | overloaded | 13,100; 16,700 |
| no polling | 205; 215 | overloaded | 16,300; 14,700 |
| that, and pacing | 195; 225 | overloaded | 16,300; 10,600 |

**Pacing takes 12 to 15 µs off a saturated checkout, and was not kept.** It answered no more a second, and it added 12 ms to the median at 60% of capacity.
No signal that was tried tells a full host from a busy one: a shard thread's turns were 0.1 to 0.6 ms at a third of capacity and 0.2 to 1.4 when saturated, and its utilization 0.95 and 1.2.

The search did show that a shard thread spent what pacing saved on polling: 16 empty polls a checkout, while other threads waited for its core. It now stops when its utilization, with waits counted twice, passes 1.
The rows above had that inside the patch, where it ended 0.1 to 0.4 s after the shortage. As kept, it ends when the utilization falls to 0.9. In the closed loop, the shard threads went from 143 and 141 µs to 140 and 122.

## Wake-ups on a light node

Twelve nodes on four cores, at 2,000 a second, before the short cut. A checkout has:

| thread | sleeps | reads and writes of sockets | wake-ups of the shard thread |
|---|--:|--:|--:|
| HTTP | 2.1 | 2.2 | 0.8 |
| calls | 1.75 | 2.0 | 0.6 |
| shards | 20.9 | 51.5 | |

Two sleeps each are the least that containment allows: a request and its answer, a call and its answer, with the application's code in all four. **None was removed.** A call's answer could wait for the shard thread's next turn.
That would save 0.6 of 25 wake-ups, for a timer and up to a millisecond, and was not built.

## What stands in the way

With turns 4 ms apart, so that little is cold, and before values could be declared plain:

| HTTP thread | 30 µs | calls' thread | 17 µs |
|---|--:|---|--:|
| `h2` | 9 | kernel: the write, which on loopback also delivers; the read; polls | 8.5 |
| Skylark's two functions, with their JSON and values | 8 | values and JSON | 2.3 |
| the short cut itself | 5 | the client, the executor and tokio | 6 |
| kernel | 3.5 | | |
| follow-ups, which go the long way, and the rest | 4.5 | | |

A call still has three allocations, three permits and its connection's timer. By that profile they are under 2 µs together, and they were left.
So 18 µs needs both large batches and framing of our own. What can make a wake-up cheaper without delay is a profile-guided layout of the code.

## Wrong guesses

- **That the task and the layers were a third of the ingress.** They were the first to touch cold memory, and their successors now are.
- **That turns which begin further apart gain nothing,** as the earlier page found. Its workflow was cut short, so its batches were large already.
- `perf report --comm X --sort sym` merges a symbol's samples from all threads before it filters them. That made `Order`'s decoding look like a tenth of the ingress. Sort by `comm,sym`.
