# Track keys, or whole instances

**Problem.** Speculative work must know what it depends on. libDSE and DPR give each service instance one version number:
an action depends on all that its instance did before, and a coordinator works out which versions are safe. That is
simple, and cheap for each message. But every checkout passes through the same few services, so within milliseconds every
instance depends on every other, and one crash rolls back everyone.

## Why tags by key

An action's tag holds only the points of its message and of the versions that it read. Checkouts write under their own
ids and share inventory through escrow, so a tag stays at about eight points however large the cluster is. Tags are
transitive, so a waiter needs only each owner's word, and nobody has to assemble a graph.

Before building we modelled a crash of the hot shard with 51 checkouts unsaved, at 30,000/s on 400 shards. These are
**modelled** checkouts discarded, by how late the loss is announced:

| tracked by | 10 ms | 200 ms |
|---|---|---|
| whole instance | 576 | 6,262 |
| key | 281 | 3,674 |
| key, with no new reads of unsettled work over 25 ms old | 281 | 383 |
| key, with inventory in escrow | 51 | 51 |

## What was built

Commit `55ce01e06e5fc92bb42d0c8c663e4a72b721107a` (`leader/instance.rs`, `coordinator/cut.rs`):

- **`libdse`.** A version is one log entry, and every action and message depends on all that its shard has taken in. A
  shard reports a version and its dependencies the moment it commits. The coordinator keeps the cut in memory and
  broadcasts it: at most every 0.25 ms to nodes with a barrier, every 5 ms to the rest. There are no direct notices.
- **`relayed`.** Tags by key, with the same reports and broadcasts. It isolates the coordinator's cost.

It departs from the papers in both directions. In its favour, a request's start survives a rollback, the cut is never
logged, and shards roll back alone without a round of recovery. Against it, messages and records carry the instance's
whole vector of dependencies, not one version number, so its extra bytes are ours and not the design's.

    scripts/trade-offs libdse 30000 60       # and chosen, relayed, chosen+crash, libdse+crash; and 6000 8

`call-or-chain.md` has the machine and the columns. `relayed` ran once, for 20 s.

## Without a crash

| design | rate | p50 | p90 | p99 | p99.9 | CPU ms | bytes | coordinator: cores, messages/s | steal |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| keys | 30,000 | 10.6 | 12.0 | 15.8 | 23.4 | 0.65 | 4,916 | 0.011, 219 | 19 |
| keys | 30,000 | 10.7 | 12.4 | 15.8 | 21.0 | 0.65 | 4,916 | 0.011, 219 | 22 |
| keys | 30,000 | 13.1 | 28.7 | 46.2 | 63.1 | 0.55 | 4,884 | 0.011, 218 | 225 |
| libdse | 30,000 | 10.7 | 11.9 | 15.3 | 20.8 | 0.68 | 6,855 | 0.97, 48,759 | 2 |
| libdse | 30,000 | 10.8 | 12.2 | 16.0 | 20.7 | 0.68 | 6,852 | 0.96, 48,282 | 6 |
| libdse | 30,000 | 10.7 | 11.9 | 15.7 | 21.5 | 0.69 | 6,854 | 0.97, 48,721 | 1 |
| relayed | 30,000 | 10.6 | 11.8 | 15.5 | 20.2 | 0.67 | 4,906 | 0.97, 51,436 | 0 |
| keys | 6,000 | 10.2 | 10.7 | 13.2 | 17.2 | 2.44 | 4,987 | 0.009, 220 | 0 |
| keys | 6,000 | 10.2 | 10.8 | 13.0 | 15.4 | 2.44 | 4,983 | 0.011, 220 | 1 |
| keys | 6,000 | 10.2 | 10.8 | 13.3 | 16.3 | 2.43 | 4,984 | 0.011, 220 | 1 |
| libdse | 6,000 | 10.5 | 11.0 | 13.9 | 17.1 | 2.61 | 6,979 | 0.98, 46,410 | 1 |
| libdse | 6,000 | 10.6 | 11.3 | 14.0 | 16.7 | 2.57 | 6,955 | 0.97, 45,974 | 3 |
| libdse | 6,000 | 10.5 | 11.1 | 13.9 | 22.9 | 2.61 | 6,970 | 0.97, 46,534 | 1 |

## With a crash

| design | rate | actions lost | discarded | checkouts rewound | of them untouched | untouched p99: before, after | shard down, ms | steal |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| keys | 30,000 | 83 | 479 | 81 | 0 | 15.7, 24.5 | 73 | 6 |
| keys | 30,000 | 94 | 552 | 92 | 0 | 15.6, 22.7 | 78 | 13 |
| keys | 30,000 | 95 | 565 | 95 | 0 | 23.0, 30.7 | 75 | 263 |
| libdse | 30,000 | 97 | 12,735 | 2,321 | 1,502 | 16.7, 127 | 92 | 2 |
| libdse | 30,000 | 67 | 12,786 | 2,336 | 1,551 | 18.0, 119 | 100 | 15 |
| libdse | 30,000 | 72 | 13,218 | 2,463 | 1,631 | 16.2, 103 | 107 | 0 |
| keys | 6,000 | 18 | 108 | 18 | 0 | 13.1, 13.5 | 64 | 2 |
| libdse | 6,000 | 20 | 2,225 | 421 | 268 | 16.6, 65.9 | 76 | 24 |

No run refused anything.

## Choice

Tags by key, with direct notices.

- **Rollback decides it.** By key, a crash rewinds one checkout for each lost action, and no stranger. By instance it
  rewound 26 times as many, and two in three of those had never touched the shard. Strangers' p99 rose 6 to 8 times,
  against 1.3 to 1.6.
- **The coordinator** handles about 48,000 messages a second for 16 shards, against 220. That keeps it from ever sleeping,
  so it takes a whole core, part of it in spinning. The load follows shards and flushes, not checkouts: it is the same at
  a fifth of the rate. So we expect that one coordinator could not keep this pace for 400 shards. We did not measure
  that. It also stops every charge while it is down.
- **A wrong guess:** we expected that the barrier had no time for a round through a coordinator. On one host it costs
  0.3 ms at the median and 0.8 ms at p99 at 6,000/s. At 30,000/s we cannot tell the two apart, though the runs by key had
  more time stolen.
