# Security

## TLS on links

A node's thread reads once and writes once for each peer in a turn, and system calls are its main cost. So rustls works
on buffers alone (`links/session.rs`), and the socket code is the same with or without it. A plain link pays a test of
an `Option` for each read and write. The proof of the secret stays, inside TLS: it carries the node's id and the
layout's edition, and means that a certificate from a shared authority is not enough to join.

Deriving the authority from the cluster's secret was considered: there would be no files to copy. It was not done,
because every machine could then sign for any other. The key that signs stays with the operator.

rustls now marks its ring provider as deprecated, for having no post-quantum key exchange. It is kept so that the build
stays simple. It is named in two places: `node/src/tls.rs` and Skylark's load generator.

**Cost.** Skylark's default layout on tmpfs, 5,000 checkouts a second for 6 s, the three below in turn, four times, on a
shared 32-core host at a load average of 26 to 54. Nodes' CPU, in ms a checkout:

| | runs | left out |
|---|---|---|
| before TLS and the watchdog existed | 1.805, 1.829 | 1.579, 1.378 |
| after, plain | 1.803, 1.861, 1.825 | 1.102 |
| after, TLS on links and at the ingress | 2.041, 1.933, 1.928, 1.912 | |

The runs left out made 16 to 25 writes a checkout, and the rest 29 to 31: on a busier host nodes batch more, which
hides everything else. Seven earlier runs at a load average of 70 to 180 were useless for that reason, and two of them
(one with TLS, one before it existed) fell seconds behind. So TLS costs about 0.1 ms a checkout, or 6%, and no change
in the plain path shows above noise of about 2%. The median latency was the same. p99.9 was 66 to 96 ms with TLS, and
29 to 71 ms without; the cause was not found, and the host was too noisy to be sure of the difference.

**The tail was the handshakes.** Links open at their first use, and a timeline of a cluster's first checkout showed 6 to
17 ms for each hop. A profile had ring's portable big-number code: rcgen's default curve is P-384, for which ring has no
assembly. Keys are now on P-256, and the same hops took 2.4 to 4 ms, both times on a busy host. Once the links are open,
TLS cost 0.8% and 1.3% of the CPU in two 5 s runs at 30,000 a second on a quiet host, where each write carries far more
than at 5,000. A cold cluster that is given that rate at once still refused 959 checkouts in one run (0 to 2,044 in four
before), where a plain one refused none.

## Who a peer is

Only the end that dialled compared the certificate with an address. With the secret and its own certificate, machine
`m2` was given node 1's link, and with it node 1's votes. Now both ends ask that the certificate be for the address of
the node that the greeting names. A node's name in the certificate was the other option. But growth and dedicated nodes
add nodes to a machine without new certificates, and an operator's own authority would have had to learn our names.

Votes, acknowledgements and pings are counted for the link's node, and carry no sender of their own. One message does: a
follower that passes a message on to its leader names the `sender`, which says where the answer goes and, for a status,
whose health it is. It is [taken only from a member](bugs/named-sender.md) of that shard. Only signatures would close it, and gossip and
orders would be as easy to forge as before.

## Names that become paths

A backup that named a node `../../victim` made `restore` empty that folder. A check in `restore` would have left
`plan.json`, a peer's layout and the cluster file. So `Layout::check` covers names and indexes alike, and runs where a
layout is planned or grown, where a `Shape` is decoded, and where a plan is read. A test forges each byte of a layout in
every way. It also refuses a dedicated service named `node`, whose nodes had the shared nodes' folders. `restore` now
decodes the whole backup once before it writes, at the cost of one more reading.

Looking for neighbours of the gateway's open log found three: a restored `nodes` folder was open to all, so was data
that had been moved behind a link, and any user could lock `up.pid` or `plan.lock`.

## Expiry

rustls ignores the dates of an authority, though other clients do not, so `x509-parser` reads them. `status` begins a TLS
handshake with each other machine to see its certificate. A field in the nodes' reports would have gone missing just
when it mattered, since a node whose certificate has expired gets no link.

## Slow clients

