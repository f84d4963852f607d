# Attacks on answers

Someone who wrote none of the runtime made new applications from the documents alone, and judged them by books of their own. They read the source only afterwards.

## What broke

- [A child that was running in a backup was not held to its ancestor's terms](bug-terms-miss-live-children.md), found from the documents.
- [A listed child called again when its parent's id was used again](bug-listed-child-calls-again.md), found from the source.
- [A sound tuple struct was refused](bug-tuple-read-as-list.md), found from the source.

## What held

| application | how it was tried | what the books demanded |
|---|---|---|
| A theatre: a pool and a counter in one step, a row that is made and deleted in turn, timeouts round a retried hold, a charge and a child, undos named beforehand, `compensate`, signals that race timers, and an idempotent effect that gives up. Parents and children were killed and cancelled. | 800 seeds with every fault, 500 of them with splits; and 500 more beside a next build with two patches | No second charge or key. A success is paid, seated and printed. A failure holds no money and no seat, and is in doubt if its child may have printed. A kill names each undo that is owed, or across builds at least its service. |
| Payments of both kinds: direct, in a chain, as an undo, and by children and grandchildren, awaited or spawned | 240 restores: the run in the backup or not, listed by its own id or its ancestor's, the same amount or another, then a split or a second restore | No call is made again, no answer is taken for another amount, and no at-most-once call of the same amount is refused. All held but for the first bug above, and all of it since. |
| Hoarders: 120 runs with results of 30 kB in chains, undos, timeouts, effects, and own, shared and spawned children | 900 seeds in 32 MiB, with crashes, power cuts, splits, kills and cancellations | Every run ends unaided, none fails, and no step or call happens twice. |
| 25 values with tuple structs and variants, under each kind of tagging | written and read | Each comes back or is refused, but for an untagged enum that takes its first variant that fits, as documented. |

Only read, and not run: the wait for word of a kill, the pace of a shard's age, and the names that a split leaves behind when a rule is broken. Nothing here used real processes, or changed a type between builds.
