# Escrow, or plain rows

**Problem.** Checkouts share flights, hotels and cars. If the count of what is held is an ordinary row, each checkout
reads the last one's unsaved write and inherits its tag, so a crash spreads to strangers. Escrow counters and pools grant
a take that fits in the worst case with no such dependency, but they are two more types to learn and to get right.

Commit `55ce01e06e5fc92bb42d0c8c663e4a72b721107a` has the other side: one row for each hotel and car depot, and one row
of seat ranges for each flight, read and then written. Loyalty points stay a counter.

    scripts/trade-offs rows 30000 60         # and chosen; each also +hot, +crash, +hot+crash; and 6000 8

`+hot` puts the hot shard's whole share on one flight, and books one hotel in every checkout. Those cases ran once each,
for 20 s, or 15 s with a crash. `call-or-chain.md` has the machine and the columns. No run refused anything.

## Without a crash

| design | rate | p50 | p90 | p99 | p99.9 | CPU ms | messages | steal |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| escrow | 30,000 | 10.6 | 12.0 | 15.8 | 23.4 | 0.65 | 15.5 | 19 |
| escrow | 30,000 | 10.7 | 12.4 | 15.8 | 21.0 | 0.65 | 15.4 | 22 |
| escrow | 30,000 | 13.1 | 28.7 | 46.2 | 63.1 | 0.55 | 14.1 | 225 |
| rows | 30,000 | 10.4 | 11.4 | 14.6 | 18.9 | 0.68 | 21.3 | 0 |
| rows | 30,000 | 10.4 | 11.4 | 14.7 | 20.1 | 0.68 | 21.4 | 1 |
| rows | 30,000 | 10.7 | 12.4 | 15.6 | 19.9 | 0.68 | 21.0 | 13 |
| escrow, hot | 30,000 | 11.9 | 15.0 | 19.2 | 24.2 | 0.61 | 14.8 | 38 |
| rows, hot | 30,000 | 10.5 | 11.7 | 16.9 | 28.8 | 0.68 | 21.4 | 0 |
| escrow | 6,000 | 10.2 | 10.7 | 13.2 | 17.2 | 2.44 | 31.5 | 0 |
| escrow | 6,000 | 10.2 | 10.8 | 13.0 | 15.4 | 2.44 | 31.3 | 1 |
| escrow | 6,000 | 10.2 | 10.8 | 13.3 | 16.3 | 2.43 | 31.4 | 1 |
| rows | 6,000 | 10.2 | 10.7 | 13.2 | 16.5 | 2.70 | 44.1 | 1 |
| rows | 6,000 | 10.2 | 10.7 | 12.8 | 15.2 | 2.69 | 44.1 | 1 |
| rows | 6,000 | 10.2 | 10.7 | 13.1 | 16.5 | 2.69 | 44.0 | 1 |

Rows had the better latency at 30,000/s, and the less stolen time. Where that is alike, so are they.

## With a crash

| design | rate | actions lost | discarded | checkouts rewound | of them untouched | untouched p99: before, after | steal |
|---|--:|--:|--:|--:|--:|--:|--:|
| escrow | 30,000 | 83 | 479 | 81 | 0 | 15.7, 24.5 | 6 |
| escrow | 30,000 | 94 | 552 | 92 | 0 | 15.6, 22.7 | 13 |
| escrow | 30,000 | 95 | 565 | 95 | 0 | 23.0, 30.7 | 263 |
| rows | 30,000 | 74 | 1,352 | 437 | 364 | 16.1, 66.2 | 5 |
| rows | 30,000 | 87 | 1,428 | 453 | 368 | 15.0, 79.5 | 2 |
| rows | 30,000 | 95 | 1,485 | 460 | 367 | 17.8, 74.4 | 48 |
| escrow, hot | 30,000 | 65 | 377 | 64 | 0 | 15.1, 23.1 | 0 |
| rows, hot | 30,000 | 86 | 1,890 | 546 | 460 | 14.9, 90.6 | 0 |
| escrow | 6,000 | 18 | 108 | 18 | 0 | 13.1, 13.5 | 2 |
| rows | 6,000 | 8 | 158 | 53 | 45 | 14.0, 39.9 | 7 |

## Choice

Escrow.