hyper's own header timeout sets a timer for each HTTP/1.1 request, and covers neither HTTP/2, nor the wait for the bytes
that tell the two apart, nor a client that stops reading. Instead each connection has one watchdog, which looks every
minute and hangs up if nothing was written and no request awaits its answer. That costs a request a few atomic
operations, and a long poll is safe however long it takes. The price is a coarse limit of 60 to 120 s.

## Strangers

With no credentials, one chain of certificates froze a node's main thread for 12 s, and 11 MiB of HTTP/2 requests took 4 GiB.
A limit for each attack would have left its neighbours. So there is one rule: until a connection has proved itself, it
stays on a thread of its own port's, in a room with fixed places, bytes and CPU time ([the limits](../docs/reference/connection-limits.md#unauthenticated-connections)).

- **A budget, not a low priority.** A niced thread bounds nothing on an idle host, and would starve honest handshakes on a busy one.
  Time is refunded on proof, so honest clients never use the budget up.
- **The connection moves as it is.** Finding the token before hyper sees the bytes would take a second HPACK decoder. So
  hyper's future is moved to its runtime, and the socket is registered anew. A proved connection pays a few loads and one `Arc` for each stream.
- **A route can vouch for its caller.** Taking any successful answer as proof would need no call, but `/healthz` succeeds for everyone.
- **Rooms by address, for links.** In one queue with a flood, a peer would wait longer than its handshake may take.
- **Chains needed a limit of their own,** since no budget can interrupt one call. It covers the end that dials too.
- **Dials shake hands in the lobby as well,** so a `Link` is open from its first moment. They have rooms apart from accepted connections, so that
  a flood from a peer's address cannot hold them up. Connecting is outside the budget, because failover waits for news of a refusal.

Three machines with TLS on six cores, the stranger and the clients on one each, at a load average of 34 to 80 from builds,
so the times are rough. One run of each. Eight clients pay at an ingress that is not attacked, except in the fifth row.
An idle node has 30 MiB. Afterwards no node died, and the leaders stayed at seven a node.

| attack | before | after |
|---|---|---|
| a crafted chain at two nodes | frozen for 12 and 14 s, no leaders, every checkout refused | refused in 0.05 s; no checkout refused |
| ClientHellos at every port for links | 14 shards without a leader; 7 checkouts in the first 4 s | 543 in 4 s, none refused |
| the same at one node | it lost all its leaders | none refused |
| bare connections at those ports | none refused | none refused |
| ClientHellos at every ingress | 237 of 301 refused in the first 4 s | none refused; the slowest took 1.2 s |
| HTTP/2 resets, requests, continuations | peaks of 338, 664 and 39 MiB | 88, 157 and 38 MiB |
| requests with a closed window | aborted at 4 GiB | 155 MiB |
| repeated headers | 1,672 MiB after 24 s, and rising | 52 MiB; the stranger gave up when it was cut off |
| holding every connection | `/healthz` timed out, with 1,533 files open | it answered, with 790 to 814, also when the stranger kept reconnecting |

With two processes replaying ClientHellos at all three nodes, a killed node had caught up at the first look, a second later, three times of
three. Each lobby took about 23% of a core.

**What went wrong on the way.**

- The first lobby still reached 523 MiB. hyper reads again after each stream that it accepts, so a limit for each read was no limit for a turn.
  And those who were turned out kept their memory until all the others had read.
- It took about 40% of a core, where 20% was meant, because closing sockets fell between turns and was charged to nobody.
- After a flood of ClientHellos the ingress took no new client for many seconds: it was answering those of connections that had long been reset.

**On ten machines,** in one run each, the lobby (`204476c`) cost little at 12,000 a second: a p99 of 51.8 ms against 48.5 before it, and the same CPU. Offered 120,000, both builds
collapsed, as that admission did: 10,400 a second were answered with the lobby, and 16,100 without. Moving dials into the lobby ran there only as part of [later builds](admission.md).

**Not mended.** A flood whose connections stay open keeps new clients of that ingress waiting.

**A slow crowd.** With a grace of 2 s, one slow client that opened 500 or 1,000 TLS connections at once lost none. Of 3,000 it lost 1,976,
against 1,320 to the handshake's time limit before. Sparing those who make progress was rejected: a flood can trickle bytes, and a busy client is silent for
seconds on each connection. Only the outcome tells them apart. So the grace is 10 s, and falls to 2 s while over an eighth of the places have lately been
held for long by strangers who proved nothing. The price is that a flood which holds every place keeps newcomers out for its first 10 s. The 3,000 have not been tried again.

