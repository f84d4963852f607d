# Trying to stop a node

Someone who wrote none of the fixes tried as a stranger, as a client and as a careless application, on real processes and in the simulator.

## What worked

- [Code that hangs with the log's lock](bug-hang-with-the-log-locked.md) was never blamed.
- The innocent were blamed: [a route that waits for the log](bug-route-blamed-for-log.md), [a fault that the application handles](bug-handled-fault.md), and
  [a client whose request looks like a stranger's](bug-stranger-gets-clients-refused.md).
- [A race of two children](bug-race-in-a-shortage.md) can wait for ever in a shortage of memory.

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

Only read, and not staged: sealing, flushing, withdrawing calls and making a checkpoint are outside [the guard](bug-forged-entries.md) round a leader. They run none of the
application's code, and no way was found to make them panic. If one did, the node would end before its turn's outputs had left, as in any crash.
