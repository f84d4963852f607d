# Trying to stop a node

Someone who wrote none of the fixes tried as a stranger, as a client and as a careless application, on real processes and in the simulator.

## What worked

- [Code that hangs with the log's lock](bugs/hang-with-the-log-locked.md) was never blamed.
- The innocent were blamed: [a route that waits for the log](bugs/route-blamed-for-log.md), [a fault that the application handles](bugs/handled-fault.md), and
  [a client whose request looks like a stranger's](bugs/stranger-gets-clients-refused.md).
- [A race of two children](bugs/race-in-a-shortage.md) can wait for ever in a shortage of memory.

## What did not

| as | the attempt | what happened |
|---|---|---|
| a stranger | 20,000 connections a second at the links' port, with and without a TLS hello; a maze of certificates | every checkout was confirmed |
| | HTTP/2 floods of resets, requests and continuations; a window of zero; repeated headers; 1,500 idle connections | likewise, with 161 MiB at most in the node |
| | a link with no certificate, another cluster's or another node's, with a token for the secret, or with the node's own proof | refused. With the right certificate and secret, the same script got its link |
| a client | 16,000 checkouts at a frozen gateway, on nodes of 400 MiB | most got a 503. No node restarted or ran short, and afterwards each had its answer |
| | retries with a list reordered, in inputs nested to make comparing slow | about a second for a megabyte, and a body has 64 KiB at most |
| an application | endless slow steps and unfinished requests while all nodes are told to stop | all ended within seconds: those that lead nothing go first |
| | a forked child that aborts; an abort sent to the whole process; a restart whose program is gone | nobody was blamed, and nothing hung. Each is now a test |
| | 60 random plans of large results, effects, children, joins and timeouts, short of memory, with crashes and cancellations | all ended, but for races of children |
| | every action with several of a pool's items kept whole, through the simulator's features and Skylark's simulation | no item was given twice |
| a peer with the secret | 20,000 changed entries, each with a handover | none reached beyond its shard |

Only read, and not staged: sealing, flushing, withdrawing calls and making a checkpoint are outside [the guard](bugs/forged-entries.md) round a leader. They run none of the
application's code, and no way was found to make them panic. If one did, the node would end before its turn's outputs had left, as in any crash.

## A second attack

It came after wills, signed parcels and the leader's timing of its own disk, and again from someone who wrote none of them. All of it ran on real processes, on a crowded machine.

**No node was stopped by a stranger or a client. One careless application did stop the cluster:** [a step that ended its own thread](bugs/step-ends-its-thread.md), which is mended.
[A step that ends its process by a bare system call](bugs/poisonous-run.md#what-is-left) still does. The innocent were blamed in two ways, both mended:
[a step for lost links](bugs/will-of-the-living.md), and [an outside call for any thread's crash](bugs/call-blamed-for-any-crash.md).

| as | the attempt | what happened |
|---|---|---|
| a stranger, a client | 30,000 connections that were reset or half closed: garbled greetings, changed bytes, twenty requests in a row, endless chunks, starts, signals, cancellations and kills | no restart or panic, and 30 MiB at most. Leaders handed over a few times for want of a core |
| a client | every pair of 18 odd bodies as request and retry: exponents at the ends of 64 bits, 60,000 digits, 5,000 floats reversed, repeated keys | each was answered within 0.2 s |
| an application | `_exit` and `exit` in forked children, programs that cannot be started, `_exit` in a signal's handler, `exit` on an idle thread, sixteen threads that crash or exit at once, an abort on the watchdog's own thread | nobody was blamed, nothing hung, and a process that should end did, with its own status |
| | `pthread_exit` in a step | it failed by name |
| | a step that takes much memory and then sleeps for 7 s, beside sixteen clients with large inputs | it succeeded |
| | linking statically with glibc; a release build, with Skylark's allocator | both link. The first catches `_exit`, and the second exports it |
| a fault test | 28 kills, pauses, stops, aborts and faults from outside, under 1,500 checkouts a second with a slow gateway, on nodes of 600 MiB | no will was made, and every answer was right |
| slow code | steps of 0.2 to 3 s for most of 25 s, with none, one, two or all disks slow, on one thread and two | every step ended. A leader gave way once if its disk alone was slow, and otherwise never |
| a cut link, with TLS | a restart with RSA keys under an intermediate authority; a renewed certificate; clocks in 1970 and 2090; a machine at a new address; an emptied disk | every shard had a leader within 2 s of each restart, and the emptied node rejoined as it does without TLS |

Only read, and not staged: a relay that repeats a signed parcel or floods a node with bad ones, which takes a member's keys; a certificate that expires while its node runs; musl.

Also by reading: slow code on another thread of the same node goes in a will beside the guilty, since nothing tells them apart. If that happens to it twice, it fails too.

## A third attack

Again from someone who wrote none of the fixes, on real processes. **A client stopped nodes in two ways, and had one taken for dead in a third.** All are mended:
[many requests for one large result](bugs/crowd-asks-for-a-large-result.md), [long requests on which it hung up](bugs/abandoned-requests-pile-up.md), and
[a crowd that waited for one run](bugs/crowd-waits-for-one-run.md). No stranger did, and nobody got past the credentials.
**A careless application stopped an ingress,** by [a task that its route had spawned](bugs/routes-task-keeps-ingress.md). That is open.

| as | the attempt | what happened |
|---|---|---|
| a stranger | the floods of the first attack, again | every checkout was confirmed, with 156 MiB at most in the node |
| | today's handshake with no certificate, another cluster's, a token for the secret, the node's own proof, a proof that leaves the session out, or another node's number | refused. With the right certificate and secret, the same script was obeyed |
| a peer with the secret | 200 parcels in another node's name: unsigned, with an empty seal, signed with its own key, and with that key and the other's certificate | none was believed. Signed with the other's key, all were |
| a client | 96,000 queries for a row of 900 KB | 664 MiB at most, of 2 GiB |
| | retries of a body of 63 KB that its type writes as 850 KB | its ingress was slow, and held 243 MiB |

The tests of `seals.rs` were tried against eight breaks, and each failed one: a parcel that is believed unsigned or unchecked; no check of the certificate or of the signature;
a signature without the cluster, the receiver or the content; and a certificate that is never renewed.

Not tried: queries with large answers while the disks are slow.

## An attack on those fixes

From someone who wrote none of them, looking for what an honest client would meet, on real processes. **One regression was found, and is mended:**
[a short pipeline was asked after](bugs/probe-behind-a-short-pipeline.md).

| the attempt | what happened |
|---|---|
| a change of stock of 64 KiB: kept alive, closed, chunked, with `Expect`, in HTTP/1.0, and each with TLS | answered with no unasked interim response. With an empty line behind it there is one, and HTTP/1.0 is hung up on, as [the probe's cost](bugs/hung-up-order-acts.md#cost) says |
| listings of 3,840 records, pipelined between changes of stock, for a slow reader | every response was whole |
| long requests whose clients hang up, on nodes of 512 MiB, and then a killed or frozen leader, a frozen ingress, or syncs of 700 ms | a long request was taken again within 4 s |
| 300 clients that wait for one run, also while its leader is killed | all were answered. For a result of 900 KB, 72 got a 503 |
| twelve backups while a crowd polls a result of 900 KB, on nodes of 1 GiB | all were saved |
| a poll of another result, of 20 KB, beside that crowd | four in five got a 503, and large results could be had again once the crowd had left |

Not tried: a split under such a flood; the probe over a link with a real delay.
