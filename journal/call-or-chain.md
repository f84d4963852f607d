# Call each step, or hand on a chain

**Problem.** A workflow that calls each service takes 16 hops to reach the payment, and journals nine results on its own
shard. A chain takes 8 hops and journals one. But a chain is a second way to write a workflow, so it has to earn its place.

## How it was measured

Commit `55ce01e06e5fc92bb42d0c8c663e4a72b721107a` holds the other side of this and two more trade-offs
(`tracking-granularity.md`, `escrow.md`). The next commit takes them out.

    git checkout 55ce01e06e5fc92bb42d0c8c663e4a72b721107a && cargo build --release
    scripts/trade-offs chosen 30000 60       # and calls, chosen+crash, calls+crash; and 6000 8

One 32-core AMD EPYC virtual machine that ran nothing else; the default layout, an 8 ms flush, and a fresh cluster for
each run. After 2 s of warm-up, 60 s were measured at 30,000/s, and 8 or 9 s at 6,000/s. The four designs took turns, and
every run is listed. All gave right answers and right books.

- Latencies are milliseconds to the gateway. A refusal is a *miss*, slower than any answer.
- CPU, messages and bytes are for one checkout, all nodes together. CPU includes leaders' spinning, which is most of it
  at 6,000/s, and which later commits cut.
- *Steal* is the seconds that the host kept from all 32 cores together, during a run of about 75 s, or 12 s at 6,000/s.
- `+crash` kills all three replicas of the hot seat-hold shard a third of the way through, and restarts them at once. In
  this layout that shard takes a third of the checkouts. *Untouched* checkouts never use it. Their p99 is given before
  the crash, and for the second after it.

## Without a crash

| design | rate | p50 | p90 | p99 | p99.9 | refused | CPU ms | messages | bytes | steal |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| chain | 30,000 | 10.6 | 12.0 | 15.8 | 23.4 | 0 | 0.65 | 15.5 | 4,916 | 19 |
| chain | 30,000 | 10.7 | 12.4 | 15.8 | 21.0 | 0 | 0.65 | 15.4 | 4,916 | 22 |
| chain | 30,000 | 13.1 | 28.7 | 46.2 | 63.1 | 0 | 0.55 | 14.1 | 4,884 | 225 |
| call | 30,000 | 20.0 | 27.4 | 45.2 | 76.4 | 0 | 0.60 | 23.7 | 7,650 | 2 |
| call | 30,000 | 19.9 | 70.8 | 305 | 368 | 0 | 0.59 | 23.3 | 7,560 | 1 |
| call | 30,000 | 84.5 | 483 | miss | miss | 57,559 | 0.43 | 20.0 | 7,131 | 12 |
| chain | 6,000 | 10.2 | 10.7 | 13.2 | 17.2 | 0 | 2.44 | 31.5 | 4,987 | 0 |
| chain | 6,000 | 10.2 | 10.8 | 13.0 | 15.4 | 0 | 2.44 | 31.3 | 4,983 | 1 |
| chain | 6,000 | 10.2 | 10.8 | 13.3 | 16.3 | 0 | 2.43 | 31.4 | 4,984 | 1 |
| call | 6,000 | 10.6 | 11.3 | 13.8 | 17.4 | 0 | 2.68 | 48.4 | 7,693 | 0 |
| call | 6,000 | 10.6 | 11.4 | 13.8 | 16.2 | 0 | 2.68 | 48.2 | 7,690 | 2 |
| call | 6,000 | 10.6 | 11.4 | 14.1 | 18.3 | 0 | 2.65 | 48.2 | 7,690 | 1 |

The lower CPU of calls at 30,000/s is no gain: those runs were behind, and a backlog makes large batches.

## With a crash

