# Why `stalls-dedicated` misses its limits on a crowded host

It runs 33 nodes. It passed twice on four shared cores, and failed once, beside four other clusters and their clients. No answer was wrong, and the record shows no fault in the product.

| limit | what happened |
|---|---|
| Every shard serves a new checkout within 0.3 s of a leader's death. | The dead leader's successor was in sight within 0.25 s. But the kill comes 3 to 4 s after the gateway's 12 s away, which leave 6,000 checkouts waiting. The starved cluster made about 1,000 charges a second, against 500 that kept coming, so new checkouts were queuing or refused before the kill, and for 4 s after it. |
| A machine that is cut off answers within 1.2 s. | 35 requests took up to 1.49 s, all sent within one third of a second. Those sent then to the two well machines took up to 2.1 s, so everything had stalled. Later ones took the usual 0.6 s. |

Meanwhile the lead of `checkout/0` was handed over three times in 5 s, since whichever node had it answered its pings late. That is [as designed](gray-failure.md): its followers have
nodes of their own with time to spare, and cannot tell a starved host from a starved machine.

The limits are as they were. Waiting for the backlog to go before the kill would make the first one fair on a slow host, but would also spare the product that backlog, so it was not done.