## Fuzzing

libFuzzer, inputs of up to 2 KiB, with overflow checks on. Seeds come from running a tiny cluster, so they follow the
encoding as it changes.

| target | inputs, with no failure | edges covered | peak memory |
|---|---|---|---|
| `wire` | 10,000,000 | 4,859 | 51 MB |
| `log` | 10,000,000 | 3,222 | 50 MB |
| `http` | 10,200,000 | 10,285 | 58 MB |
| `cluster` | 2,000,000 | 10,398 | 53 MB |

The decoders themselves never failed. What they decoded did, before those runs:

- A log record whose entries left a gap failed an assertion at start. Records were trusted for their checksum, while
  messages were checked. Both now pass the same check, which also bounds terms and indexes, and a bad record is an error.
- Members that named one node as both voter and learner made the Raft library panic. They no longer fit.
- A false commit index failed the Raft library's assertion. The library gives term zero to every index beyond its log, so
  an append "after entry 1,000 of term 0" matched. Such a message is now dropped, not clamped, which would hide lost entries.
  Reading its other assertions gave four more checks: terms in order, no acknowledgement beyond the log, no vote before
  the log is flushed, and three or four voters. `fuzzing/src/liar.rs` tells lies near the truth; 40,000 seeds of it passed.
- Forged entries spliced among real ones failed the state machine's own assertions. They now [stop one replica](bugs/forged-entries.md).

## Other checks

schemathesis 4.32 with every check, against `hello` over HTTPS with the client token: nothing found, in 659 cases
and again in 359. Against `transfers`, the document allowed integers too large for their type, which is mended.

cargo-deny 0.22: licences, bans and sources pass. The advisory database could not be fetched, so that check has not
run. The two advisories in `deny.toml` were known beforehand, and there may be others.

The SDKs' npm and Python dependencies have not been checked against advisories (K48). Both tools were run through a
package mirror that serves none: `npm audit` got 405, and `pip-audit` skipped packages as not found on PyPI.

## A second reader's attack

On real processes, with dev builds on a crowded host.

| attack | what happened | now |
|---|---|---|
| `restore` into a folder whose `up.pid` or `nodes` is a link | It emptied the file outside, or changed the mode of the folder outside and then failed. | Refused before anything is made. |
| `restore` with `logs` linked to a shared folder | That folder became 0700. `up` shares the code. | A link is left alone, and each log is created private. |
| `restore --from NEW/restoring --dir NEW` | It deleted the backup, taking it for its own draft. | The draft is `.nodes.draft`. |
| `restore` into a used folder | It refused, after making `up.pid` and `run`, and changing modes. | It looks first. |
| 200 strangers ask for the console's style sheet 400 times each, and read nothing | 500 MiB in the kernel's send queues, which no room counts, though a container's limit does. A room has 1,024 places. | `TCP_NOTSENT_LOWAT`. A fixed send buffer would slow distant clients. |
| 1,000 strangers each leave a second HTTP/1.1 head unfinished | The node grew by 224 MiB. | Unchanged: the places bound it. |
| 300 honest clients at once, with 20 KB of headers each | 237 were closed, since their unfinished heads filled the room. | HTTP/1.1 is told by its first bytes, and never counts. A stranger could already get that far with one short request. |
| An HTTP/2 first flight of over 4 KiB that begins with a health check | All is answered, but the client is asked to reconnect though it has shown a token. | Unchanged. |

These did no harm: 600 new connections at once, with or without a health check first; 1,000 streams in a first flight; and
five restarts of a node while a flood of connections overflowed the queue of every port for links.

## A token for each client

Signed tokens, like the workers', need no store, but revoking them does. Rows on the coordinator would need a cache at each ingress, and a rule for how stale it may be. The layout already reaches every node ahead of any other message,
so the tokens' digests are in it. A token's id is the version that added it. A node that is behind can thus answer 503, where a 401 would make the client give up.
`Token::caller` refuses a limited token, so routes that were written before such tokens existed let none through.
