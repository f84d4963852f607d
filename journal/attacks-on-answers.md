# Attacks on answers

Someone who wrote none of the runtime made new applications from the documents alone, and judged them by books of their own. They read the source only afterwards.

## What broke

- [A child that was running in a backup was not held to its ancestor's terms](bugs/terms-miss-live-children.md), found from the documents.
- [A listed child called again when its parent's id was used again](bugs/listed-child-calls-again.md), found from the source.
- [A sound tuple struct was refused](bugs/tuple-read-as-list.md), found from the source.

## What held

| application | how it was tried | what the books demanded |
|---|---|---|
| A theatre: a pool and a counter in one step, a row that is made and deleted in turn, timeouts round a retried hold, a charge and a child, undos named beforehand, `compensate`, signals that race timers, and an idempotent effect that gives up. Parents and children were killed and cancelled. | 800 seeds with every fault, 500 of them with splits; and 500 more beside a next build with two patches | No second charge or key. A success is paid, seated and printed. A failure holds no money and no seat, and is in doubt if its child may have printed. A kill names each undo that is owed, or across builds at least its service. |
| Payments of both kinds: direct, in a chain, as an undo, and by children and grandchildren, awaited or spawned | 240 restores: the run in the backup or not, listed by its own id or its ancestor's, the same amount or another, then a split or a second restore | No call is made again, no answer is taken for another amount, and no at-most-once call of the same amount is refused. All held but for the first bug above, and all of it since. |
| Hoarders: 120 runs with results of 30 kB in chains, undos, timeouts, effects, and own, shared and spawned children | 900 seeds in 32 MiB, with crashes, power cuts, splits, kills and cancellations | Every run ends unaided, none fails, and no step or call happens twice. |
| 25 values with tuple structs and variants, under each kind of tagging | written and read | Each comes back or is refused, but for an untagged enum that takes its first variant that fits, as documented. |

Only read, and not run: the wait for word of a kill, the pace of a shard's age, and the names that a split leaves behind when a rule is broken. Nothing here used real processes, or changed a type between builds.

## A second attack

Someone else, who wrote none of the fixes either, read the documents and the source, and then built new applications and judges. Wrong answers came out.

- [An undo overtook a step that was waiting for its turn](bugs/undo-overtakes-queued-step.md): suspected from the source, and met by the seeds.
- [An order that was answered 404 acted through a try whose client had hung up](bugs/hung-up-order-acts.md), on real processes. The first fix had two gaps, which starved threads and odd requests showed.
- [A price whose client had hung up undid a later one](bugs/hung-up-price.md), by the same race.
- [A different input joined after an upgrade](bugs/skipped-field-joins.md), found from the source.
- [`resume` called a paused run running](bugs/resume-reports-running.md), found from the source.

All that follows held, but for that undo. Only the notary's simulation was kept, as `features/notary`.

| application | how it was tried | what the books demanded |
|---|---|---|
| A notary: workflows nested at random from joins, races, timeouts, shields, patches, signals, children, spawns, `compensate`, both kinds of undo and both kinds of effect. One build panics where the next does not. | 3,000 seeds with one build and 2,000 with two, half of each with splits and short turns; with cancellations, kills and resumes | No step or call happens twice, and none after its undo. A failure leaves nothing that it does not name. Signals come once, in order, and never if refused. Time never goes back. One build never pauses. |
| The notary on real processes, through the generated routes, with impatient clients | 4 clusters of about 4,000 runs each, through kills of one node and of all, freezes, two growths with a kill in each, a rolling upgrade and a backup. Each was then restored from a list of root ids, and sent every start again. | The same. No answer changes, and after the restore no at-most-once call is made again. |
| Families three deep, on eight ids that are used again and again, with own, shared and conflicting children, and a retention of 0.2 to 3 s | 2,500 seeds with every fault, 1,000 of them with splits | No child serves two lives of its parent, and none runs for nobody. |
| Skylark, with prices whose digits tell which change was charged, keyed and plain changes, old keys sent again, and scarce seats, rooms and points | 4 clusters and 34,000 checkouts, chained and awaited, with flushes of 0 and 8 ms, through kills, freezes, growths, a rolling restart and a faulty gateway | Every price that is read or charged was in force meanwhile. Repeats agree, and other bodies conflict. Stock, points, the nine listings and the gateway's log all balance. |
| Orders left in a frozen machine: HTTP/2, HTTP/1.0, `Connection: close`, chunked and long bodies | 192 after the fix, half of them with the HTTP threads or the lobby starved | None acts. |

Only read, and not run: counters and pools, the encoding of values, and the operator's commands for growth. Retention was not tried on real processes, nor anything with TLS.

## A third attack

A third person tried to break the fixes that the second attack led to. **Wrong answers came out**, and the first three below are mended.

- [A hang-up was missed behind an empty line, a pipelined request or a backlog of frames](bugs/hang-up-behind-bytes.md), on real processes: a refused cancellation acted, and an old price came back.
- [A different input still joined after an upgrade if its start had no body](bugs/skipped-field-joins.md). That had been thought beyond repair.
- [A listed 100 did not agree with 100.0](bugs/listed-whole-number.md).
- [`compensate` can now wait for ever behind a crowd](bugs/undo-waits-behind-a-crowd.md), and [an odd untagged enum is now refused](bugs/skipped-field-comes-back.md#cost-of-the-first-fix). Both fail loudly, so their fixes stay.

| what | how it was tried | what came of it |
|---|---|---|
| A cancellation, in plain and with TLS, and a price change, each left in a frozen machine | 14 ways to leave, on new and on used connections, three times each: a close, a half-close, a reset, bytes before and behind, and in HTTP/2 a reset of the stream, a `GOAWAY` and a backlog | 70 of 252 acted. After the fix, none. |
| Two `compensate`s, 700 queued steps and a branch that keeps asking the time | 40 runs in the simulator, half of them with a power cut at some point of their first 60 ms | No undo overtook its step. |
| Numbers | 200,000 random pairs of floats, against their neighbours and another spelling; exponents beyond 64 bits | No neighbour joins. Every other spelling joins, replays and keeps its key. |

Only read, and not run: the lines of ancestors, the names that a split copies, the reply to a kill, `resume`, the age of a home's word, and orders from a `Client` on an application's own thread.
No way was seen to have a call made twice, or after a kill, beyond [those that are known](bugs/call-after-kill.md).

## A fourth attack

Another who wrote none of the fixes made new applications from the documents. Those showed the last two of these. The first two were suspected from the source, and then shown by a run. **Wrong answers came out**, none of which needs a fault, and all are mended.

- [An undo gave back more than its step had taken](bugs/undo-gets-new-input.md), after an upgrade that filled a new field.
- [A renamed field let any value join](bugs/renamed-field-joins.md).
- [A join hid a doubt behind another failure](bugs/join-hides-doubt.md).
- [A restore took a JSON array for one id](bugs/list-as-json-array.md).

| what held | how it was tried | what the books demanded |
|---|---|---|
| Random workflows of steps, chains, both kinds of effect and of undo, children, signals, timers, joins and timeouts, beside a next build that deletes, adds, reverses or joins parts of them | 900 seeds each with patches, without, and without but with splits. Then 150 of each in which the next build also fills a new field. | Nothing happens twice. A success did just what it says, and a failure has undone its steps, each with its own input. |
| Counters, pools and rows of one name, used several times in one step, with changing limits, repeated items and both kinds of failure | 200 seeds with every fault, half of them with splits | Every answer is a plain model's. |
| 31 awkward uses of `Flow`: two undos for a step, a child that is asked for again after the retention, the longest timers, signals that are both waiting | each with and without power cuts | What the guide says. It did not say that giving up a wait for a spawned child cancels it, and now does. |
| The generated routes, on real processes | 15 odd ids, 29 pairs of near bodies, a cluster that is begun again, and 13 spellings of a restore's list | No two requests pass for one unless they hold the same numbers once read, and no idempotency key comes twice. |

Not tried: upgrades, growth or retention on real processes, and restores amid faults.

## An attack on workflows

Someone who wrote none of them attacked the latest fixes to undos, races, children and kills, in the simulator.
[An undo could overtake a queued step](bugs/resumed-undo-overtakes.md), and [a kill could be answered too soon after a split](bugs/kill-answered-after-split.md). Both are mended.

| what | how it was tried | what came of it |
|---|---|---|
| Terms that are listed for an ancestor | 3,000 clusters of 16 lines, up to 39 deep, of children that are awaited, spawned or cancelled at once. They were backed up as they grew, and restored once or twice, among crashes and splits. | No answer was taken for another amount, and none was refused for the same. |
| Undos behind crowds | The notary, with many more wide steps and `compensate`s, and busy branches beside them: 360 seeds, and 150 with splits and two builds. Also 300 as it is, on nodes of 4 MiB. | No wrong answer. In one seed a split outlasted the checker's patience, and was still going on. |
| Races in a shortage | 1,050 clusters of 100 runs with random plans: races and joins of children, by `Flow`'s combinators and by their own, among crashes and splits | Every run ended. |
| Kills | Over 400 clusters of 20 runs that call without a pause, killed among crashes, stops, stalled disks, lost news and splits | The bug above. |

Nothing here used real processes, or changed a type between builds.

## Another look at what was left

- [Skipped fields](bugs/skipped-field-joins.md) went by their names alone, and an upgrade that added or removed `skip_serializing_if` let a different input join. Both are mended.
- [A hang-up behind a full socket](bugs/hung-up-order-acts.md) had a fix after all. One for [a call by a replaced leader](bugs/call-after-kill.md) was undone.
- In vain: telling [a tuple's skipped field](bugs/skipped-field-comes-back.md) by the distances between its items.
- The arguments that nothing can be done for [a row first shared across shards](bugs/split-doubles-shared-stock.md), or [a bare id after a restore](bugs/restore-other-charge.md), were read again, and hold.

## A second attack on workflows

Someone who wrote none of them attacked turns in order, supposed rivals, and the fixes to kills beside splits, in the simulator.
[An undo overtook a step that was set aside for a while](bugs/undo-overtakes-step-set-aside.md). There were two regressions: [a run used up its waits](bugs/passing-over-counts-as-waits.md),
and [supposed rivals kept out a known one](bugs/race-in-a-shortage.md). All three are mended.

| what | how it was tried | what came of it |
|---|---|---|
| Turns, and their replay | 600 workflows that were nested at random from `FuturesUnordered`, `buffered`, `select_all` and `Flow`'s combinators, with futures set aside, dropped and leaked, among crashes, power cuts and splits | No replay strayed, and no step ran twice. With an undo named for each step, 13 of 40 had one overtaken in the old order, and none of 400 now. |
| Nests of joins | The size of their futures, and the stack of each level, before and after each side was wrapped | 4 to 6% larger, and no more stack. |
| Kills | 1,200 clusters of 12 runs, killed among splits that some node hears of first, crashes, handovers, stops, held links and lost news | Every kill was answered, and no call followed. But only one of 300 such clusters failed before the fixes. |

Nothing here used real processes.

## An attack on the last fixes to values and undos

[Four more upgrades let a different input join](bugs/moved-value-joins.md), and are mended. The rest held:

| what | how it was tried | what came of it |
|---|---|---|
| An undo's input | 108 simulated bookings through two changes of build each: one step or a chain that passes a result on, undone before or after the second change, with inputs kept whole, as digests, or the step's whole and its undo's as a digest | Every undo gave back just what was taken. A run paused only if a digest's new field was filled, and went on under the build before. |
| A field that one variant gains, and another has | a list of both | The same input joins. Another gets 503 where 409 would be exact. |
| Skylark's bodies | 1,170 pairs on real processes, before and after a restart | Those of one meaning joined, and all others got 409. |

Not tried: runs that an earlier release left in flight.
