# Outcomes whose reads are not known

**Decision.** An outcome or a report that cannot name what it read waits for every unsaved write to its key's slot.

## The problem

Speculation is safe because each action carries the tags of what it read. A test on real processes found outcomes that carried none, since the code that made them never got to say what it had read.
These are all the paths that make an outcome or a report without a full validation:

| path | rests on | how |
|---|---|---|
| a worker's step passes a limit, sends too large a reply, or notes a use that is refused | unknown rows | waits for its slot, and is sent again after a discard there or from a line |
| no worker fits a step, or its code is barred | unknown rows, and its input | the same |
| a handler answers `again` | unknown rows, and its input | the report waits for both |
| linked code refuses a row or an input | its footprint, and its input | the report waits for both |
| linked code crashes its node | unknown rows | final only if it had read nothing unsaved |
| a try in place is refused | its action | goes home only once durable |
| a search leaves a run out | that run's tag | waits, for each state that the run may have had |
| a deadline, a recall, or an input that cannot be sent | its chain's tag alone | is logged with that, as before |
| `status`, metrics and the log | a leader's memory | answered at once, since they must work while a shard is down |

## Options

| option | |
|---|---|
| Keep the reads that fit the budget | Wrong. A worker orders its uses only within a row, so the read that mattered may never have been sent. Too large a reply has no uses at all. |
| Keep the tags of all hints and answered reads | Exact, but a counter's hint rests on all its undecided writers. Every step on a hot key would pay for that, for the sake of a rare failure. |
| **Wait for the slot** | Chosen. Steps that end normally pay nothing. A rare outcome may wait for a neighbouring key. |
| For a crash, hash each read into the verdict, and stop the next try at the same hash | It must unwind through the code, which itself aborts after a double panic. A row that keeps changing would crash a node for ever. |
| For a crash, always try twice | It doubles the restarts for code that reads nothing. One flag, set at the first unsaved read, spares those. |

## What is left

A linked *workflow* that crashes its node over an unsaved result stays paused until it is resumed. That fails nothing.
