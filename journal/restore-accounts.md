# Accounting for a restore's listed calls

**Problem.** [The lists](restore-lists.md) kept calls from being repeated, but took what they did not know for fine. Independent tests found a key lent to a new call, an old refusal replayed, and charges that no ending mentioned.

**The rule.** Each listed call is met by a step, is shown to be older than the backup, or is named in its run's ending.

| evidence | shows |
|---|---|
| An idempotency key begins with a run and a position. | Which step sent it, and whether that was a predecessor's. |
| A replay gives each chain's first input. | That an earlier step had the line's identity. |
| A child's answer carries its parent's copy of the lines. | Which of them the child has met. |

That leaves the lines of steps in the middle of a chain, of predecessors, and of children that were not heard. These options were weighed on paper, and only the last was built.

| option | verdict |
|---|---|
| Journal every effect's input | Exact, but every run pays for a rare event, and no existing backup has it. |
| Fail all such runs in doubt | With a whole log, every old subscription would fail. |
| Ask for a time on each line | Exact only for operators who give it. |
| **A success stands and names the call, and a failure is in doubt** | Chosen. A wrong name costs a look. |

Wrong guesses on the way:

- **That a key could be tied to its position when the backup is restored.** A step that was only asked for may be rolled back, or refused before its effect, and the real call then comes at another position. So a line is used up only once that step has a result.
- **That a child could use up any line for its parent.** Without an identity the line may be the parent's own later call, which would then be made again.
- **That two equal lines are always two calls.** A second restore lists the first one's calls again. Such a twin is named, and fails nothing.

No record has a new form. A line is JSON inside a string, and has gained two optional fields.
