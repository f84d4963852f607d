# Is HTTP the ceiling?

**Problem.** In the comparison, HTTP/1.1 clients that used any ingress reached 24,000 checkouts a second, against 56,000
for HTTP/2 clients sent to the owner. Most real clients are of the first kind. The ingress and the gateway client each
run on one thread for each node, so we suspected those threads, and meant to add more.

But the two figures also came from two generators. So `skylark load` learnt `--http1`, which opens a connection for each
request under way and uses them all in turn.

    skylark up --dir /dev/shm/skylark &
    skylark load --dir /dev/shm/skylark --rate 30000 --http1 --any-ingress

These are single runs of 4 to 6 s on an otherwise idle 32-core Intel virtual machine, with almost no stolen time. Latencies are
milliseconds to the gateway. A thread's share is of one core, and there are three threads of each kind.

| client | rate | p50 | p99 | ingress thread | gateway client thread |
|---|--:|--:|--:|--:|--:|
| HTTP/2, to the owner, while profiled | 30,000 | 10.0 | 13.4 | 40% | 29% |
| HTTP/2, any ingress, while profiled | 30,000 | 9.9 | 14.8 | 42% | 30% |
| HTTP/1.1, any ingress, while profiled | 30,000 | 9.8 | 26.6 | 41% | 30% |
| the same | 45,000 | 10.5 | 19.3 | 55% | 34% |
| the same | 60,000 | 11.5 | 24.5 | 60% | 39% |
| HTTP/2, any ingress, no warm-up | 30,000 | 9.9 | 11.3 | 43% | 30% |
| HTTP/1.1, any ingress, no warm-up | 30,000 | 9.9 | 12.3 | 40% | 29% |
| HTTP/1.1, any ingress | 70,000 | 13.1 | 88.3 | 70% | 42% |

The last three are of a later build, which touches its heap ahead of need. No measured request was refused.

Then runs of 30 s at `3952955`, in turn, on a 32-core AMD virtual machine. Steal is in seconds, over all cores.

| client | rate | p50 | p99 | nodes' CPU ms | steal |
|---|--:|---|---|---|---|
| HTTP/2, to the owner | 30,000 | 10.7, 10.8, 10.7 | 14.8, 14.7, 14.8 | 0.612, 0.608, 0.605 | 1, 2, 2 |
| HTTP/1.1, any ingress | 30,000 | 11.0, 10.8, 10.7 | 16.4, 15.6, 15.4 | 0.617, 0.620, 0.620 | 10, 2, 2 |
| HTTP/2, to the owner | 50,000 | 12.9 | 27.2 | 0.398 | 1 |
| HTTP/1.1, any ingress | 50,000 | 14.9 | 39.3 | 0.400 | 6 |

So such clients pay about 1 ms of p99 at 30,000 a second, which on that host is enough to miss 15. We did not separate
the extra hop from the protocol.

## The guess was wrong

- **HTTP/1.1 costs the ingress no more than HTTP/2.** It makes more system calls, and has no frames or header tables.
  Using any ingress adds about 0.01 ms of CPU to a checkout.
- **The threads are not full when the host is.** A request costs the ingress 41 µs at 30,000 a second and 30 µs at
  60,000, since more of them share each wake-up.
- **The profile is flat.** Over HTTP/1.1, half is the kernel: sending, and going to sleep and waking. Outside it
  no function takes 3%.

So we added no threads, and changed nothing on this path. More threads would mean more wake-ups, which are the largest cost.

## The ceiling was the comparison's generator

That program is in Go, and is the gateway too. Beside it, our HTTP threads never passed 42%.

- It takes about 6 cores at 15,000 a second and 9.5 at 30,000. `skylark load` and the fake gateway take about 3 at 30,000.
- At 30,000 a second its p99 was 40.0 ms. Timed at the moment of writing, its requests left 26.9 ms late at p99, and took
  16.9 from there. Confined to ten threads, it gave 34.3, 22.4 and 14.3.
- Stepping from idle to 15,000 a second gave a p99 of 110 ms. Linux stalls a process each time that its table of files
  doubles, which the nodes already avoid (`latency.md`). With the table grown beforehand, and the later build, that step
  gave 12.4 ms and the generator held 30,000 a second. It still could not send 60,000.

The peers run at a sixth of these rates or less, where the generator has room. So the comparison understates Tidewater's
highest rate, and not theirs.