| design | rate | p50 | p99 | refused | checkouts rewound | actions discarded | untouched p99: before, after | steal |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| chain | 30,000 | 10.5 | 15.0 | 0 | 81 | 479 | 15.7, 24.5 | 6 |
| chain | 30,000 | 10.7 | 15.2 | 0 | 92 | 552 | 15.6, 22.7 | 13 |
| chain | 30,000 | 14.9 | 52.9 | 0 | 95 | 565 | 23.0, 30.7 | 263 |
| call | 30,000 | 23.5 | 259 | 2,758 | 78 | 905 | 239, 158 | 4 |
| call | 30,000 | 20.0 | 53.6 | 0 | 88 | 1,056 | 38.4, 38.5 | 1 |
| call | 30,000 | 39.4 | 537 | 9,930 | 86 | 1,027 | 496, 234 | 1 |
| chain | 6,000 | 10.3 | 13.2 | 0 | 18 | 108 | 13.1, 13.5 | 2 |
| call | 6,000 | 11.3 | 17.5 | 0 | 10 | 120 | 14.2, 14.4 | 18 |

Neither rewound an untouched checkout. A rewound checkout loses 6 actions in a chain and 12 with calls, because each
result is an action of the workflow too.

## Choice

Skylark uses a chain. It sends a third fewer messages and bytes, and holds 30,000/s, where calls double the median and
refused work in three runs of six. `call` stays, as a chain of one step, for workflows that must decide between steps.
Most people will write calls, so `skylark up --await-steps` keeps that side measurable.

**A wrong guess:** we chose chains for the latency of eight fewer hops. On one host at 6,000/s those are worth only 0.4 ms
at the median, and calls meet the target too. What a chain buys here is capacity.

**A first try misled us.** At `788297339caecdf430c577a29b61f2870333e17c`, in runs of 6 s, the chosen design itself built a
backlog in seven runs of twelve at 30,000/s. That drowned the differences between designs, so we fixed it (`latency.md`)
and measured all three trade-offs again.

## Making calls hold the full rate

**Problem.** Most people will await each step, and at 30,000/s that had a p99 of 45 ms and up.

It waits for no more flushes: in virtual time its p99 is 10.3 ms, against a chain's 10.0 (`simulation/latency.rs`). The
cause is the thread of the workflow's shard, which takes ten turns for a checkout instead of two. It needed about 100 µs
for a checkout on a busy host, so three shards had no slack. Once it is behind, each run's state has left the cache before its
next turn, and it falls further behind.

The profile is flat. The workflow's own code, with decoding and encoding its values, is about half of a turn.

| change | effect |
|---|---|
| Settle an action from its encoded record, and keep saved journals encoded. It was decoded into fresh buffers on all three replicas. Keep small lists inline. | Allocations for a checkout, the simulator's own included: 694 to 388 with calls, and 520 to 294 in a chain. About a tenth less CPU in the simulator, within much noise. A small part of both is from a change to replication that came between the runs. |
| An effect led on the workflow's thread does not ask for notices that are coming there anyway. | One message fewer of 18, and six fewer of 65 among 400 shards. |
| Keep the keys of undecided versions inline. | Nothing measurable; not kept. |
| Six workflow shards on a host of 24 cores or more, instead of three. | See below. This is what mattered. |

Runs of 8 s at 30,000/s, on a host that other work shared. A shard still has one thread, so an application must give its
workflows about one shard for every 50,000 awaited steps a second.

| workflow shards | build | cores that other work took | p50 | p99 |
|--:|---|--:|--:|--:|
| 3 | just before the next | 5 or more | 59 to 1,640 | 207, and refusals in three runs of four |
| 6 | `e5918f5` | 7 to 13 | 13 to 23 | 35 to 78; a chain had 47 to 181, with 8 to 20 taken |
| 6 | `a2562f1` | 1.1 and 1.6 | 10.1 and 11.5 | 12.1 and 23.4 |
| 6 | `a2562f1` | about 24 | 64 and 1,400 | 810, and refusals |

**Not built:** leaving results out of the journal, since services remember them. A turn must still log which step it asks
for before that is sent, or changed code could send the same position elsewhere. So it would save bytes, and no action.
