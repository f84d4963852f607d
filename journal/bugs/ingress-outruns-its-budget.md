# An ingress that fell behind its clients took in requests past its memory budget

**Mended.** Crash.

Found by CI, in one run of two.

## How it showed

The story `requests_that_never_end_take_bounded_memory` ran a node of 2 GiB out of memory. The new read queue, the tokens' reserves and the shorter accept queue were suspected, wrongly:
on a busy host `6fd6bd7e` dies in the same way. All it takes is an HTTP thread that needs over 100 ms for each connection's 8,000 requests. With a connection every 300 ms, the peak was 720 MiB.

## Cause

The budget assumed that the HTTP thread keeps up, in two places.

- A connection's account began to count at its first turn on its HTTP thread. But it shows its token in a turn on the pre-auth thread, and that turn went on to read all 8,000 requests.
  So the pre-auth thread could make any number of requests that nothing counted.
- A connection that was closed for its size stopped counting at once, though its requests were freed only when their tasks ran. Other connections' turns came first, and filled the budget again.

## Fix

An account counts from the request that shows the token. From then on an HTTP/2 connection reads nothing more on the pre-auth thread.
While open and closed connections together hold over a third of the memory, no connection reads, unless its token is within its reserve.
So requests hold at most a third of the memory, the reserve, and one turn of one connection for each thread, however slow the threads are.

| build | peak `VmData` in the story, on a busy host |
|---|---|
| `6fd6bd7e` | out of memory at 2,048 MiB, in one run |
| before the fix | 1,513 to 1,717 MiB in three runs, and out of memory in a fourth |
| after it | 479 to 507 MiB. With six busy loops on its cores, ten times the connections, or all sent to a frozen node: 395 to 568 MiB |

Refusing in place of waiting would not do, since a refusal needs a stream and a task too.

A search for other memory that nothing counted found a third gap. HTTP/2's tables of streams never shrink, so an idle connection keeps about 600 bytes for each request of its largest burst.
280 connections that each opened and reset 8,000 streams held 1,408 MiB. Each such slot now counts as 1 KiB. While the budget is spent, a connection that holds mostly spare slots is sent `GOAWAY`, since only its end frees them.

## Test

`crates/node/src/ingress/tests/backlogs.rs` has one test for each cause, and `spare_slots.rs` beside it has those of the third gap.

## Cost

After connections have been closed for their size, others wait for a pass of the HTTP thread's queue, and for 5 ms at least. A connection that has had a burst counts for up to 8 MiB more.
