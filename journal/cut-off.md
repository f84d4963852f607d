# A machine that is cut off from all but its clients

**Problem.** At 30,000 a second, some checkouts from the first second of a cut took 32 s to end, though the other two
machines were serving. The independent check holds the cut until they do.

**Wrong guesses.** We suspected the backoff of resends, of `resolve`, or of TCP. By their constants none can do it: a chain is
sent again within 2.8 s, `resolve` within 1.3 s, and a link that gets no acknowledgement for 2 s is dialled anew.

**Cause.** We printed each request of the slowest checkouts. All their time went on 503s. The cut-off ingress held each request
for 5 s, and 1,000 connections of HTTP/1.1 then carry 200 a second. The rest queued in the client, so one try took up to 18 s,
and a client that polls may pick that ingress again.

**Chosen.** A node that has heard from no other machine for half of a request's time gives up after two resend intervals,
0.55 s. It still sends each request, so it serves again as soon as it can.

| one host, 30,000 a second, one machine of three cut off | slowest checkout | slowest 503 |
|---|--:|--:|
| before | 31.4 s | 18 to 19 s |
| after | 5.7 s | 2 to 3 s |

That is one run of each. Refusing early for any shard that seems to lack a quorum would also cover two machines cut off
together, which still hold requests for 5 s. But it would refuse requests that now ride out a shard's restart, so we did not.