- With it no crash rewound an untouched checkout, even when all shared one hotel. With rows a crash rewound five times as
  many checkouts, four in five of them untouched, and strangers' p99 rose 4 to 5 times. The model in
  `tracking-granularity.md` had predicted 332 strangers rewound; we measured 364 to 368.
- Rows cost 38% more messages, and 5 to 10% more CPU. A barrier must ask about the points that it inherits from strangers,
  since nobody announced them.
- **A wrong guess:** in our first runs, rows built a backlog of seconds at 30,000/s, and we thought them fit only for
  moderate load. With the runtime's own backlog fixed they hold the full rate. Even a hot row is not slow, because
  speculation never holds a row across a flush. An application that can bear a wider rollback may use plain rows.

## At the end of the stock: wait, or build

**Problem.** With stock that kept selling out, another generator saw a p99 of 69 ms. A take whose answer hung on undecided
takes or returns waited for all of them and ran again. By then there were new ones, so it waited three times, a flush each.

Commit `ab75e5ef7b7de4be3f6340aeab39cf5ac56d4db2` has that side, and the measurement. The next commit replaces it.

    cargo test --release -p skylark --test simulation latency -- --include-ignored --nocapture

That is one second at 30,000/s in virtual time, where only flushes and hops count. A tenth of the cards are declined, and
a third of the checkouts find something sold out. In a crash, all replicas of one seat-hold shard are down for 300 ms.
*Strangers* never used that shard. Each crash ran with three seeds.

| an answer that hangs on others | seat-hold shards | p99 to the gateway | to the reply | messages | rewound by a crash | of them strangers |
|---|--:|--:|--:|--:|--:|--:|
| waits for them all | 3 | 33.5 | 43.9 | 15.3 | 28 to 98 | 0 to 11 |
| waits if a refusal, builds if a grant | 3 | 17.6 | 30.2 | 15.8 | 5 to 79 | 0 to 3 |
| builds on them all | 3 | 10.0 | 20.7 | 16.5 | 279 to 305 | 210 to 240 |
| **builds on those it needs** | 3 | 10.0 | 20.7 | 16.0 | 215 to 259 | 137 to 178 |
| waits for them all | 40 | 34.5 | 45.4 | 55.0 | 27 to 41 | 0 to 2 |
| waits if a refusal, builds if a grant | 40 | 17.8 | 29.8 | 57.3 | 31 to 49 | 0 to 12 |
| builds on them all | 40 | 18.0 | 27.5 | 67.9 | 209 to 280 | 179 to 243 |
| **builds on those it needs** | 40 | 10.0 | 20.6 | 63.4 | 263 to 392 | 236 to 355 |

With ample stock the p99 is 10.0 too. The two middle designs were patches of a few lines, and were not kept.

On real processes, two runs of each at 15,000/s with `--sell-out`. Other work kept the host busy, so the latencies are poor
evidence. The crash killed the hot shard's three replicas. Every answer was checked, and right.

| | p99, no crash | rewound by the crash | of them strangers |
|---|--:|--:|--:|
| waiting | 32, 41 | 51, 91 | 0, 0 |
| building | 22, 43 | 88, 109 | 19, 23 |

At 30,000/s and `a2562f1`, four runs of 8 s had a p99 of 14.7, 31, 31 and 51 ms, while other work took 6 to 30 cores. Ample
stock had 23 and 123 beside them. None was made on a quiet host.

### Choice

Build, on as little as will do. The answer is the one that is right if every undecided action survives. A grant then
depends on enough returns to make room for it should every take survive. A refusal depends on enough takes to leave no
room should every return survive. Where there is a choice, those known durable go first, and stale ones last.

- It costs no flush, and the count of waits has gone from the executor.
- The price is a wider rollback while stock is at its end: three to ten times as many checkouts, or about 10 ms of traffic.
  Each of those strangers did use lost work. It spreads no further because stale work is still waited for.
- Building on all of them makes tags so large among 400 shards that they are waited for after all.
- **A wrong guess:** that refusals could wait for free, since they never reach the gateway. One that waits is often
  granted when it runs again, a flush late.

The simulator's checker now excuses a discarded grant only by a return, and a discarded refusal only by a take. It does
not check that the set is the smallest: `scenarios/end_of_stock.rs` does, for a few cases.
