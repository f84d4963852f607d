# A machine that is still behind gets its leaders back after five seconds

**Open.** It may cost speed. Nothing is lost.

## How it showed

A simulation cuts a machine off, and then narrows the links of one of its two fellows, so that it cannot catch up with that one. It was to lead nothing after 7 s.
With [compressed entries](../compressed-entries.md) it led three shards by then, while 14 still waited for it.

## Cause

The coordinator takes a node to be ready once it has caught up, or once it has been back for five seconds, since a replica whose shard has no leader never catches up. The second rule does not ask whether the node is behind a leader that it has.

So the test had passed only because the narrow links delayed the handback:

| ms for a kilobyte on the narrow links | entries | seconds until the machine first leads |
|--:|---|--:|
| 5 | plain | 7.25 |
| 5 | compressed | 6.75 |
| 6 | compressed | 9.25 |
| 7 | compressed | 10.5 |

## Tests

The test now waits 12 s, and is expected to fail. Another holds the five seconds that the rule does give. Both check that the machine is still behind.

## A fix

Let the five seconds count only for replicas that have no leader. It was not tried.
