# Stalls of workers and clients

Replaying other systems' bug reports found stalls that needed no fault: a deploy, a slow handler, a busy pool of threads, or many waits. [tools/cases/stalls](../tools/cases/stalls) has a case for each.

| trigger | before | now |
|---|---|---|
| Four orderly stops during one long call | The run was paused, as killing its worker | It ends |
| 600 handlers that each await 20 s | Another run took 39 s | 0.01 s |
| Calls fill the pool of threads, and the nodes restart | No worker dialled again in 30 s, in Python or TypeScript | At once |
| Waits in one client | Of 1,200 in Python with 1,024 files, 381 to 548 failed. Beside 1,000 in Rust behind nginx, a run took 13 s | Beside 10,000 behind nginx, a run takes 0.01 s. The client has 11 files in Rust, 29 in Python and 43 in TypeScript |
| Twenty clients with one `cluster.json` | One ingress of three got all 200 requests | 80, 60 and 60 |

## An orderly stop

A connection that has said `drain`, and that the worker then closes, counts against nothing. Code that does kill a draining worker goes free that once, and is found at the next worker. A draining worker that falls silent still counts, since that is a hang.

By default a drain waits 25 s, then for the calls that are within their time limits, and then 5 s for their recording. An explicit `grace` stays a fixed bound, since programs set it to fit their supervisors.
Waiting for overdue calls too was rejected: one thread that never returns would keep a worker for ever.

## Shares of a window

Only effects had shares. Every name now has one, of both requests and bytes, by the dynamic threshold of switches' buffers: it may hold four times what is free.
That alone lets slow names that come one after another take 205, 41, 8 and 2 of 256 places. So the last sixteenth is for names with nothing open, and it takes about eighteen slow names to fill a window.

Limiting only requests that have proved slow was rejected: a burst fills the window before any has. The price is that one quick handler alone has 205 places and not 256.

## Looking up names

asyncio, tokio and Node all look names up in the pool that an application's blocking work uses. Python and Rust now use a thread for each look-up. Node has one pool for the whole process, worker threads included.

| option for Node | |
|---|---|
| The last known address | A restarted pod has another |
| `dns.resolve`, which needs no pool | It ignores `/etc/hosts` and search domains |
| **A child process, once a look-up has taken 250 ms** | It gives the same answer as the real one. A program that is bundled with Node cannot use it |

## Many waits

| option | |
|---|---|
| Bound the connections, and queue the rest | Each wait holds one for 5 s. With 100 connections, one of 10,000 waits gets a turn every eight minutes |
| HTTP/2, with more connections when a peer allows few streams | nginx still dials the ingress for each stream, and allows 512 connections in all. Python would need another dependency |
| A batch that returns at the first ending | Each ending asks the shards about a thousand runs again |
| **A batch whose answer is a stream of lines** | A run is asked about twice in 5 s, as a single wait's is |

A line carries no result. The client reads that by the run's own route, so the types, the errors and [the rules on verdicts](safe-defaults.md#only-the-cluster-gives-verdicts) exist once. That costs one more request for each run that ends in a batch.
A new wait cannot join a batch that is open, so a batch gathers for 1 ms times 1.5 to the power of those that are open. That bounds their number with no queue. Closing and merging open batches was rejected, since steady arrivals would then make a hundred connections a second.

## Leaving a silent ingress

The Python and TypeScript clients go round the ingresses, and leave one that ignores a probe which another answers, from a retry budget. A try that was left counts as one that may have acted.

- A change is never the trial of a suspect ingress, and the pause between trials grows from 250 ms to 5 s. At a fixed 250 ms, a frozen ingress would take 2 s of every 2.25 from a client that sends signals one by one.
- The silent one gets three times the other's round trip, and at least 50 ms. Over HTTP/1.1 its probe may need a new connection while the other's has one.
- Every client begins at the first ingress, so processes that each send one request still all go there.

## A call that began after its node's refusal

`http/call-begins-after-deadline` failed in 2 runs of 7 on a crowded host. The woken Rust worker had read the call and the node's `refused` in one turn, and began the call before it acted on the refusal. It now acts on closings first, and 16 runs of 16 passed.
