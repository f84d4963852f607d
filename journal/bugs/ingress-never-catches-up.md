# A cluster that fell behind its clients' timeouts never caught up

**Mended.** Hang.

## How it showed

An outside load generator, whose clients give up a try after 2 s and always retry, ran `6fd6bd7e` for five minutes with no fault. 77% were refused at first, 11,006 clients had no outcome
a minute after the load, and the nodes held 6.4 GB. We could not repeat that run, so it is inferred that the cause was this one.

It shows on three nodes that share one core, and can do about 1,400 checkouts a second. After `skylark load --rate 400 --surge 10000@6..12 --timeout 2 --attempts until-answered`, **nothing at all
was charged** for as long as the run lasted. The HTTP threads took three quarters of the core, the shards' threads were idle, and memory grew.

## Cause

An HTTP thread read up to 128 KiB from every connection in each pass of its run queue, and made a task of each request. With enough clients a pass took seconds, so every client had left before its refusal was written.
None heard `Retry-After`, and each sent again every 2 s, which kept the passes long. And a thread that was 200 ms behind refused every start, so no client ever left the backlog.

## Fix

A thread that has read 64 KiB in one go reads on in rounds of about that size (`ingress/read_queue.rs`). The rest stays in the sockets, where a request takes some hundred bytes and not 10 KB.
Half of each round goes to the connections that fell behind last. They catch up, so their clients get in or hear `Retry-After`, and then it is the next one's turn. The other half goes round-robin.

The rule that a thread which is behind refuses every start is gone. A refusal costs that thread nearly what an answer does, and the refused client comes back.

Charges a second, from single runs on a crowded host:

| | before | now |
|---|--:|--:|
| a backlog of 60,000 | 0 | 1,200 to 1,700 |
| the same, with clients that ignore `Retry-After` | 170 to 680, with no trend | 250, and 650 after half a minute |
| a backlog of 200,000, from 18 s after a freeze | 0, with 3.7 GB and growing | 800 to 1,100, with 1.7 GB |

| considered, and not built | why not |
|---|---|
| Closing connections that are far behind. | It loses the answers of the admitted, and their clients reconnect at once. |
| Only newest first, or the shortest socket first. | Clients in a closed loop that merely keep a thread busy would starve some connection for good. |

## The same with HTTP/1.1

Such a client closes its connection when it times out, and opens another. The kernel queues 4,096 of those, which took a node four seconds to accept. So with the fix above, nearly all of 60,000 checkouts had been charged
after 150 s, but their clients still kept the core busy and heard nothing.

Once a second, the ingress now asks how long a connection has waited (`ingress/accept_queue.rs`). If that is over 0.5 s twice in a row, it cuts the kernel's queue to what it accepts in 0.25 s. The queue doubles again while waits are short.
A flood without tokens never shortens it. And no more connections are accepted while every HTTP thread has 128 that it has yet to begin. All 60,000 then had their answers after 80 s.

## Cost

On a flooded thread, a connection that is not among the favoured is read half as fast as before. A thread that is too busy to answer, while the homes have room, now delays requests where it refused them.
While the accept queue is short, a connection may take a second or more to open, also an operator's or a probe's.

HTTP threads that share a core with the shards still take half of it while a large backlog ignores `Retry-After`. See [refusals that outlast their cause](refusals-outlast-cause.md).

## Test

`tools/stories/run fell_behind`, and `a_flooded_thread_…` in `crates/node/src/ingress/read_queue.rs`, and those in `accept_queue.rs` beside it.
