# Giving Restate and DBOS their best case

A comparison is worth something only if the peers' own authors would accept the set-up. These are the choices behind
`comparison/`. The figures come from 3 s trials on 12 cores of a busy machine, with an 8 ms flush: enough to choose
by, not to quote.

## Restate's SDK decides its latency

The first version used the Go SDK. Idle, a charge came after 144 ms, twice the eight flushes that it needs. The
guess was the server's log, and it was wrong: 1, 4 or 24 partitions and either log provider all gave 139 to 144 ms,
and a 1 ms batching window gave 181 ms. The SDK's source shows that it sends a step's command and its result in two
writes. Most likely the first starts a flush and the second waits for the next. The Rust SDK does not pay that.

| SDK, nine `ctx.run` steps | idle p50 | application's CPU for a checkout, at 2,000/s |
|---|--:|--:|
| Go 1.2.0 | 144 ms | 2.3 ms |
| Rust 0.13.0 | 84 ms | 0.4 ms |

So Restate gets the Rust SDK, at the price of having the nine steps written twice.

## Settings that did not help

- Fewer partitions saved some of the server's CPU at 2,000/s (1.9 ms with 4, 2.7 ms with 24) but fell further behind
  at 4,000/s (p50 2.4 s against 0.9 s). The default of 24 stays.
- Restate's local log provider had a p99 of 3 to 8 s at 2,000/s, against about 0.5 s for the default.
- PostgreSQL with `commit_delay = 1000`, among other changes, gave a p50 of 197 ms at 1,000/s, against 135 ms.
  Repeats of a single setting later differed by more than that, so it shows only that there was no clear gain.
- The settings that the favourable forms do keep made no difference that stood out from the noise. What separates
  the two forms is the work in a step.

## Settings that did

- A commit holds its connection for up to two flushes, so DBOS's pool caps its rate. With 100 connections, the
  transactions fell behind at 1,000/s. With 500 they kept up, unless the machine was very busy. The favourable form
  has 1,000, to leave room on a large host. That cost about 1 ms more CPU for a checkout, so the recommended form
  may come out cheaper.
- Restate's virtual objects took 839 ms at 5/s, where checkouts overlap, and 518 ms at 1/s. So each system has its
  own idle rate.

## The delay

Restate is a static binary, which rules out `LD_PRELOAD`. `slowsync` holds the call with seccomp instead. Set to
8 ms, a sync took 8.13 ms from one thread, and 8.11 to 8.21 ms from 64 at once. Set to 0, both peers' idle p50 fell
to 11 ms, so the delay is what they wait for.

## Three runs on the final code

    comparison/run --seconds 3 --halvings 2

At `6eed95d`, on a 32-core AMD EPYC virtual machine that ran nothing else. Each run took about 207 s, in which the physical
host stole 130, 125 and 149 s from all cores together. No answer was wrong. Latencies are milliseconds to the gateway.

| row | best p50 | best p99 | highest rate | p99 there | checkouts a second for each core |
|---|---|---|---|---|---|
| `restate-recommended` | 508.0, 507.3, 522.9 | 519.1, 524.4, 528.3 | 1,250, 1,250, 1,500 | 2,863, 2,712, 2,891 | 78, 82, 77 |
| `restate-favourable` | 85.9, 84.6, 83.0 | 87.8, 86.7, 86.3 | 4,000, 6,000, 5,000 | 625, 950, 706 | 306, 312, 310 |
| `dbos-recommended` | 78.0, 80.0, 81.5 | 84.5, 81.6, 86.5 | 1,500 each time | 912, 770, 780 | 63, 64, 64 |
| `dbos-favourable` | 77.2, 76.8, 77.4 | 80.2, 79.7, 82.8 | 1,500 each time | 874, 634, 892 | 67, 70, 67 |
| `tidewater` | 10.1, 10.1, 10.0 | 11.3, 10.9, 10.9 | 16,000 each time | 49.5, 48.0, 24.8 | 1,131, 1,186, 1,175 |
| `tidewater-own-load` | 10.5, 10.7, 11.2 | 15.5, 15.3, 16.4 | 48,000, 56,000, 40,000 | 46.9, 34.9, 29.6 | 2,711, 3,051, 2,550 |

By the medians, Tidewater's p50 is 7.6 times lower than the best peer's, where the aim was 8. It does 3.8 times the checkouts
for each core with the shared generator and 8.7 times with its own, where the aim was 10.

**The like-for-like row got worse.** An earlier single run reached 24,000 a second and 1,855 for each core, and we expected
more after the generator's fix (`http-clients.md`). The trials above 16,000, in the order in which they ran:

| rate | p99 | missed |
|--:|---|---|
| 32,000 | 419, 408, 430 | 64,748, 65,147, 67,019 |
| 24,000 | 74, 58, 63 | 0, 0, 0 |
| 20,000 | 250, 179, 272 | 0, 0, 15,442 |

We have not found the cause. The same build took 32,000 a second from `skylark load` with a p99 of 16 to 22 ms, which points at
the generator or at its many HTTP/1.1 connections. And 20,000 did worse than 24,000 each time, so a trial may suffer from
the overload before it. The figure for each core falls with the rate, since busy leaders spin: it was 0.54 to 0.56 ms a checkout
at 24,000, against 0.84 to 0.88 at 16,000.

## The Python SDKs, and our workers

Three runs at `d738319d`, with DBOS 3.9.0 and Restate's SDK 1.5.5, on a 32-core host that had 25, 5 and 4 s stolen. Each cell is the p99 to the gateway in those runs, in ms, and a dash is a rate that was not tried. No answer was wrong.

| a second | `restate-python` | `dbos-python` | `tidewater-mixed-workers` | `tidewater-rust-workers` |
|--:|--:|--:|--:|--:|
| 5 | 158, 153, 152 | 101, 93, 101 | 18, 20, 18 | 15, 15, 14 |
| 125 | | 599, 705, 441 | | |
| 187 | | 847, 897, 691 | | |
| 250 | | 1,129, 1,071, 1,112 | | |
| 500 | 469, 469, 451 | 1,673, 1,369, 1,618 | 24, 22, 21 | 16, 15, 15 |
| 2,000 | 520, 515, 450 | | 24, 24, 22 | 18, 17, 15 |
| 3,000 | 669, 568, – | | –, 18, – | 17, –, – |
| 4,000 | 1,303, 1,126, 936 | | 23, 76, 45 | 156, 16, 16 |
| 6,000 | –, –, 1,894 | | 63, –, 33 | –, –, 19 |
| 8,000 | –, –, 2,862 | | 450, –, 443 | –, 18, 176 |
| 12,000 | | | | –, 26, – |
| 16,000 | | | | –, 121, – |

Two of the Rust workers' searches ended at a stall of over 150 ms, with a median under 15. I did not find whether the host or Tidewater caused those.

- Both peers got only their favourable form, with no state, since that is their quickest. Each process numbers seats from a range of its own.
- DBOS's processes at first shared the default executor id, so each that started recovered the others' live workflows. Each now has its own.
- DBOS's rate is below what its CPU allows. My guess is that kept-alive connections fall unevenly on its processes. I did not try a balancer, or its synchronous steps.
- At 500 a second our rows take as much CPU as Restate's, 9 to 13 ms a checkout. They fall below it only as batches form.
