# A client could make nodes run out of memory by asking many times for one large result

**Mended.** Crash.

## How it showed

By trying to stop a node as a client. One run had a result of 900 KB. With 400 KB of HTTP/2, 32,000 requests polled it, or waited for its end. Within seconds a node of 2 GiB died.

## Cause

Thirteen bytes ask for a copy, and copies piled up in three places.

- **At the home.** One turn can bring any number of requests, as when they are all sent again, and each had the ending read for it.
- **On the way to the route.** A shard gives answers faster than a route can decode and encode them, and that queue was bounded by their number alone.
- **At the ingress.** [Its budget](request-memory.md) closed the connection and counted it as gone. But its task was behind thousands of others, which each still made and kept an answer.

## Fix

Each place has a bound in bytes, past which a large answer becomes a 503. That says only that the outcome is not known, so it may stand for any answer. Small ones are never refused.

- A thread reads 64 MiB of large endings in a quarter of a second (`workflows/large_endings.rs`). A bound for each turn was tried first. It saved the memory, but the backlog
  of requests whose clients had long given up kept the home's node from other work for up to two minutes.
- Answers that wait for their routes may take a sixteenth of the memory (`crates/node/src/transit.rs`).
- A closed connection counts until it has let go, and no large answer is kept while all together hold a third.

Only read, and not staged: a query's answer waits for the next flush, and those are bounded by how fast their handler runs. An answer that a route streams is counted piece by piece, and never refused.

## It came back as a backlog

Later the story failed one run in five: 20 s after the crowd had left, the result could not be had. We first suspected the ingress's budget, which had just begun to count 12 KiB for a request, but it leaks nothing.

The cause was the check for a cold row, which came before this bound. It read the whole row and dropped it, so each refusal cost a read of 900 KB once a checkpoint had put the ending in the store.
A request now makes one read, after the bound, and that read says whether the row is cold. Each new start also makes one lookup in place of two. `refused_polls_of_a_large_result…` counts the reads.

## Test

`checks/stories/run a_crowd_that_asks`, and one for each place: `a_crowd_that_asks_for_a_large_result…` in the simulator's `features/full_queues.rs`,
`large_answers_that_their_routes…` in `async_side.rs`, and `large_answers_that_are_all_ready…` in `ingress/tests/memory.rs`.

## Cost

Clients that fetch more than 256 MiB of large results a second from one thread, or a sixteenth of a node's memory at once, get some 503s. A large answer takes one more shared count.
