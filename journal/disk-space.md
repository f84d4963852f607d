# Disks that fill

Three equal disks filled within 5 s of each other, with no warning. Every shard stopped, and so did `backup`.

## Where the mark is

A fixed share, such as 90%, was the first idea. It fails both ways: it refuses work on a laptop with 90 GB free, and it leaves too little on a small volume. Expired rows give their space back only when their shard is rewritten,
which needs room for a second copy. With less, the node would refuse for good. So the reserve is the largest shard and a margin.

Shards fill their tiers at about the same time, so merges could together double the data and fill a disk that was 55% full. A merge now claims room for its inputs' size before it starts, and waits for a later checkpoint if there is none.

## Who refuses

| option | verdict |
|---|---|
| Each ingress, by its own disk | Clients move to the next, and the same disks fill. Retries of old ids would be refused too. |
| Every home, once any node is short | One machine's small disk would stop a cluster that survives its loss. |
| **Every home, once most of some shard's replicas are short** | That shard would be the next to stop, and any workflow may need it. |

Pings reach only the nodes that share a shard, so the news travels in the frame for counters, which any node may send to any other. No message was added.

## Expiry under a steady load

The greeter ran for 112 minutes at 100 starts a second, with random ids and a retention of one hour, on `cf01327a`, which had no histories. Every start succeeded. The host was crowded, so the client fell behind from minute 30 and caught up by 55.

| minute | 20 | 60 | 80 | 105 | 110 |
|---|--:|--:|--:|--:|--:|
| one node's store, MiB | 5.7 | 16.8 | 23.9 | 34.0 | 21.3 |

Its WAL stayed at 20 MiB. So space comes back, but only after the store has grown to twice what a retention holds. That is one cycle, which does not yet show that the peaks are level.
