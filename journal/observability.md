# Watching a cluster without slowing it

The budget was 1% of a checkout's CPU, which is about 6 µs. Except in the next section, figures are from one 32-core
host that other work kept at a load of 60 or more, so the times are pessimistic.

## With and without

    skylark bench overhead --seconds 30 --rounds 4

At commit `3952955`, at 30,000 checkouts a second, on a 32-core AMD EPYC virtual machine that ran nothing else.
`tools/drivers/README.md` describes the four clusters. Each may add 5% to the CPU and to the p99. Beside each p99 are the seconds
that the host stole from all cores together during that run.

| cluster | CPU ms a checkout, each run | median above bare | p99 to the gateway (steal), each run | median above bare |
|---|---|--:|---|--:|
| bare | 0.601, 0.611, 0.605, 0.603 | | 19.1 (30), 15.3 (5), 14.3 (1), 16.7 (12) | |
| timelines | 0.604, 0.611, 0.606, 0.605 | 0.2% | 17.2 (24), 14.7 (1), 16.2 (8), 14.8 (3) | -3.2% |
| watched | 0.613, 0.605, 0.608, 0.605 | 0.4% | 16.8 (8), 14.6 (1), 15.2 (2), 16.8 (16) | -0.1% |
| TLS | 0.626, 0.628, 0.629, 0.614 | 3.8% | 15.9 (2), 16.0 (3), 16.5 (4), 21.1 (26) | 1.4% |

Every median is within the limit. But the p99 follows stolen time more than anything else, and the bare runs had the
most. Among runs with 5 s or less, watching added under 1% and TLS about 9%, so TLS may well be over the limit on p99. And
busy leaders spin while they wait, so some added work replaces spinning and does not show in the CPU.

On the final code, `6eed95d`, with `--seconds 20 --rounds 3` on the same kind of machine:

| cluster | CPU ms a checkout, each run | median above bare | p99 to the gateway (steal), each run | median above bare |
|---|---|--:|---|--:|
| bare | 0.605, 0.599, 0.599 | | 18.6 (4), 16.8 (2), 19.0 (2) | |
| timelines | 0.597, 0.599, 0.599 | -0.1% | 16.9 (7), 16.5 (6), 17.3 (2) | -9.5% |
| watched | 0.598, 0.600, 0.601 | 0.2% | 15.2 (1), 16.5 (5), 16.0 (2) | -13.9% |
| TLS | 0.616, 0.617, 0.616 | 2.8% | 16.2 (2), 15.8 (4), 16.6 (2) | -12.9% |

The CPU agrees with the first set. Bare had the worst p99, which stolen time does not explain and we cannot, so these runs
cannot resolve 5% of p99 either way. All twelve are also over the main target of 15 ms, though little time was stolen.

## What a request pays

Two readings of the clock, one header lookup, a task-local and a histogram increment: 116 to 134 ns in a loop. Each
flush also stamps the timed actions that it covers. In a profile of all nodes at 10,000 checkouts a second (37,000
samples, 0.605 ms a checkout), the symbols of the histogram, the trace context and the timelines had 0.22% together.
That includes whatever was inlined into the task-local's `poll`, and leaves out the clock. No collector was configured
and no console was open. Runs before and after were not compared: on that host the noise was far above the effect.

## Traces come from timelines

A trace id in every message and record would cost each of nine hops some bytes and a branch, and every node would need
an exporter, and so a thread. But shards already time the runs whose serial number is a multiple of 16. So the ingress
sends the home a small request just ahead of the start, the home picks such a serial, and the ingress gathers the
timeline afterwards. No message between services changed. The price is that spans come late, are lost with a leader, and
do not follow children or outside calls. At first the spans were written as JSON by hand, which took less code than
configuring OpenTelemetry's SDK. They now [go through the SDK](http-clients.md#traces).

## One ingress answers for all

Most nodes have no HTTP and no async thread. The round of questions that gathers counters already reached them, so
`/metrics` is that round, written out. On 483 nodes under 3,000 checkouts a second, asked once each:

| route | bytes | took |
|---|---|---|
| `/metrics` | 987,000 | 183 ms |
| `/v1/counters` | 214,000 | 38 ms |
| `/v1/cluster` | 68,000 | 61 ms |
| `/v1/stages`, 400 runs | 1,400 | 148 ms |

The last asks each shard once about all the runs; a timeline at a time would be 160,000 requests. Prometheus scraped a
37-node cluster and gave a median of 27.0 ms from the histogram, where the load generator measured 28.3 ms.

## Stages

Adding up each step's time to turn durable would count nine overlapping flushes. Instead each leg has milestones (last
step run, last on its leader's disk, last durable, barrier passed), and a stage is the gap between two. At 5,000 a
second the way to the charge was 3.67 ms of hops, 9.01 of flush, 0.97 of replication and 0.26 of barrier.

## The recovery graph

Each discarded action already knew the shard whose result it acted on, so an edge is one more field in the key of a
tally that only a rollback touches. The first drawing ordered services by their distance from the lost shard. With one
compensation among the discarded work, that put `checkout` fourth and `loyalty` before `fraud`, and the lines crossed
back. It now keeps the application's order. At 400 shards, unsaved windows of one or two entries were hairlines on a
linear scale, so the bars go by the square root.

## Checked with others' parsers

A cluster of four machines with TLS, as it grew. Prometheus scraped it over HTTPS and saw all 45 nodes, and the strict
OpenMetrics parser of Prometheus's Python client took the page. The exported spans passed the OpenTelemetry collector's
own JSON decoder (`pdata` 1.30), with the caller's trace and span ids, and the `opentelemetry-proto` messages with
unknown fields forbidden.

## The budget

`skylark bench overhead` takes turns between a bare cluster and a watched one. In two 5 s runs at 30,000 a second on a
quiet host, timelines added 0.7% and 0.0% to the CPU, and everything together 0.9% and 0.5%. Runs so short say little of
the p99, which was 12.9 and 10.9 ms bare, and 12.7 and 13.4 ms watched. Spans were then written on the thread that
serves requests, and now have another.

After that change, and with less spinning, one round gave 0.497, 0.513, 0.529 and 0.563 ms a checkout for bare,
timelines, watched and TLS, in the order in which they ran, with a p99 of 10.35, 10.65, 10.84 and 11.73 ms. That would be
over the budget, but bare alone gave 0.528 and 0.521 ms minutes later, in turns with TLS at 0.532 and 0.533 and timelines
at 0.533. So one round drifts by more than the budget, and the row makes several. In those turns TLS had a p99 of 11.49
and 10.82 ms against 10.78 and 10.61, and twice the p99.9.
