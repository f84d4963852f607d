# Saying what a timeline lacks

## The problem

A timeline is gathered from each leader's memory. After a node was killed, a confirmed checkout showed no seat hold, pricing, hotel or car, and no warning:
their new leaders answered at once, with nothing.

## Options

| | cost | what it says |
|---|---|---|
| Log the times | bytes in every timed record, on three replicas | everything |
| Each leader says since when it remembers | one number in an answer | that any shard with a newer leader *may* lack something, used by the run or not, and only if the clocks agree |
| **The home notes which steps it sent, and how far each chain got** | memory at the home, for the 20 runs a second that are timed | exactly which steps are missing, and on which shards |

Only the last was built. A durable history of runs would replace it.

The home is asked before the other shards. The other way round, a step that ran between the two questions would seem to be missing.

Of a chain that is not back the home knows nothing more. A step of it counts as missing only if a later one is remembered, and is otherwise listed as awaited.

`stages` and traces had the same fault. The first now leaves such runs out, and the second names the steps.
