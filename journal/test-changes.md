# Changes to fault tests

A fault test that is changed after it fails may have been bent to pass. So each such change is read by someone who did
not make it, against the promise that the test guards.

## The budget of bad disks

After seed 5359 the budget was narrowed to one bad disk in every group that a shard had ever had. That was **weaker**, and
the guarantees said so. The protocol has since been fixed ([rejoining.md](rejoining.md#former-members)), and the budget is
again one bad disk among the present voters. The coordinator's own shard was the last to count its past groups, and no longer does.

## Healing, clocks and the count of rollbacks

| change | verdict |
|---|---|
| Healing waits for delayed messages, sleeps and children | **As strict.** The waits are bounded by the network's longest delay and the workload's longest sleep. Every workflow that they uncover must end, and is audited. |
| Healing kills nodes that were told to leave | **As strict.** A real one exits within seconds. The kill is one more fault, and the calm restart has its own test, in which nothing may be lost. |
| Wall clocks no longer jump with monotonic ones | **As strict for the promises.** Monotonic clocks still jump by up to an hour. Wall clocks now also go backwards, but by under 4 s at a time, since a timer is rightly late by as much. Larger shifts are only staged, in `features/time.rs`. |
| A parent's rollbacks are bounded by its children's undone actions too | **Looser, rightly.** A child's undone result sets its parent back. Only the reported count has this slack: each discarded action must still have used lost work. |

## Standings in the coordinator's replies

Two scenarios, in `fates.rs` and `rollback.rs`, keep a cut from a shard by losing every `News`. The coordinator's replies now
carry cuts too, so they lose those as well. Their assertions are unchanged.

**As strict.** Both stories need a node that has not heard the cut, and this only closes the new way of hearing it. Neither
can pass without getting there: one demands that the later workflows end while the doomed one waits, the other that
the orphan ran. Both end by healing, with every checker.

## Old members that heed the news

That scenario let the old three hear of their shard's move for a second before they could vote. `scenarios/register.rs`
replaces it.

**Stricter.** The move, the old disks, the ten seconds and the assertion are the same, and the head start is gone. In one
story the old three hear from nobody. In another, every node that knew has lost power, and all three disks are bad. The
deliberate break `ballot-without-the-register` fails three scenarios. The one about a ballot for an earlier life
moved to `ballots.rs`, unchanged.

## False messages between replicas

| change | verdict |
|---|---|
| The `cluster` target takes the entries out of replicas' messages | **Stricter than before, and weaker than first tried.** It used to leave those messages out altogether. With their entries, it made the ledger panic. |
| The liar forges entries only in a log that holds no work | **New, and weaker than first tried,** for the same reason. It tests Raft's assertions, and none of the ledger's. |

Both were narrowed after they failed, and the failure is not fixed. It takes a peer that has the secret and lies, which
the guarantees rule out. [The security page](../tools/fuzzing/README.md) states the limit.

## Smaller changes

| change | verdict |
|---|---|
| The independent judge lets an outcome name a shard's ancestor or descendant | **As strict without a split; looser, rightly, with one.** Any other shard still fails, and a doctored record shows it. It would miss a key that went back from a child to its parent. |
| It excuses a node that is dead | **As strict.** Only the one that `former-members` keeps dead, and only during that fault. |
| `chaos` keeps no records or gateway calls of other runs | **As strict on a cluster of its own,** where there are none. Beside a load run, it no longer compares its booking codes with that run's. |
| A load test in `drivers.rs` speaks HTTP/1.1 | **The same assertions,** and no fault is involved. No test now runs `--scarce` or `--any-ingress` over HTTP/2. |
| Two tests of overlapping syncs are gone | **As strict.** So is the overlap. Their successor demands that a flush counts only once it ends, and that none overtakes it. |
| The test of the store's memory budget moved to `store/shard.rs` | **Stricter on growth,** over 80 checkpoints with merges. It no longer demands that a dropped table gives back exactly what it took. |

## Chaos

| change | verdict |
|---|---|
| `full-disk` gives all three replicas a small disk | **As strict.** Only the set-up changed. It still fills the present leader's disk, keeps it full, and demands a new leader and service from every shard meanwhile. |
| Schedules that must lose work lengthen the flush | **Stricter on rollback.** More work is unsaved at the crash, and the run still fails if none is rewound. They no longer run at 8 ms unless the rate is high: the other sixteen schedules and the simulator do. |

## The load generator

| change | verdict |
|---|---|
| It tries the next ingress after a refused connection or a GOAWAY | **As strict.** The request keeps its id, each ingress is tried once, and latency runs from the scheduled send. A timeout, a reset or a 503 still counts against the cluster. |
| Its checker accepts shards that were split off | **One half was not.** It accepts a later shard only if a split would give it the key and the shard exists afterwards, which is sound. But a flag, `--growing`, turned the check of owners off altogether. Nothing needed it, and it is gone. |

## The independent check's clients

After its first run, they were changed to retry at the next ingress instead of a random one. That was before the first
commit, so the old code could not be read, only the new code and its author's note.

**As strict on every answer; looser on service, and now tightened.** The first ingress is still random, so a cut-off one
still gets its share, and every exchange is still judged. The 30 s for a request and the 40 s for a fault are as they
were. But a client that rotates always reaches the one ingress that works. A healthy machine that refused everything during a
cut would probably have made some random client miss the 40 s, and would now have passed. Going back is no cure, since
bad luck alone could fail a sound cluster. So the judge now says it outright: during a fault that must be tolerated, at
most one machine may refuse all that it is sent. Cuts also last less long now, and no longer near the 30 s after which
replicas are replaced; the `replacement` scenario covers that.

## Seen from outside

A third reader, who had the documents and the independent check and none of the Rust, read these.

| change | verdict |
|---|---|
| The judge's rule that at most one machine refuses everything | **Stricter.** It only adds a way to fail, and no limit, timing or workload changed with it. It is coarse: one answer clears a machine, and it excuses any one machine, even where the fault was a single node's. |
| The budget of bad disks is one among the present voters again | **Stricter, as described.** The simulator was not read. `former-members` stages such a case on real processes, and passes. |
| A ballot now waits for the coordinator | **A narrower promise, within promise 5,** and the guarantees say so. No scenario was eased for it: `crashes` always restarted the coordinator together with the shard. |

## The backup's floor story

**Not as strict; tightened.** The story may end with the old call's answer or with a resolve, by the order of the
captures, so it accepted any success. It would then have passed had the order that matters never come up. It now demands
that both endings occur, and no other.

## Matching a call to its intent

Seed 19941 of the split test failed with "a call was made again". The checker now matches a call to an intent by its step,
as well as by handler and input. This verdict comes from reading the trace and the code; nothing was run again.

**The system was right.** Run 2.2.224 logged an intent as step 4, which was discarded at 4.323985 before any call left.
On the second attempt a child answered before a timer fired, so the steps were numbered differently. Steps 3 and 4 logged
intents, and two calls left, with different inputs, once each. The trace does not print an intent's input, but the failure
fits only if the discarded step 4 had the input of the new step 3. The first call then used up step 4, and the second
found it taken.

**At least as strict.** The change only narrows the intents that can account for a call. A call with none still fails, in
`finishes_once` and in `never_undone`. A second call of one step always fails now; before, it could use up another step's
intent with the same input. Nor can another step's intent any longer vouch that a call's own was saved and never undone.

## What the review found besides

- **A replica that an override had left out kept its own commits** when it came back, and acknowledged the leader's
  entries at those indexes without holding them. Work acknowledged *after* the override was lost at the next failover.
  The override had no test. The replica now rejoins and drops its data, and `scenarios/overriding.rs` stages it.
- **A sweep settled at most 96 actions a turn,** so a leader whose turns carried more would pile them up without bound.
  This was found by reading, not seen in a run. The limit now grows with what has come in.
- **A node could spin for ever inside one turn** (seed 1951 of `reshaping`, 1 in 2,000). A request waited for a run's end,
  which had settled while the run's own waiter was still at the barrier, so it was released at once and waited again.
  Such a request now finishes the run. A sweep of seeds shows this only by never ending, so give sweeps a time limit.
  The seed was kept as a test until it passed with the fix undone. `scenarios/endings.rs` now stages a poll and an order, and both fail without it.
- A split cannot splice two attempts, as snapshots once did. Batches carry their attempt and number, a new attempt purges
  the last one's rows first, and rows are read live while their changes are watched, not from a checkpoint.

## Two late changes

Both were read by someone who did not write them, and not run again by that reader.

- **The scan across a lost release** (`scenarios/splits.rs`) now stalls the disks just before it cuts the power, so that the release
  is always lost. **As strict:** no assertion or workload changed, and it still checks that the release was made twice.
- **The independent check's `founders` scenario** is new. It changes no other scenario's limits or workload, though its batch now has
  five clusters instead of four. It can fail, but has not been tried on a build from before the fix that it is for.

## The independent check, a third time

The first table is their author's account. The second is by a second reader, who read the code and ran none of it.

| change | why |
|---|---|
| `founders` restarts a second time, with no client | It [passed on the build before its fix](independent-check.md#can-the-check-fail). Its first restart is unchanged. |
| An ingress's machine is found from its process | On one host, the rule about machines that refuse everything saw one machine. |
| In the new `stalls`, `repairs` and `backup`, planned changes now come first, or have a scenario of their own | In their first run, the first two failed on three checkouts whose clients had left. An earlier crash had hit them, the gateway had heard of them over 20 s before the planned change, and their ends were first seen in the audit. The judge is unchanged. |
| The audit first reads the checkouts that have not been seen to end | Millions take over the minute that is allowed for ending. The minute is unchanged. |
| A run that several processes share gives a listing five minutes, not 30 s | Each reads the lines of all. A single process keeps its limit. |

| change | verdict |
|---|---|
| `founders` restarts again | **Stricter.** It only adds a fault and a way to fail. |
| An ingress's machine | **Stricter.** The rule could not fail on one host, and now can. |
| Planned changes come first | **The judge is as strict; the schedules are narrower than first tried.** They were reordered after they failed. The reason holds: the judge blames a planned change for any rollback of a checkout not yet seen to end, and nothing polls one whose client has left. No older scenario changed. But none of the three now makes a planned change after a crash. Polling those checkouts would have kept that. |
| The audit's order | **Stricter.** A checkout that is first read after the minute passes if it has ended by then, so reading the doubtful ones first leaves them less time. |
| Five minutes for a listing | **Looser, only in the new shared runs.** No promise limits a listing's time, and every line is still judged by its own part. |
| After a restore, a charge need not match its checkout (not listed above) | **New, and as loose as [the promise](../docs/operating/backup.md#limits).** It applies only to a first call after the backup began. A second charge still fails, as a doctored record shows. |
| `rules` resumes with other settings and TLS (not listed above) | **A harder case in place of an easier one,** with the same assertions. It no longer resumes with the same flags. |

No other limit, rate or fault of an older scenario changed.

## The independent check's rule for `write_budget`

As its author describes it, with a second reader's verdict at the end.

**Why the old rule was wrong.** It held all of a node's `remote_writes` to the budget, as the documents then said, and failed at `ce67ca0`
with up to 1,900 a second on a budget of 200. Replication and an operator's questions are outside the budget by design, and the
documents and `--help` were corrected. The product was not, so **the promise itself is narrower now**, and so is the rule.

**The new rule** (`host/budget.go`) keeps the limit, a tenth over the budget across 5 s, and takes out only those two.

- No counter tells replication apart, so a node is excused one write for each message received by the nodes that share a shard with it.
  That is nothing for a node with no replica, and nearly exact for a leader whose followers do nothing else. For followers, and for leaders
  whose followers are ingresses or carry a trunk, it is too generous to catch anything.
- It would be too generous for every node of `trunks` and `trunks-disks`, so it moved from them to two new scenarios with one shard a service.
  `budget` tests leaders, and `budget-trunks` carriers and ingresses with no replica, over TLS. Each measures before and after a restart of everything.
  The two old scenarios keep their flags and faults.
- The load asks for `/v1/cluster` ten times a second, and now stops for those 5 s. **The first version of the rule overlooked that, and failed:**
  two ingresses made 243 to 295 writes a second. Nothing else changed between that run and the next.
- It also fails unless some node sent twice as many messages as the budget, so a load that is too light cannot pass.

**It can fail.** The most writes a second by any node, besides replication, in the two measurements of one run each. The limit is 220.

| the cluster was given | `budget` | `budget-trunks` | |
|---|--:|--:|---|
| `--write-budget 200` | 190, 190 | 199, 198 | both pass |
| `--write-budget 300` | 290, 288 | 299, 297 | both fail |
| no budget | 1,528, 1,550 | 2,060, 2,025 | both fail |

**Weaker than the old rule, and as strict as the narrower promise for the nodes that it can see.** The second reader read the code and ran
none of it. The workload was changed twice after a failure: the scenarios, and the pause in views. Each takes out only what the node
exempts, which is messages between replicas and questions to every node, with their answers. The limit and the span are unchanged, the
excuse is a true upper bound, and the control at 300 shows that it is tight. What is lost: nothing checks the budget on a follower, on a
carrier that holds a replica, or with several shards a service, which is how a real cluster runs. Nor does anything bound a node's writes
in all. A counter of the writes that spent the budget would close the first gap.

## The tests of admission and pacing

Read by a second reader, who did not run them. They changed with the design, and none is a fault test.

| change | verdict |
|---|---|
| Admission's tests state the network's round trip, where they used to teach it through chains | **The same times and assertions, for a narrower claim.** A slow network is now one with slow heartbeats. Where chains are slow and the nearer follower is quick, the window used to adapt and now closes, and no test covers that. The test of a shard's own queue is now easy to pass, since nothing is learned from chains. |
| The two tests of pacing are gone | **So is pacing.** The one about a stall has a stricter successor in `round_trip.rs`. That no longer feeds in the second follower's answer, which must be ignored. |

No other Rust test lost an assertion or had a limit changed at that time. The deliberate breaks only followed renamed code.

## An ingress that the check had killed

As its author describes it, with a second reader's verdict at the end.

**What failed.** At `9293ab6`, `former-members` broke the rule that at most one machine refuses every request during a fault. The scenario kills
`checkout-1`, leaves it dead until it is replaced, and then kills `checkout-2`. Both are ingresses, and theirs were the two machines: 609 and 1,195
requests, none with an answer. The other three machines answered 2,726 of 2,756. No system could have passed. The rule had only just become able to
tell machines apart on one host.

**The change.** A fault now names the machines whose ingress is still dead from an earlier one (`Gone`), and the rule leaves those out. Only that one
fault of that one scenario names any. A live ingress that refused everything beside the newly killed one still fails it. No limit, timing or load changed.

**The failed run's own record** was judged again, with `m2` entered by hand as gone in that fault. It passes; without that entry it still fails.

**The test was at fault, and the new rule is as strict for live machines.** A second reader read the change and the logs, and counted the
record's requests with a script of their own. They ran neither the scenario nor the judge.

- **Both ingresses were dead.** `m2` last answered at 34.05 s and `m3` at 37.65 s, just before each kill, and the logs show neither process
  booting until the next fault. Their 1,804 requests got no HTTP status, and failed in 0.2 ms at the median and 16 ms at most.
- **The [early refusal](cut-off.md) played no part.** It is a 503 after 0.6 s, and none of the run's 65,237 checkout requests got a 503.
  The three live machines gave each of their answers within 51 ms. Their 30 requests without one ended within 20 ms, which fits the clients
  that hang up on purpose.
- **No live machine gains an excuse.** `Gone` comes from the harness's own kills, not from the cluster's word, and lasts only until those nodes
  are started again. The newly killed ingress still uses up the allowance of one, so any live machine that refused everything would fail the rule.

What is not shown: the verdict rests on the record edited by hand, so it does not cover the lines that fill in `Gone`, and no test of the judge
uses it. Older than this change: the rule allows any one machine, not the faulty one by name. Where a fault kills no ingress, as in this
scenario's first four replacements, one live machine could refuse everything unnoticed. None did in this run.

## The seed that spun, and other late changes

Judged by a second reader, who ran the first two with the product broken on purpose, and only read the rest.

| change | verdict |
|---|---|
| Seed 1951 gave way to `scenarios/endings.rs` | **Stricter.** The story is staged, so it does not depend on the dice, and it covers an order as well as a poll. Both pass, and with the fix undone both fail on the time limit, where the seed would have hung. |
| "Stalled runs take no room" left admission's unit tests | **As strict.** The subtraction moved to the caller. With it undone, the story in `scenarios/bottlenecks.rs` about workflows that wait for a stopped shard fails. |
| `failed_over_since` takes incarnation 0 for 1 | **Stricter for the chaos checker, a little looser for the load report.** The checker uses the list only to excuse rollbacks, and it can only get shorter. A real failover reaches 2 or more, and still counts. But a shard that is silent in the last look, with no later leader known, no longer counts against a benchmark's limit of no elections. |
| The load generator looks for leaders less often while none changes, down to once a second | **As strict, but counts from before and after do not compare.** Nothing is excused, and latency still runs from the scheduled send. A missing or new checkout leader brings the pause back to 50 ms at the next look. After a long spell of doubts that look may be a second away, so a fault under overload can show more misses. Without overload, the fewer looks spare the cluster a little. |
| New assertions in `bursts.rs`, `effects.rs`, and Skylark's growth, restore and flaky gateway tests | **Stricter.** None was dropped, and no upper limit moved. `effects.rs` now wants each of its three faults to close a call, not just one of the first two. |
| `Stage::quick_to_replace` and `Stage::lose_for_good` | **The same.** They have the settings, steps and waits of the copies that they replace. |

## The story of a late shard

At `51218bc`, each round of the first story in `scenarios/bottlenecks.rs` came to end with 100 ms for alpha's queue to drain, where it had 2 ms.

**The test was at fault, and the new story is as strict.** A second reader counted the refusals in 40 rounds of each story, with admission as it
was at `b705095` and as it is now.

- **The old story passed by parity.** Once the window bound, the next round's 150 starts were refused, since the last round's had not come back.
  So no queue formed, and the one start that the story looks at got in. That happened in about every other round. The story looks at round 22.
  The window used to bind in round 20, and now does in round 17.
- **The new one does not depend on the round.** That start is refused in every round from 17 to 40, and from 20 with the earlier admission.
  None of the 150 is refused, nor any for beta. No assertion changed, and alpha has 100 ms to catch up before the last start, where it had 102.
- **It fails when it should,** each time at the assertion meant for it: with a bottleneck refusing nothing, with it refusing whatever the route,
  and with its count of chains never cleared.

What is not shown: neither story has a third shard with prompt work beside chains that pass both a well shard and the late one. That case was a bug, and
`96ce5d5` added a story for it.

## Four gaps in the independent check

The author of the product's change read `ab36148`, which they did not write, and ran nothing for this. **It is stricter.** With views before and after a
rollback, the rule is the same. Without one, it used to excuse the rollback, and now does so only if the incarnation changed or a split was under way. The
rest adds checks. No limit, workload or seed changed, and `stalls` keeps its 1.2 s, now written as 0.6 s and 0.6 s of room.

## One node a machine, and what came with it

A second reader, who wrote none of the product's changes, read the changes to existing tests, checkers, models, deliberate breaks and
schedules from `7177834` on. Rows with figures were run, on a crowded host. The rest were only read.

### Weaker

| change | verdict |
|---|---|
| `kill-during-recovery` gives payment its own processes again, after it failed with 1.2% unresolved | **The test was right, and the system still fails it.** The limit of 1% holds for any node fault. With payment among the victims it failed 6 runs of 7, at 2.9 to 3.9%, four of them with [the window for intents](doubt.md). Its flush is 200 ms and its run 10 s, so one flush of charges is already 2%. At `--rate 2000`, where the flush is short, it passed 3 of 3, at 0.12% or less. The schedule is no easier than at `7177834`, which never killed payment here, and `crashes` in the independent check does kill it, at 8 ms. Not restored. |
| The story of a jittery host in an overload | **Eased twice before its first commit, and the system fails both earlier forms.** It asked for 85% of the capacity with turns up to 12 ms late, then for 50% with 20 ms, and now asks for 25%. It gets 69% and 38%. The first form is back, ignored, with that reason. |
| Mending killed any node that had had a failed read (seed 1320) | **The harness was at fault, but the cure hid too much; tightened.** A node that swallowed the error, or hung on it, was cured by the test. Now it must stop by itself, and is restarted only then. |
| The model's `GrantKeepsTrust` also counts an earlier boot's votes | **The same search as before, for a narrower claim.** By itself the flaw broke nothing in three searches: 3 terms with 2 bad disks (6.7 million states), 4 terms (3.1), and receipts (5.0). So that safeguard may now be spare. No verifying search was narrowed, and two scenarios still fail without it. |
| Two stories decommission the coordinator's founders before the power cut (`register.rs`, and the independent `founders`) | **Easier, with the promise.** The coordinator now waits for all machines but one, where it used to give up on them. The guarantees say so, and `commit_probe.rs` demands the wait. |
| Most chaos schedules run on three shared nodes | **Harsher faults, but they say little of promise 6,** since nearly every shard fails over. `kill-shard`, `kill-machine` and `kill-copyset` carry it, and the last two fail without bystanders. `kill-machine` now has four kills in which to lose work; it used not to have to lose any. |
| Unit tests of the old admission and of suspicion went with their code | **Stories replace most.** The reader found none with the old claim that a follower is as quick as ever after ten seconds cut off. `bursts.rs` and `bottlenecks.rs` are untouched. With the windows turned off, four of the ten new overload stories fail; the other six guard against refusing too much. |

### As strict

| change | verdict |
|---|---|
| A killed run need not count a step that is redone after the kill | **The checker was wrong:** the count is part of the ending. It still bites. With killed runs made to count nothing, seed 42 fails, though alone of 1,500; with all runs, ten of the first 49. |
| `register.rs` waits 20 ms before the crash | **The story was wrong.** At the answer, A and C had entry 7 on disk and D only 6. Spoiling both is two bad disks, which nothing promises to survive. Without the register, six scenarios fail. |
| The learner's story waits for the disks, and the story of a hole for the second follower | **Staging only.** The first still fails under `learner-never-stands`. |
| A node may stop on a store error if a read has failed in that boot | **As strict.** It is later in time, but needs a read that really failed. |
| The checker's contenders; calm needs every replica to hold the commits; the coordinator's past groups get bad disks | **Stricter.** |
| A killed run's holds may stay, mixed builds may pause, inputs are compared by meaning | **As loose as the new features, and no more.** Each excuse names the run or the workload. |
| A damaged table empties one shard | **Stricter.** The log and the other shards must now survive. |
| Process tests pick victims by what they lead, and the override's test deletes a receipt | **As strict.** A new test demands service when the receipt is kept. |
| `.ci/run` sweeps the dev build, and runs clusters side by side | **As strict.** The seeds are the same, with overflow checks, and what its filter drops has just run. No seeds run on a release build there. |
| The independent check on shared nodes | **As strict.** No limit or rate was eased, and five scenarios keep their old layout as `-dedicated`. `replacement`, `founders`, `planned`, `splits`, `slow-flush`, `no-speculation` and `peak-crashes` have no such twin. |

### Mended by the reader

A third reader judged `09fb884` (`repairs`) as strict, and `e4c9c09` (a simulated node that has had a failed read must stop by itself)
stricter, from the code alone. Two gaps remain: nothing asserts that such a node does stop, and the independent check does not try a restart with
a receipt while the leader is dead. Nobody else has read the change to the sweep.

- **`repairs` failed on main,** since it still demanded that a restart with a receipt stalls a shard. It now deletes the receipt, as a
  reboot would. Its demands are unchanged, and both layouts pass.
- **The sweep of deliberate breaks could not finish.** `never-send-again` no longer compiled, and undoing `grant-keeps-trust` put its line back in
  the wrong place. `--check` sees neither. Files are now restored from the commit. [All 47](simulation.md#can-the-checkers-fail) are then caught.

## Values became JSON

These followed [the change of what a value is](values.md). [A second reader](#a-second-reader-on-values-and-inputs) has judged them.

| change | why |
|---|---|
| Two stories in `features/values.rs` get their conflict from another stop and another quantity | They used a reordered list, and a field that the first build lacked. Both now join, by rule. The unit tests demand that. |
| Unit tests of NaN, compound keys and `Some(None)` demand a refusal, and the greatest depth is 100 | They demanded that these come back, from 400 levels. |
| No test reads a number as `struct Endless(Option<Box<Endless>>)` | `serde_json` recurses for ever there. Only `null` can be written as that type. |
| The checkers' `value::same` ignores the order of every array | It ignored that of sets alone, which JSON does not mark. So lineage would accept a list that was permuted on its way. |

On the way, `every_promise_holds_when_faults_strike_in_the_middle_of_splits` failed once, with no promise broken: none of its
100 seeds reached `split served again`, which 1,000 seeds reached 38 times. It is unchanged, and passes again only because
later changes moved the seeds, so it can fail so again. A story in `scenarios/splits.rs` now stages that case.

## The minefield

Its first run broke no promise, but failed its own demand that every mine goes off: none had in `resolve`, which only a
fault in the middle of that run's call leads to. The outside now answers such a run's call with `Unclear`. Since one
other place had been reached by a single seed, the sweep also went from seeds 0..100 to 0..300.

Then values became JSON, and an input that cannot be read came to [differ from nothing](../docs/coding/values.md#the-same-input). Seed 56
and others failed, since the workload sent such a run another input, and the checker demands a conflict. The checker is unchanged.
Those runs are now sent their own input in other bytes, which must join, and a story demands the join of another input, and
the conflict once the build is mended. [A second reader](#a-second-reader-on-values-and-inputs) has judged both.

## Replay compares inputs

These followed [that change](upgrades.md#inputs).

| change | why |
|---|---|
| The replayed parent in `features/values.rs` gives its child a set in a new order, and no longer a new number | Another input now pauses the parent, by rule, and `features/inputs.rs` demands that. The three stories demand what they did. |
| `seeds/releases.rs` has two more parts, which swap their payees | They add to the workload, so its seeds have moved. The audit is the same. |

### A second reader on values and inputs

From the diffs of `0887ad9`, `3f695d7`, `3f2a378` and `fe6b44d`, and the minefield's workload. Nothing was eased without cause, so nothing was restored.

| change | verdict |
|---|---|
| The two stories' conflicts, and the unit tests of order and of a new field | **Looser, as the rule is.** Each still demands a conflict, and a unit test demands the new join. `[payer, payee]` now joins `[payee, payer]`. |
| NaN, compound keys, `Some(None)` and the depth | **As strict.** Each demands its refusal by its words. |
| No number is read as `Endless` | **Looser.** Such a read now never returns, and no test shows it. A body could reach it only if that were an input's type. |
| `value::same` in the checkers | **Looser, with cause.** A replay writes its sets afresh, and lineage has no types. A list permuted on its way is left to the applications' audits. |
| The second reading of each value, by `ciborium`, is gone (not listed above) | **Obsolete** with our encoder. A test pins the JSON. |
| The minefield's seeds, and its retries in other bytes | **As strict.** It has more seeds, and a story demands the conflict that the sweep no longer sends. |
| The sweep of splits passes again because its seeds moved | **Unchanged, and fragile.** The new story stages the case, but the sweep's demand is met by luck. |
| The simulated outside drops an answer at its time limit (not listed above) | **Stricter.** It is what a node does, and draws no more dice. |
| The replayed parent gives a set | **As strict as it can now be.** An input that a replay accepts would join anyway, so these stories no longer show that a parent's own child is found without comparing. |
| Two more parts in `seeds/releases.rs`; a flattened set in the cart | **Stricter.** |
| The checker of replies takes a start without a value for another input (not listed above) | **As strict** for every start that has one. |

## Short turns

Tiny slices were first drawn inside `generated_applications_keep_every_promise`. The extra draw moved all its
seeds, and though they kept every promise, none of the 100 then reached `action discarded again after a failover`, which it demands
(2,500 seeds reached it 185 times, and kept every promise). That sweep now draws what it always did, and tiny slices have a sweep of their own,
`short_turns_keep_every_promise`, which checks every promise and demands no rare path.

### A second reader on panics and limits

From the diffs of `2185c04`, `a2f913f`, `4f9af87`, `b8f2aed` and `225e022`. Nothing was eased without cause, so nothing was restored.

| change | verdict |
|---|---|
| The minefield's unclear answer, and its 300 seeds | Stricter: it reaches one more place. |
| It no longer sends another input to a run whose own cannot be read | Justified by the rule for values. Every other mine must still give a conflict. |
| The simulator's outside hands on a call's panic | As strict: the outcome is unclear, as on a node. |
| The stories of limits, children and panics, and the process test of a route | Only added to. |
| Tiny slices have a sweep of their own | As strict: the old sweep's draws, seeds and demands are unchanged. But it had only the generated applications, so the errands now have one too, with splits and without. |

The reader also ran 1,500 seeds each of the errands, the errands through splits, the minefield, mixed builds and faults in the middle of
splits, all with short turns. Every promise held.

That reader's own two stories of starvation, in `features/turns.rs`, were wrong at first. They ran for a fixed time, in which
the simulator's history overflowed, and then counted a step that a rollback rightly repeats. One also passed without its mend, since its single sleeper
was replayed first. They now run for a fixed amount of work, and count twenty sleepers that must all end. Each failed without its mend.

**A third reader: sound as they stand.** Their first form was never committed, so only its author's account of it could be read. A fixed amount of work
bounds starvation as well as a fixed time, and the stories first demand that no sleeper has ended. The reader undid each mend: with a fixed order of queues
the new leader ended 2 of the 20, and with timers behind other alarms none ended. An end that a rollback repeats would count twice, but none has ended at the kill.

## Receipts are removed

These went with [receipts](receipts.md). [A second reader](#a-second-readers-verdicts) has judged them.

| change | why |
|---|---|
| The independent `repairs`, and the override's process test, no longer delete a receipt | They are as they were before receipts. Every kill in every schedule again costs a node its votes. |
| The scenario in which a second restart serves at once now demands that it waits, after a kill as after a power cut | The promise is withdrawn. The other two stories are unchanged, in `restarts.rs`, with a new one for a disk that missed a boot. |
| The process test of a second restart now puts back a folder that missed a boot, and demands a 503 | Likewise. Its checks of `status` and the metrics stay. Its empty disk is still staged in the simulator. |
| Skylark's `one_machine_stays_down_and_a_second_replicas_process_restarts` is ignored | **The system fails it.** It is kept as written, and `bench faults` keeps its limit of 2 s. |
| The simulator has one kind of kill, and no longer demands the mark `vote kept through a restart` | It demands `disk that missed a boot`. A replica that stops as diverged fails any run. |
| The model's three flaws of receipts, its large search of them, the break `receipt-for-an-older-log` and the receipt's unit tests are gone | They tested deleted code. Receipts are now themselves a flaw, which the model refutes. |

## Refused links are no longer counted by the node that refuses them

`assert_never_heard` and `another_cluster_and_a_wrong_secret_are_both_refused`, in the links' tests, showed that the two ends
had really met by the listener's count of bytes received. A stranger's bytes now [stay in the lobby](security.md#strangers),
so they ask for the dialler's count, which needs an answer from the listener. That nothing is heard is demanded as before.

**A second reader: as strict.** A dialler gets bytes only from a listener that has taken its connection, so the two ends still met. The other changes to tests in
`d1ef812`, `0e661b4`, `2e1b5b5`, `4750193`, `2ff69d7` and `99f1d54` add stories or follow a signature, and change no demand.

### A second reader's verdicts

From the diff of `c535223`. The changes to tests in `5d42ee4` and `33b3183` only add to them.

| change | verdict |
|---|---|
| No receipt is deleted in `repairs` or the override's test | **As strict.** Their demands are unchanged, and a plain restart must now stall. |
| A second restart waits | **As strict as the removal allows.** It takes in the story of the power cut, and still checks every promise. |
| The process test of a second restart | **Eased without cause, and restored.** The empty disk had nothing to do with receipts. The test now demands a 503 from the old folder, and again from an empty one. |
| The ignored story | **Rightly a known failure.** Its body and limits are as they were, but for the name of the kill. The owners' 2 s are missed until a second way to rejoin is built. |
| One kind of kill, and another mark | **Stricter,** by the new bad disk and the failure on any divergence. Kills are now half of the crashes, where the two kinds were 65%. |
| The model's flaws of receipts | **As strict.** `VoteForAnyBoot` is now refuted only together with receipts, as it was before. Nothing shows that the sound protocol needs that rule. |
| `bench faults` counts a rise of 100 incarnations or more as one change of leader (not listed above) | **Needed, and a little looser:** further changes of that shard in the same run are hidden. No rise is counted as none. |

The first three stories in `divergence.rs` never replace a replica. That setting has moved from their helper to each of them, for a fourth that does.
**As strict,** by a third reader of `acfef6d`: each of the three gets the same settings as before, and the fourth only adds a case.

## Dials shake hands in the lobby

Both tests are in `crates/node/src/links/tests`, and demand what they did.

- `a_silent_peer_is_dialled_anew_but_not_reported_lost` waits for the handshake's real 2 s, since the lobby's clock cannot be told the time.
- `a_flood_never_reaches_the_main_thread_and_keeps_no_peer_out` kept Ann from answering by giving her no turn. It now holds up her lobby.

**A second reader: the flood is as strict, and the silent peer looser on time.** That test showed that a dial is given up after exactly 2 s, and now passes on
anything under 20 s. One function limits both dials and accepted links, and the independent `rules` demands that the latter close within 4 s.

## A room's patience

`a_newcomer_to_a_full_room_takes_a_place_that_comes_free_or_else_the_oldest_once_its_grace_is_over` gave the room a grace of 2 s.
The room now chooses its own, and the test expects exactly the long one. A new test beside it covers the short one.

**A second reader: as strict, on a weaker promise.** The wait is still exact, but is 10 s where it was 2. So a first flood may hold the door five times as long,
which the new test bounds at 14 s. Despite that test's name, it lets the memory of a flood lapse before the next, so it does not show a second flood soon after a first.

## Calls outlive their leader

| change | why |
|---|---|
| The checkers let a step have one settled intent in each incarnation, where it had one in all | A successor now logs its own. A second call still fails `check_calls`, whoever makes it. A call must now rest on the last intent that its own node logged, where any saved intent of the step would do. |
| A paused or deaf leader must close no call, and a killed one two at most, where each had to close from 1 to 10, or 27 | Stricter. The old bound of one flush now applies to a leader that loses its power. |
| A link that is refused reports `Gone` after `Lost` | The new hint. |
| The last pause of `pause-payment` and `pause-checkout` lasts 5 s more, where it lasted 1 s | After 1 s the successor is still waiting, so the leader no longer woke to find its calls closed. Now both cases are played. |
| `kill-during-recovery` has payment among its victims again | As first written. |

### A second reader on calls, priorities and the highest rate

From the diffs of `ef46e97` to `271987e`, of `e8a47bf`, of `b4e9045` to `61aaa0f`, and of `1ce776a`.

| change | verdict |
|---|---|
| One settled intent in each incarnation | **Looser, as the rule is.** `check_calls` still counts calls by step, and a call's barrier is now judged more strictly. |
| The bounds on closed calls | **Stricter.** The old bound for a leader that is silent for good is kept in a story of its own. |
| `Gone` after `Lost`; the longer last pause; `kill-during-recovery` | **As strict, stricter, and as first written.** Two pauses of 1 s remain. |
| The frozen, cut-off or deaf leader's ingress gets no clients (not listed above) | **Eased without cause, and restored.** The new bound on waits needs that, and the demand that no payment is lost did not. Both are now played. |
| Of the stories of live leaders, the one in which both followers restart was left out (not listed above) | **It belongs, and is back,** in `scenarios/live_callers.rs`, where the followers lead nothing. So its bound is no closed call at all. |
| A peer that stops reading: the bound is on its outbox, and no longer on its link's buffer (not listed above) | **A little looser.** The backlog has moved there. A link that took everything would still fail the demand that messages are dropped. |
| The mailbox's tests; the simulator's inbox; two more random handicaps; the new stories of restraint | **Stricter.** An answer must now pass the requests. A paused thread keeps 2,000 messages in each of two queues, where it had one. |
| The independent check's highest rate is that of answers, and no longer the rate offered (not listed above) | **The test was wrong, and the change is sound.** A step passes with half a second of queue, so the old figure could be 125% of capacity, of which no build can answer 85%. It does lower every surge and goal by up to a fifth. No share or limit changed, and all four scenarios failed again. One gap is as it was: a build that refuses early gets a low highest rate, and only twice the ordinary load is demanded of it. |

## Bad links

No story was changed. `Link::Cut` and `Link::Held` also stop what a relay would carry between the same two nodes, so each story stages what it did.
A `Flaw` is the new kind that can be gone round, and is one more of the random faults.

## A dead process writes nothing

The simulator let messages that were waiting for another write leave up to 3 ms after their process had died, which no real one does.
Once probes had shifted its dice, `a_leader_that_is_killed_closes_only_what_a_follower_had_acknowledged_and_one_that_comes_back_closes_nothing` closed 8 calls
where it allows 2: such an append came after the link had closed, so a follower took the dead leader back, and acknowledged a flush's worth.
Those messages now die with the process. The story and its limit are unchanged, and stragglers still bring messages from the dead in random runs.

**A second reader: the harness was wrong, and the change is sound.** A real driver holds those messages in its own memory, so they die with it. Only they are dropped:
whatever had left still arrives. The limit of 2 does rest on no append arriving after its link has closed, which is true of one connection, and need not be of a relay.

## Two stories of shared nodes, and the classes of messages

| change | why |
|---|---|
| The story of a stalled disk is back as first written | `13a1514` let its first write be 9 ms late where 3 were allowed, and this page omitted that. **It was eased, and the system was at fault:** see [the mend](replication-cost.md#one-follower-at-once-and-the-other-when-convenient). |
| The story of a damaged table ends both in an effect and in a plain step | `233b4ad` swapped the first for the second, so as to notice a result made of the failed read, and was not recorded either. The system passes both. |
| The test of a peer that reads nothing bounds the outbox, and not the link's unsent bytes | The backlog has moved there, and the link holds one write. The bound is the same. |
| A full mailbox lets the answer to an outside call pass its requests | It had to come last. That it is taken is demanded as before. |
| A simulated thread keeps 2,000 messages of work and 2,000 others, and a link 32 MiB of each class | As the real ones have a bound for each. There was one for all. |

A second reader compared `shared_nodes.rs` with its form before `13a1514`, and read the other tests.

| change | verdict |
|---|---|
| The stalled disk | **As first written,** line for line. The simulated link now counts its 3 ms from the last write, so the story is only as true as that likeness to the real driver. |
| The damaged table | **Stricter** than either earlier form, since it plays both. |
| The peer that reads nothing | **A little looser,** as judged above: nothing bounds the link's own buffer but the demand that messages are dropped. |
| The full mailbox | **As strict.** The request is still refused and the answer still taken, in an order that is still exact. |
| A bound for each class | **Easier by the room, and rightly.** The simulator must drop what a real node drops. Each bound can still be reached. |

## Admission

The changes of `1e5f20c`, with the verdicts of a second reader, who ran the stories.

| change | verdict |
|---|---|
| The story of a shard that keeps being late, and always catches up within 350 ms, demands no refusal where it demanded one | **The old demand is now forbidden,** since such a shard has room. The staging is kept, and every workflow that it returns must end. |
| A new story, of a shard that is sent five times what it can do, makes the old demands | **As strict on who is refused, looser on how soon.** The others all end, and so does the next for that shard. It counts refusals over 7 s, as the old one waited for 7 s, but does not say when they begin. |
| The burst behind a paused leader demands no refusal | **Likewise.** All 4,097 must end. |
| Seniority has a new story, in which it takes 3 s of trying where 20 ms did | **A weaker promise, tested in the harder order:** the newest now goes first, so the patient client comes before the newcomer. It is shown for a slow shard's line, and no longer for the home's own, though the code is the same. |
| That story's pause went from 1 s to 3 s and to 4 s, after it had failed | **The test was wrong, but the cure had a second of slack; tightened.** 1 s is below the rule, and 3 s is its very edge. It is now 3 s and 2 ms, and passes. |
| `Overloaded` became `Full`, `SlowShard` or `SilentShard` | **As strict.** The helper that accepts two reasons is used only to demand a refusal, never to rule one out. |
| The jittery host's first form is no longer ignored; `slow_network.rs` is added | **Stricter.** It is as `f07de74` restored it, with 12 ms and 85%. The form before any commit is known only from this page. |
| The other jittery story still asked for 25% at 20 ms | **The second form was missing, and is restored.** It asks for 50% again, and gets 98%. |

### What the reader found

By sending the crowd other workflows. `features/mixed_loads.rs` has the first four, and each of the first three failed without its mend.

| | seen in the simulator | now |
|---|---|---|
| 900 workflows that poll an outside, and an overload | A window learns only from runs that leave it, and these filled it. Nothing more was admitted, even 7 s after the overload. | A run leaves the lanes after a second, and keeps its place in the bound. |
| Workflows that first sleep for 10 ms, at twice the capacity | They took no place, so nobody was refused, and 9 s after the overload nobody was answered in time. | A run takes a place when it wakes. The usual wait is back after 6 s, but in the overload the p99 is still over 2 s. |
| A burst, while another shard is overloaded | That shard's refusals shortened the home's line: 282 refused. | Each lane remembers its own last refusal. |
| From 500 to 9,000 a second, with an outside that takes up to 3 s | 1,005 refused with room, since the bound allows for a call only once it has been answered. | [Mended](admission.md#long-trips), and the story runs as written. |
| One home at 8,000 a second from cold, with a flush of 200 ms | Workflows with no step, which add nothing to the bound, had 5% refused. Chains of five calls had thousands refused each second; raised by steps to 4,000 a second, none. | [Mended](admission.md#long-trips); the stories are in `features/long_trips.rs`. |
| 200 chains lost, while 6,000 others wait for an outside that does not answer | Copies of the others use up the budget. After 12 s, 28 of the 200 were still waiting. | A copy that cannot be paid for is [put off for a set time](admission.md#copies-that-cannot-be-paid-for). |
| The whole cluster restarts at 75% of its capacity | It recovers by itself. But goodput halves for 3 s when the homes go back to their own machines in the middle of the backlog. | Not mended. |

## The generator's retries and dials

The changes of `4f76d4e` and `2142320` to `examples/skylark/src/drivers`. A second reader read them, and ran neither form.
Only `bench`'s overload rows and `load --attempts` retry. No limit changed, and latency still counts from when a checkout was due.

| change | verdict |
|---|---|
| After a 503 a client waits as `Retry-After` says, up to 10 s, where it waited 1 s | **Fair, but easier.** It is what the documents ask of a client, and a build that always says 1 gets the load that it got before. But the cluster now thins its own retries, up to tenfold, and a client's later attempts may fall after the overload. So goodput and misses can't be compared with earlier figures, and show nothing about clients that ignore the header. The independent check's clients do ignore it. |
| The same, in `bench`'s "retries are worked off after" | **It can now hide more.** It goes by when the last retried checkout was due, and not by when it was answered, which two pauses can make 20 s later. "Back under 15 ms" counts from that moment, and such late retries come after the 7 s of load that follow the overload. |
| A client with no answer waits out the second since its last attempt began | **Easier, and reasonable.** It spun on closed ports, and so spent three attempts at once. Now they span 2 s, so a short outage is a delay where it was a miss, and a restarting cluster meets a thinner crowd. It also applies to a broken connection and to a timeout under 1 s. A timeout of 2 s is still retried at once. |
| A dial outlives its caller, for up to 5 s | **No easier.** The caller's timeout still holds, and more requests reach the cluster. Earlier failures to recover may have been partly the generator's. |
| A port that refused is not dialled for 10 ms | **Negligibly easier,** in every driver: a request goes to the next ingress, and the detour counts. |
| A `Retry-After` must be a whole number of seconds | **Stricter.** Any other 503 is now a finding. |

## The ingress's two rules

`e313ef7` replaced two rules in `crates/node/src/overload`, and rewrote their unit tests. A second reader read both forms, and ran the new.

| change | verdict |
|---|---|
| A saturated home is sent 1.1 times what it takes, where it was sent twice | **As strict.** The band is as narrow (2,100 to 2,300 for 2,000 taken), the demands on reopening are unchanged, and a new test shows that a silent home is not shut for good. But this home answers at once, so credit is spent a millisecond after it is earned. Real answers take far longer, and the test says nothing of how soon such a home is sent everything again. |
| An HTTP thread is behind at 200 ms, where it was at 20 | **As strict for the new rule, which promises less.** The same six cases are kept, and the edges are closer: 210 against 200, and exactly a second. A thread that stays 190 ms behind now refuses nobody. Neither form had a wait just under the target, so the old target would have passed too. That case is added. |

### What that reader found

All in the simulator, but for the first, which is a unit test.

| | seen | now |
|---|---|---|
| A client that gives up within 1.4 s, while refusals are held | Its refusal was never counted, so the metrics missed the worst of an overload. | It is counted before it is held. |
| Five calls side by side, of up to 2.4 s each, at 4,000 runs a second | 19,507 refused with room. The bound allowed for the mean call, and a run waits for the slowest. | Only the last of the chains that set out together is timed. None is refused. |
| A bottleneck of 1,000 steps a second, offered 3,000 through three homes | Their bounds are 4.6 s of its work. A window holds for 3 s, is dropped, and does not come back. Runs become overdue and give up their places, and goodput falls to 187. With the load at 500 it is still 0 after 15 s, and the queue grows by its copies. | [Mended](admission.md#heavy-steps). Its test in `overload.rs` runs, unchanged, since `30031e1`. |
| 1,000 mails a second for a dead outside, and two payments a second on the same shards | The shards seem silent, and the mail takes every probe. All of 30 payments were refused. | Mended: each workflow has its own probe of a silent shard. Its test in `mixed_loads.rs` runs, unchanged, since `30031e1`. |

The simulator charges a copy as much as a step. At a twentieth, the heavy steps still fell to no goodput, but their queue then shrank. Two mends were tried.
Neither stranding nor copying a chain while earlier ones are still coming back let three homes recover, but left their goodput at 376.
Cutting the bound to half a second of work when a queue shows, and letting it grow by 1% a tick, kept it at 1,000, and 3, 10 and 40 homes recovered. But when a delay that
pings do not see rose to 800 ms, 2,408 were refused with room, where none is now. And 40 homes that were offered ten times the capacity still built a queue of 30 s.

## A story that sent nobody

`nor_are_they_after_a_minute`, in `long_trips.rs`, was first written (`30031e1`) at 300 a second. `Crowd::come` rounds a rate down to a multiple of 500, so it could not fail. At 500 it failed, and the system was mended.
A second reader read `660d8ec..7414cd7`, and ran nothing. **Stricter, and no test was eased:** the rest only adds a story and takes `#[ignore]` off three.
No other story is empty: every rate is a multiple of 500, or 0 for a rest. But `come` still takes a lower one without complaint.

## Order counts in a list

[The bug](bugs/different-inputs-join.md) was demanded by one line of a test.

| test | change | verdict |
|---|---|---|
| `a_request_that_is_sent_again_joins_under_any_build` | It had a value's sets written in two orders by one type, and demanded that `serde_json::Value` join them. That type keeps order, so this is `[payer, payee]` joining `[payee, payer]`. It is now given the first request again. The typed lines stay, and it also demands the same of replays and keys. | **The old demand was the bug. As strict** on a request that is sent again, and stricter on replays and keys. |
| `a_grid_of_zeros_is_read_only_a_few_times` | At most 4 reads, where it allowed 64. | **Stricter.** |

## Storage: frames with stamps, and folders that are set aside

- `crates/storage/tests/recovery.rs`: `SEGMENT_BYTES` goes from 90 to 122, since each frame is 16 bytes longer. A segment still holds two ten-byte flushes and no third.
- `a_folder_that_cannot_be_trusted_starts_empty_and_keeps_files_that_are_not_ours` demanded that one flipped byte of `identity` empties the folder, which was
  [the bug](bugs/unreadable-identity.md). Its successor demands the same empty start of a missing or unrecognisable file, and also that the data is kept. Another demands that a flipped byte costs nothing.
- `a_node_whose_disk_fails_steps_down_and_comes_back_in_the_same_process` moved a node's folder away, and expected the node to make a new one, which is
  [how an empty cluster was founded](bugs/folder-away.md). Now it demands that none is made, puts the folder back, and expects the same recovery.
- `a_damaged_table_is_rebuilt_while_its_node_goes_on_with_the_other_shards` also demands that the table is kept, and that the log and `status` say so.

**As strict** for the first, and **stricter** for the rest: both old demands were the bugs, and each successor also demands the data.
The test of "any one byte" of `identity` flips only every fourth.

## A growth beside a dead machine

| change | verdict |
|---|---|
| The story in `checks/stories` demanded that the first `grow` succeed, though it names a dead machine as a home for shards, and so cannot be done as asked. It may now refuse, if it says that nothing was changed and the shards are as they were. The story then mends that section, as the refusal says to. Every later command must still succeed, and now the three shards must exist at the end too. | **Fair.** A refusal is the mend that was asked for, it is checked to have changed nothing, and the end is stricter. But the story has only a machine that has been *replaced*. One that is dead and still a member, as it stays in a cluster of three, is let through, and its new shards wait for an override. |

## A shard with a diverged replica no longer serves

Four stories of `scenarios/divergence.rs` demanded that the shard go on saving work beside a diverged replica, which is
[the bug](bugs/serves-after-divergence.md). They now demand that it does not answer, and says why. They also compared the commit index that two boots
logged, to show the disk untouched. The second boot now meets no leader, so they restart the shard from that disk and count its rows
instead, for which each step writes a row of its own. That an emptied disk brings the replica back is still demanded.

**Stricter.** The old demand was the bug. Getting all ten rows back shows more than two equal indexes did, and the shard must still save work once the disk is emptied.

## A rare path that sixty seeds reached by luck

`mixed_builds_keep_every_promise` demanded that some seed pause a run in the build before a patch. Only a fifth of its seeds have that pair of
builds, and a change to the protocol left none that did, with no promise broken, while 600 seeds paused 283 runs so. Its seeds and
checks are unchanged. That one demand has moved to a new sweep of eighty seeds with that pair alone.

**As strict.** No seed, fault or checker is gone, the path is still demanded, and eighty more seeds are judged.

## Skylark's records have the run in their keys

`simulation/audit.rs` took a record's key for its checkout's id. Since [an id may be used again](bugs/reused-checkout-id.md), it now takes the id out of the key,
and also demands that no service has two records of one checkout.

**As strict.** One record for each id used to follow from the key, and is now demanded.

## Ports for the nodes of `blocked_threads`

The system picked each port, which was then let go until its node listened, and in one run of six a node could not start. They now come from
below the system's range, on a loopback address of the process's own. No workload, limit or demand has changed.

**As strict.** Only the addresses differ.

## Other changes that came with the mended bugs

A second reader read every change to a test, checker, workload or mutation from `a0c8ccc` to `da63459`, and ran nothing.
The tests of `2e64d1c` keep their demands. Five mutation patches only follow the code that they break.

| change | verdict |
|---|---|
| [The test of hundreds of links](bugs/unsteady-handshake-test.md) stops the lobby's clock | **Eased,** though the old limit did depend on the host. A handshake had 2 s, and now has the test's 20. So a lobby whose budget held a burst of dials past 2 s would pass, while a real node failed its first dials. Nothing bounds that wait in a burst now. |
| [The sweep of splits](bugs/unsteady-split-sweep.md) has 400 seeds | **Stricter on promises,** with the old 100 among them. The rare paths have four times the chances, which is right for a demand on luck. |
| `failed_over_since` and `changes_of_leader` pass over a shard whose incarnation is 0 in either look | **Stricter for the chaos checker, eased for `bench`.** A first incarnation is no longer 1, so something had to change. But a shard that is silent in the first look and then fails over used to count against "no elections", and no longer does. Such a look should be taken again. |
| The errands' audit excuses a hold whose undo never works, if its run's failure says so | **As strict on all the old errands,** since only the new one makes such a hold, or one that may or may not be there. **Loose on the new:** the word "stuck" anywhere in the reason, even a child's, excuses every such hold of the run. |
| New errands take some draws from holds and children, and some signals race the start or have another name | **Wider.** Every old errand is still drawn, those two about a third less often. |
| The checkers know a signal by its name and id | **Looser, rightly.** Two names with one id are two signals. Its acknowledgement must now match the name too. |
| The checkers compare inputs through the application's types | **Stricter,** as they see a permuted list. But they ask the runtime's own code what is a set, so a mistake there fools both. Only the direct tests of `value/meaning` and `values.rs` would see it. |
| The model of calls lets any leader say that it never called, and `SpeaksWhileLeading` now means calling after that | **Stricter.** The sound model has every old step and more, the flaw has the same runs as before and must still be refuted, and the new path must be reached. |
| The model of rejoining has overrides, and demands its bad-disk paths only if a disk may go bad | **As strict** for the old searches, which all have one. The new ones assume that no disk goes bad during an override. The search that shows it safe with former members up is among those that are ignored for their size. |
| `53fd173` puts off checkpoints in the story of an override just after a move | **Stricter.** A checkpoint saved the commit whose absence the story is about. Nothing else differs. |
| `an_hour_of_failed_recovery_elections…` passes since elections back off | **Unchanged, but it no longer reaches its bug.** `the_failed_elections_of_a_node_that_keeps_restarting…` does: it makes the same demand, and fails unless the terms have leapt as far as an override's. |
| `free_ports` tries no port twice | **As strict.** |
| Two tests that were ignored are expected to fail | **Stricter.** They run, and must fail in their own way. |

### The stories, against the scripts that first showed their bugs

| change | verdict |
|---|---|
| The two stories of overrides ignore the command's exit code | **Eased in the first,** whose script demanded 0 of every override. The data and the leaders are still demanded, so what it misses is a command that restarts a shard and reports failure. The second's script ignored it too. |
| `a_restart_under_load_while_the_gateway_is_away…` | **As strict on closed payments, and narrower.** It aims at the leader of `payment`. But its script also audited the books, and demanded that nothing be rolled back. |
| A planned stop may take longer than 4 s | **A weaker promise, rightly:** a charge may take 10 s, so 4 s and "no call is closed" could not both hold. But the check that a stop takes under 7 s has no successor. No test holds a node to the new limit of its calls, 4 s and twelve flushes. The nearest is 15 s, in the story of Ctrl-C. |
| `a_certificate_without_the_secret_takes_no_link` | **Stricter.** Three proofs must really be passed on, where any broken connection counted as a refusal. |
| The two stories of a partial restore accept a cluster that waits or refuses | **As strict.** So did their scripts, and that is the mend. But a cluster that never gets ready gives the story no token, so its 40 questions can get no 404. `features/backup.rs` and `processes/backup.rs` demand the waiting, and the reason. |
| `the_deepest_input_that_is_acknowledged_ends` accepts a 400 | **As strict,** as its script did too. But 99 levels are now refused like 100, so neither it nor its control starts a run. Only `values.rs` sends the deepest input that is taken. |
| A known issue that shows `by_chance` | **It cannot fail,** even for another reason than the one expected, or if it is never set up. And stories that need more cores than there are are left out, with `CI=true` too. |

## Put back after that reading

Each of these only adds a demand.

- A burst of twenty dials is held to the real 2 s of a handshake, beside the test of hundreds.
- `bench` takes its first look again if a shard is silent in it.
- The override story of two sound members demands that each `override` succeeds.
- The restart while the gateway is away demands that nothing is rolled back, and that charges, checkouts and seats agree.
- The story of the missed restore has the token even if the cluster waits, so it can see a 404.
- The control of the deepest input is 64 levels deep, and must succeed.
- The errands' audit needs one mention of a failed undo for each hold that is stuck.
- From earlier: a silent peer must again be given up after 2 s, within 4 s and not 20. And a peer that stops reading is bounded in its link's buffer and its outbox together.

## The checkers compare inputs as their type reads them

They also demanded the same JSON apart from order, and so [failed an honest upgrade](bugs/checkers-refuse-new-field.md). Within one build, whatever a type
writes and reads again is compared as before. Where the type cannot read an input, the JSON still decides.

**Slightly eased, and rightly.** Two inputs that differ only in what the type drops on reading now pass as one, as `values.md` says. The price is that
the checkers lean on the runtime's own reader alone, with no second opinion from the JSON. `value/tests/near_misses.rs` holds that reader to `==`.

## Another input no longer joins a run whose own cannot be read

`a_run_whose_input_panics_is_paused_and_any_request_with_its_id_joins_it` demanded that another input join, and be a conflict once the build was
mended, which is [the bug](bugs/different-inputs-join.md). Its successor demands that the same input joins, that the other gets a 503 which says why, and the
same conflict afterwards. The unit tests' `same_as` now means "is no conflict", which for an unreadable input is that 503.

**Stricter.** The old test demanded the bug, and the new one demands three answers where it had two. `same_as` would pass a 503 where it means a join. Made to
demand a join, it fails two tests and no others, each first at an input that its type cannot read.

## A status that met a handover

The last line of `a_damaged_table_is_rebuilt_while_its_node_goes_on_with_the_other_shards`, which came with setting data aside, ran `status`
once and demanded exit 0. On a crowded host it once met a shard with no leader, most likely as the lead went back to the rebuilt node. It now
waits for a `status` that exits 0, as the test does four lines earlier, and demands the same words of it.

**As strict.** The same exit code and words are demanded of one run. It may take 60 s to come, but the test is not about handovers, and its demands on the log come first.

## The other changes since that reading

Read by someone who made none of them.

| change | verdict |
|---|---|
| All of "Put back after that reading" | **Stricter.** No limit, load or seed is loosened. |
| The sweep of lasting faults has `excuse_lost_votes` | **It eases no older test,** since only that new sweep reads it, and everything must still end once faults are mended. But it is **wider than [its known issue](bugs/trust-given-up.md).** It excuses a voter that was merely asked, if any link among the members is cut or the caller has restarted. So the sweep would not see a restarted caller take a sound quorum's votes too soon. Only the stories in `scenarios/stalls.rs` guard that. |
| The story of another order's charge after a restore | **Stricter** with the fake gateway: the same order must now be booked. With a gateway that does not compare it is a new expected failure, so [that bug](bugs/restore-other-charge.md) is mended only in part. |
| `a_step_that_calls_exit_ends_one_node_at_most` | **As strict.** It now demands the promise, and is marked as failing in those words. |
| Simulated nodes are told that they have 64 GiB, and the ingress's tests 1 GiB | **As strict.** No older test had a bound on memory. But no random seed meets that bound: only `features/memory.rs` does. |
| The marks are off two stories of memory, and off `parked_copies.rs` | **Stricter.** Their loads are unchanged. |
| The mutation of the commit probe | **As strict.** It follows a renamed call. |

### Documents that promise less

| where | what | why |
|---|---|---|
| `security.md` | A client with a token that waits for an answer can be cut off, past a third of the memory. | The bound on memory needs it only against a client that reads no 503. An honest connection that is among the largest is closed too. |
| `guarantees.md`, `workflows.md` | Starts, signals and children are also bounded by memory. | That is the fix. |
| `values.md` | An input that cannot be read gets 503, and no longer joins. | That is the fix. |
| `workflows.md` | A parent whose id is used again gets a retryable failure for a child that another run still needs. | That is the fix. |
| `runbook.md` | A new cluster needs every node. | It did before these fixes too. |
| `backup.md` | Another order is confirmed on a charge unless the gateway compares. | It is a known issue. It still promises more than before these fixes. |
| `design.md` | A request may be refused without a wait once a window has lasted 3 s. | No reported bug asked for it. It is the cost of [keeping the line short](bugs/overload-by-luck.md). |
| `workflows.md` | An undo does not wait for a child that was spawned, or joined and left. | No reported bug asked for it. It narrows a sentence that came with the fix of undos, to what the code does. |
| `security.md` | An unknown caller with a certificate and the secret may tell of a growth, from any address. | No reported bug asked for it. It narrows "each end checks" to what the code does. |

## A shard whose stores are all slow

**Eased** by `54835e4` (read, not run). In `rebuild_under_load.rs` this case lost its 4 MiB bound on the log, and recovery went from 45 to 90 s, for one slow store too. The new check passes if one of 2,400 workflows is unfinished.

[The fix](bugs/store-falls-behind.md) does not justify that. Empty entries "take no room". Keeping a leader may let more work in, but no measurement is given. No other test was found that bounds log or memory with all stores slow.

To restore: assert `longest < MOST_LOG_BYTES` and wait 45 s. If either fails, mend the product, or justify a measured limit that holds when the slowness lasts twice as long.

Both have since been put back. The wait of 45 s passes. The bound does not, so it is now an expected failure of [that bug](bugs/store-falls-behind.md).

## The story of a folder from an earlier life

`checks/stories/stories/disks.py`: `a_folder_from_an_earlier_life_replaces_no_sound_replica` began its cluster again by emptying each node's folder.
[That now halts the cluster](bugs/own-folders-away.md), so it removes `had-data/` too. The two lives, and what is demanded of them, are the same.

**As strict.** Without that line no second life begins, and the story could not reach its bug. The halt has a test of its own.

A second reader was asked whether the reproduction that it was made from [could fairly pass as written](bugs/unused-cluster-halts.md). **It could not.** It deletes every node's `data` after 410
confirmed visits, and needs a cluster that is well. What it leaves in `DIR` is just what moving those folders away leaves. So a build that began again there would also do so for a missing mount, which is
[lost data](bugs/own-folders-away.md). With `had-data/` removed too, and no other change, the reproduction shows its bug in the build before the fixes, and none now.

**The story was as strict, and is now stricter.** It has the same steps and had the same demand. But both took silence for a pass, whatever its cause, and on a crowded machine the story passed so in one
of four runs of the build with the bug. After silence it now empties the stranger's folder, and demands the 61st visit.

Since [the plan alone guards a cluster](bugs/only-the-plan-left.md), removing `had-data/` no longer begins a second life. The story now also puts the file `unused` back, and so must
a copy of the reproduction. No other step, and no demand, has changed. **Verdict: as strict.** The file only lets the second life begin, and goes with that life's first visit.
So it is not there when the old folder comes back.

## The operator of the random seeds

An override [now stops](bugs/override-former-members.md) at entries that may or may not have committed, unless it is told to go on. The operator in
`crates/simulator/src/run/overriding.rs` always tells it so. That is exactly the order that it gave before, so every seed runs and is judged as it was.

**As strict on what is lost, and eased on what restarts.** No seed sent the plain order any more, so it could have refused everything. After an outage the
operator now gives the plain order again, and adds the flag only on being told `InDoubt`. 1,500 seeds pass so. Among the faults it always adds it, as the
order that does more. That a plain override of sound disks may be refused is the fix's cost, and the guide says so.

## A grant keeps its voter's trust

| change | why | verdict |
|---|---|---|
| `a_replica_that_has_granted_a_recovery_election_stands_in_no_election_until_it_hears_from_the_winner` is replaced by `a_recovery_election_that_is_won_late_spoils_nothing_that_its_voters_have_done_since` and `a_voter_that_has_granted_a_recovery_election_refuses_a_candidate_whom_that_election_left_out` | It demanded the very wait that is [the bug](bugs/trust-given-up.md), and no fix could pass both. The first new story has the same faults, lets the late election be won, and demands that nothing is lost. The second demands the part of the old rule that safety needs. | **Fair.** The faults and the checkers are the same, and a commit between the grant and the win is new. |
| The mutation `grant-keeps-trust` is replaced by `grant-pledges-nothing` | The old break is now the rule. | **As strict.** The second story fails with it. |
| The model's flaw `GrantKeepsTrust` is now `VoteForAnyBootAlone`, and its test is renamed | It is the same search. The flaw always included counting an earlier boot's votes, which is what does the harm. | **As strict.** The bounds and the property are the same. The search that needs the pledge is ignored for its size, so in CI only that story guards it. |
| `excuse_lost_votes` is gone from the sweep of lasting faults, and a learner that is cut off from the leader alone explains no wait | Both only make it stricter. | **Stricter.** |
| That sweep takes the two voters that stay for a quorum, while the other two share a machine | [They now are one](bugs/two-voters-in-one-domain.md). | **Stricter.** It mends fewer faults before it demands progress. |

## The audit after a bad link

| change | verdict |
|---|---|
| After the last bad link, the independent check keeps its ordinary load going for 3 s, where it was 1 s, and only then begins its audit. The audit's 2,000 reads at a time had been judged as if the link kept them, and [failed a run in which no link was harmed](bugs/bad-link-on-a-crowded-host.md). The limits and the span that is judged are unchanged, and its last second now has new checkouts in it. | **Eased, and put back.** The timing changed after a failure. A burst of reads just after a mend was no longer judged, and the minute for checkouts to end began 2 s later. Nor was the test shown to be wrong: the run with no link harmed had 0.72 cores, where it needs two. As it was, it passes. |
| Three new scenarios make planned changes after crashes. Before each change the check looks up the checkouts whose clients left, so that the judge, which is unchanged, knows that they had ended. | **New, and eases nothing.** No older scenario looks them up. One that has not ended in a minute is a defect. |

## Seniority in the home's own line

| change | verdict |
|---|---|
| The story that `1e5f20c` moved to a slow shard's line is back for the home's, in `bottlenecks.rs`. The patient client must pass a newcomer that came before it, as then, and also one that came after it. It has tried for the 3 s that the guarantees name. The ingress's part is in the story `get_in_first`, on real processes. | **Stricter** than the story that it follows, with one more newcomer and a second less. |
| `6f8c508` changed the waitlist, and deleted `a_full_home_lets_in_a_client_that_has_been_trying_ahead_of_a_newcomer` without a word. | **Put back,** and it passes. The story above is much like it, but overloads two shards and not one. |

## Every commit since `a0c8ccc`

Someone who made none of them read each commit's changes to tests, and not only the two ends of the range. Up to `0be5b50` that was done for the tests
that were added in the range and changed later. It found no easing that is not recorded above. These had no entry:

| change | verdict |
|---|---|
| `34e9590` has the story of an earlier life begin its first life from empty folders too, and wait after each restart | **As strict.** Both lives then use the same incarnations, which is what makes one pass for the other. |
| `5762c9c` adds slow stores to the lasting faults | **Wider.** Its seeds moved, and each older fault is drawn an eighth less often. |
| `6a76977` gives the bank of `restore_doubts.rs` a third answer | **As strict.** Only a call ever counted as a repeat. |
| In `features/backup.rs`, a recall's outside says that it may be repeated after a restore | **As strict.** The older tests pass without that too. |
| The marks are off the tests of an override in doubt, a third replica that dies, four voters, slow stores, a line of children, growing runs, forged entries, scattered items, `exit`, a silent leader, a stopped shard's call, a deleted row, a tuple, seniority and a cold start | **As strict.** No load, limit or seed differs, and the line of children has one demand more. The override and the tuple pass by a refusal, which their bodies always allowed. The story after the override's demands that very refusal. |
| The `cluster` fuzzer keeps its entries, and no node of its cluster may end. The simulator fails on any stopped replica | **Stricter.** |
| Three mutations follow the code that they break | **As strict.** The two that differ by more than a name were run, and are still caught. |
| The model of rejoining has pledges and joint quorums, and that of calls two more flaws | **As strict.** The older searches keep their bounds and properties. |
| The crowd's retries and the outside's queue can be set. The shop has one more workflow. Clusters begin their search for ports in different places | **As strict.** No older test sets them, or demands anything else. |
| `a_backlog_of_clients_who_never_give_up…` was first written at 95% of the capacity, and is at 90% | **It hides nothing.** It is expected to fail at either. |
| From there to `c1bef02`: a sweep of a moving shard, a move backwards in the model, more stunts and plans, and a restore that traces ancestors | **As strict.** They only add. The older sweeps draw as they did, and the older searches have neither new step. |
| The new story of an outside's large answers has one call answered before the rest begin | **It steps round what is left of [its bug](bugs/runs-that-grow.md),** which is now an expected failure. |

Three more pages said *Mended* and admitted a remainder. [A panic's message](bugs/invisible-characters.md) is now mended too. [Seniority](bugs/seniority.md) and
[the excuse for slow code](bugs/excused-for-everything.md) have expected failures.

### Documents that promise less since `0be5b50`

| where | what | why |
|---|---|---|
| `guarantees.md`, `design.md` | Runs that have begun may wait for memory, and a late step for word from its home. | Those are the fixes. |
| `backup.md` | An idempotent step of a run that began after the backup fails in doubt. | That is the fix. |
| `values.md` | A tuple that skips only its last field is refused. | It is the cost of refusing the others. |
| `runbook.md` | An override may need `--even-in-doubt`, and emptied data folders begin no new cluster. | Those are the fixes. |
| `workflows.md` | A parent whose child was put off asks again after up to 45 s. | Nothing promised less, but it is a warning and no mend. |
| `README.md`, `workflows.md`, `tutorial.md`, `runbook.md` | A timer needs a leader, a crash can close a call, and a restart waits for the coordinator. | Each sentence now has a condition that another document already gave. |

## Tests that went by the host's clock, and tests that passed without their fixes

| change | verdict |
|---|---|
| [The test of a full link](bugs/unsteady-lobby-tests.md) turns off the kernel's limit of 2 s on that link | **As strict.** It demands an order on a full link, and no time. The load, the order and the 20 s are the same. What follows the kernel's limit now has a test of its own. |
| The test of a burst of dials holds the lobbies' work and their waits for budget to 2 s in all, where each handshake had 2 s of real time. A new wait of any other kind would have the test's 20 s | **Eased, and put back.** A sleep or a missed wake-up of 2 to 20 s would have passed. It now also holds the real time to 2 s, less the waits for a core. That is as strict on a quiet host. On a crowded one the waits of 22 threads overlap, so more is excused, but never their work or their budgets. |
| The test of requests with a closed window waits up to 30 s in all for its five hang-ups, where it waited 3 s for each of seven. It still allows two to stay | **Eased, and put back.** At the very most the old test gave the first hang-up 9 s and the fifth 21 s. Each connection has its 3 s again, less only the lobby's waits for a core. |
| [The test of floods](bugs/unsteady-flood-test.md) begins once the leaders are in place | **As strict.** The floods, their length and the demands are the same. The flooded node now always leads something. |
| `slow_code_ends_on_a_node_with_one_thread` also counts how often the code began. With no excuses it passed, after 17 tries | **Stricter.** It only adds a demand. |

Each fix of [a node that was taken for new](bugs/lost-data-taken-for-new.md), [a restart past rot](bugs/restart-past-unread-rot.md), [forged entries](bugs/forged-entries.md),
[a named sender](bugs/named-sender.md), [short tuples](bugs/skipped-field-comes-back.md) and [tuples read as lists](bugs/tuple-read-as-list.md) was taken out, a part at a time.
Their tests failed for ten parts of thirteen. The other three now have tests too: that a shard with rot stays unchecked, that `/v1/cluster` passes this on, and the guard
round a leader that has already taken over.

## Tests whose staging a fix has changed

| change | verdict |
|---|---|
| `calls_after_a_kill_that_seems_unsettled` learns that the kill is durable from the run's own client, since [the kill's reply now waits](bugs/call-after-kill.md). The moment, the faults and the demand are the same | **As strict.** That answer waits at the barrier for the same ending. Waiting for the kill's reply would have put the crashes 8 s later. |
| `a_second_cluster_that_was_begun_…` and the stories of founders that are installed afresh also delete [the notes of growth](bugs/second-founding.md), as an installation does. With the notes no second cluster would begin, and they would test nothing | **As strict.** The knocks and the refusal between two clusters are tested as before, and the expected failure still shows what is left. The old staging, with only the folders gone, has a new test. |

## Every change since `70a113a`

Someone who made none of them read the changes to tests, harnesses, models and CI, and gave the verdicts of the last two tables. Nothing was run for this. No test was deleted,
and no checker or sweep was changed. These had no entry:

| change | verdict |
|---|---|
| `.ci/run` makes the release build beside the lints | **As strict.** It runs the same commands, waits for that build before any test, and fails with it. |
| The marks are off the tests of a short stop after a kill, a sudden rush, a flood after an outage, expired ancestors, an outside's first answers, a race in a shortage, a slow disk beside slow steps, an untagged pair, a patient client, `_exit` and eight shards on a small node | **As strict.** No load, limit or seed differs. The pair passes by a refusal, which its body always allowed. The short stop passes because the kill's reply comes later, so that stop now lasts about 10 s. All but the ancestors and the race have a harder successor that is expected to fail. |
| The simulator's clients send an order again with its aim | **As strict.** It is what a real ingress now does. Only one story hangs up, so no random seed meets that fault. |
| `lose_log` also removes the note of the last flush that ended | **As strict.** Otherwise the new rule would have hidden a break of the one that the older story guards. |
| The model of rejoining has a fifth replica, a narrowed search and five bits for an entry | **As strict.** The narrowing and the copying of whole logs apply only to the new search. With one move, each step is offered just as before. |
| A restore's terms are given as text, and it traces no ancestors. `Calendar::book` and one mutation have one more argument | **As strict.** They follow the code, with the same values and demands. |
| `a_flood_of_strangers_takes_bounded_room` allows 100,000 ids in a new set | **Looser, rightly.** Its old demand stands, but the whole may now be half as large again. That is [the fix's cost](bugs/seniority.md#cost). |
| A simulated node's cores and an outside's delay can be set. The shop has another route and more stunts, and `shortage.rs` another effect | **As strict.** The older tests get the old values, and use none of these. |
| The mark is off `nor_in_a_start_that_has_no_body` | **As strict.** Nothing else in it differs. |
| The story of an earlier life no longer takes silence for a pass | **Stricter.** Whatever failed before still fails. |
| The stories of a founding share their staging with a restored shard's | **As strict.** The same steps come in the same order. |
| The new tests of a step that takes much memory go on taking it until the node has noticed | **They step round a quicker death,** which [the page](bugs/poisonous-run.md#what-is-left) lists as left. Only the bare system call has an expected failure. |
| The new tests of races in a shortage use `flow.race`, with a few rivals | **They step round** a workflow's own combinators, and more than sixteen rivals. [The first](bugs/race-in-a-shortage.md) is now an expected failure, and the older race is as it was. |
| The new story of an order with a body uses a generated route | **It steps round** a route of the application's own that leaves its body unread. That is [now mended](bugs/hang-up-behind-bytes.md), but for a long body, which is an expected failure. |
| `a_backlog_of_clients_who_never_give_up…` is unchanged, though `Retry-After` is not | **It hides nothing, but could not show a fix.** Its clients come back in a bunch, so it fails even if refusals are free. Only a model in `retry_after.rs` tests the new rule. |

### Documents that promise less since `70a113a`

| where | what | does a fix justify it? |
|---|---|---|
| `guarantees.md` | A new or restored shard serves only once it is in the register. | Yes: lost data, [of the one](bugs/serves-before-registered.md) and [of the other](bugs/restored-shard-unregistered.md). |
| `backup.md`, `runbook.md` | A machine that is restored again is a bad disk, and two halt their shards. | Yes: [lost data](bugs/restored-again.md). |
| `backup.md` | Every digit of a listed number counts. A run with over 32 ancestors is held to strangers' terms. | Yes: wrong answers, [one](bugs/long-numbers-pass-for-same.md) and [the other](bugs/terms-miss-live-children.md). |
| `runbook.md` | A cluster that has never had work begins again if all its data is gone. | Yes: [it halted](bugs/unused-cluster-halts.md) with nothing to lose. |
| `growing.md` | A command gives up if nothing moves *forward*. | Yes: [it never ended](bugs/command-never-gives-up.md). |
| `design.md` | In a lasting overload, `Retry-After` grows sooner. | Yes: [the backlog](bugs/refusals-outlast-cause.md). It is still 10 s at most. |
| `workflows.md` | A kill's reply may wait 8 s, and get a retryable error first. | Yes: [calls after a kill](bugs/call-after-kill.md). Those that can still follow are a known issue. |
| `workflows.md` | A new leader makes few calls until an effect's first answer. | Yes: [a crash](bugs/runs-that-grow.md). |
| `workflows.md` | A kill from outside can now be laid to code that was taking much memory. | Yes: [such code took down each leader](bugs/poisonous-run.md). |
| `workflows.md` | An earlier try of a refused order can act until an ingress has seen its hang-up. | No, but nothing can tell such a try from a new request. [The fix](bugs/hung-up-order-acts.md) does all else. |
| `workflows.md` | In a route of your own, it can also act if a long body was left unread. | No. It was a known issue, and [is now mended](bugs/hung-up-order-acts.md). |
| `workflows.md` | A parent may wait 45 s if word of its child's end is lost, at each level. | **No. It is a warning,** though no time was promised. [One cause](bugs/dropped-result-of-a-child.md) is mended. |
| `runbook.md` | Only `flow.race` lets rivals go first together, and only sixteen. Large signals wait in a shortage. | It promises more than before, and the signals' wait was [a recorded cost](bugs/signal-memory.md#cost). Other races can still wait for ever, which is [a known issue](bugs/race-in-a-shortage.md). |
| `values.md` | In an input with a flattened struct, a new field that is skipped while empty counts, so a retry that fills it conflicts. | Yes: [a different input joined](bugs/skipped-field-joins.md). |
| `drivers.md` | One load generator that is away holds up the others' charges. | No. It is [a known issue](bugs/one-gateway-of-several.md). |
| `design.md` | Only Raft's appends always go directly, and not all replication. | It catches up with [an earlier fix](bugs/cut-link-and-restart.md). What is relayed is now signed. |
| `tutorial.md` | The request after the crash is retried. | It was untrue: a node that is down refuses connections. No guarantee changes. |

## Hang-ups behind a full socket

| change | verdict |
|---|---|
| The mark is off `and_behind_more_than_the_socket_takes_in`. Its helper takes any request, and reads the answer of a client that stays | **Stricter.** The older tests send the same bytes and demand the same, and the hang-up comes at the same point. |
| The helper of `hang_ups.rs` gives the socket a larger buffer, and waits until all has arrived. The older tests send the same bytes | **As strict.** Their 30 KB fit either buffer, and they pass with the old helper too. All pass with the buffer at Linux's usual limit of 208 KiB. |

## A fourth voter that is only in a log

| change | why | verdict |
|---|---|---|
| Where a shard needs a recovery election, the sweep of lasting faults now also mends a dead node or a hung disk of a learner whose promotion is on a voter's disk, and neither committed nor overwritten (`half_promoted`). | It already mended those of the committed voters, since that election needs them all. It needs [this one too](bugs/hung-voter-unnamed.md). The sweep still goes by the disks and not by what the cluster says, and a story holds the wait, its report and its remedy. | **It demands less, and the old demand was wrong by the sweep's own rule.** That rule excuses the wait if the promotion has committed, and with one old disk the three cannot know that it has not. Only a new rule of voting could serve in both cases. But the wait is real, and the story takes it for right. So the old demand is kept as an expected failure, `the_old_three_do_without_a_fourth_voter_…`, under [the bug that it belongs to](bugs/second-restart-waits.md). The new excuse was not used once in seeds 0 to 1,499 on a cluster that has grown. |
| In the model of a founding, the coordinator may be overridden, and `WORK_LASTS` is asked only of executions in which it was not. | Those are all that it had before. The new ones had a property of their own. | Undone with [its fix](bugs/unfounded-shard-halts.md). The model is as it was, and the test of that bug is an expected failure again. |

## The sweep of young shards

At first `scenarios/young_shards.rs` demanded an answer after any slip on one disk. Five of 3,000 seeds halted, and it then came to count a founder that had never been trusted in this life as a second bad disk.

**Verdict: the first demand was wrong, and the change is fair.** All five were traced: 654, 1155, 1786, 2600 and 2725. In each, an override started the shard without a founder that was down or cut off.
That founder never got an entry, so its disk was still empty (1155) or as the restore had left it. The slip then took one of the only two disks with the shard's later entries.
Nothing tells this from two slips, for which [a shard must wait](bugs/two-empty-disks-wait.md). Each said `HALTED` for bad disks, and none answered.

The excuse is a little wider than that, since it does not ask why a founder was left out. But the sweep still demands an answer where there is no slip, and the demand that no rows are missing was never touched.

## The other changes since 2077946

Someone who wrote none of them read the whole difference. No test was removed, and no limit, timing, workload or seed of one was eased. The one checker that demands less is [the sweep of lasting faults](#a-fourth-voter-that-is-only-in-a-log).

| change | verdict |
|---|---|
| The test in `shard/workflows/inputs.rs` expects `Ok(None)`, and not `Ok(())`. | As strict. `compare` now also gives the journal's input if that is to be used, and `None` is the old outcome. |
| The mutation `replay-ignores-inputs` follows that line. | The same mutation. |
| The test in `application/branch.rs` asks for a relation, and not for yes or no. | Stricter: the same pairs, and those that are no rivals may not be joined either. |
| The marks are off `nor_for_ever_behind_a_crowd…`, `four_voters_in_a_line…` and `so_do_runs_that_race_them…`. | Stricter. Their bodies are unchanged. The last has a new expected failure beside it, for six sides. |
| The marks were taken off `nor_by_a_leader_that_was_stopped_and_replaced` and `nor_does_damage_to_a_shard_that_has_never_served`, and put back when their fixes were undone. | Both are as they were. |
| `a_stop_waits_for_a_charge_that_is_under_way` became a helper, which times the stop. | The same steps and demand. `resume` used to make that stop. |
| The tests of `handle.rs` and `mailbox.rs`, and the fuzzers' node, pass a size of memory or an empty load. | As strict. Only requests over 1 KiB count, and the fuzzers' node has room for 128 MiB of them. |
| Helpers were split or moved in `undos.rs`, `stuck_homes.rs`, `four_voters.rs`, `unread_bodies.rs` and `hostile.py`. `shortage.rs`, `full_queues.rs`, `poison.rs` and `awkward.rs` have more plans, stunts or workflows. | The older tests do what they did. |
| The model of rejoining must reach one more state. | Stricter. |
| `an_outside_whose_named_thread_crashes…`, an expected failure, would now pass only after two blames, and not one. | Stricter, and steadier: a starved machine could bring one about by chance. Its reader made this change, after reading and not after a failure. |

## Clean failures, losers and retries

[The page](clean-failures.md) has the rules. No test was removed, and no limit, timing or seed changed.

| change | reason |
|---|---|
| `undos::but_a_doubt_that_the_code_was_told_of_is_its_own_to_report` is now `a_doubt_that_the_code_accounts_for_is_its_own_to_report`, and calls through `flow.accounted_for()`. | It asserted the wrong answer: a clean failure after a doubt. `clean_failures::a_run_that_adds_words_to_a_doubt_fails_in_doubt` has the plain call. |
| `undos::an_undo_does_not_overtake_a_child_that_timed_out` and `a_run_that_has_leaked_its_queued_steps_can_still_fail` call through `flow.accounted_for()`. Their assertions are the same. | Their steps succeed unheard, with an undo that is named apart, and would now be listed in the failure. |
| `killing::a_chain_that_came_back_after_its_timeout_is_listed_by_how_far_it_got` races a reference to its chain. Its assertion is the same. | A chain that is dropped is now undone before the kill. |
| The errand `RaceHold` reports a hold only if it won. | The audit then demands that a losing hold is released, where it demanded that it stays. |
| The notary's audit lets a run that succeeds undo a chain that its diary has not heard of, and demands that it does. | The same. |

Verdict, by someone who made none of these: **As strict.** The first test demanded the bug. The next three keep their assertions, and what their plain calls now give is demanded in `clean_failures.rs`. `RaceHold` is stricter.
The notary's new arm demands an undo where it forbade one. It also lets that undo come without its step, as it always has for a run that fails.

## Rows belong to their step's key

Sharing a row between keys is now refused, so the tests of how it was noticed go with that mechanism.

| change | reason |
|---|---|
| `features/careless/state.rs` is gone. Its two tests of beds are in `features/rows/other_keys.rs`. The one whose guests share the stock expects no bed sold and every run paused, and not ten sold. | Those steps now pause, on one shard too. The control still expects ten. |
| `nor_one_that_is_first_shared_after_the_split`, an expected failure, and `nor_one_whose_row_is_deleted_between_guests` became `a_row_that_is_first_shared_after_a_split_is_refused_on_both_sides`. | No guest gets the suite, so none can take turns at it. |
| Removed: `a_shard_remembers_any_use_of_another_keys_row…`, `a_row_that_a_split_has_left_on_the_other_side…`, `so_is_one_that_was_made_while_the_split_was_copying` and `a_row_that_is_first_shared_during_a_split_stops_it…`. | They test `shared_tables`, the names left by a split, and the refusal to split. `every_use_of_another_keys_row_pauses…` covers all ten kinds of use, in steps and queries. |
| On real processes, `grow_refuses_to_split_a_shard_whose_keys_share_a_row…` became `a_step_that_uses_another_keys_row_pauses_its_run_and_holds_up_no_split`. | The same application and row. There is no refusal left to test. |
| The old folder `shared-row` must pause its two guests, keep their row through a split, and finish under a mended handler. It used to finish unchanged. | The new rule. The final checks are the same. |
| Generated tasks lose `has_own_keys`: all rows are nested under their route, or named by it. A seed has 1 to 12 routes, and not always 12; a seed that splits still has 12. One query in ten reads another key's row. | Routes on one shard shared rows, which is refused. Fewer routes keep as many steps contending for a row. |
| The survivors are replayed for each service, and not for each family of shards. | Stricter: an answer that depends on the shard now differs from the replay. |
| Tables whose rows have free names are declared `nested`: in `parked_copies`, `busy_split`, `careless`, `errands`, `large_state`, `undos` and `seeds/releases`. `founding` and `young_shards` count `rows`, and not `table`. | The same rows and assertions. `table` now refuses two rows of one name, where it kept one. |
| Skylark's audit reads its records with `rows`, which follows splits as a client's scan does. | Stricter: it read each shard in turn, and dropped a row that it met twice. |
| In `a_run_that_waited_behind_a_crowd_under_an_earlier_build…`, the 200 holds go to the key of their release. | They shared one row from 200 keys. The service has one shard, so the steps run where they did. |
| The mutations `replay-ignores-keys` and `scan-names-an-unsaved-child` follow their lines. | The same mutations. |

Verdict, by someone who made none of these: **The removed tests went with their mechanism, and the rest are as strict or stricter.** One change is a trade: five seeds in six that do not split now have at most four routes, so they
reach fewer shards of a service. With twelve they would contend far less, since routes no longer share rows. No demand on coverage was dropped.

## A restore's lists

[The page](restore-lists.md) has the rules. No limit, timing or seed changed.

| change | reason |
|---|---|
| The story `another_order_is_not_confirmed_though_the_gateway_does_not_compare`, an expected failure, is now `a_list_of_bare_ids_is_refused_unless_the_operator_trusts_it`. | Its list is refused now. `a_list_with_each_charges_terms_needs_no_gateway_that_compares` still sends the dearer order. |
| Stories and process tests that listed plain ids list calls, or give `--trust-bare-ids`. So does the independent check. `a_damaged_backup_an_unknown_workflow_…` has a line in its list, which was empty. Their assertions are the same. | Plain lines and empty lists are refused. |
| `backup::a_child_started_after_the_restore_shares_its_parents_doubt` lists the parent, and `restore_doubts::a_call_whose_input_is_in_the_backup_…` uses listed ids. Their assertions are the same. | An unlisted run in the backup is no longer in doubt. |
| Three tests in `restore_families` expect `called`, and not `resolved`, of the run that has nothing listed. | The same. That doubt is what stopped subscriptions. Their listed runs are held to all that they were. |
| The tests of `backup/lists.rs` are in `lines.rs`. `no_id_is_missed_…` reads objects, and no longer demands five readings of a plain line. | Plain lines are refused. |
| The tests of `terms.rs` ask `look_up`, where they asked `allow`. | The same cases and answers. |

Verdict, by someone who made none of these: **As strict,** under a rule that has changed. The three `called` are of runs that no list names, and the guide says that those calls are made. The expected failure went with the
plain list; under `--trust-bare-ids` its wrong answer is still possible, and the guide says so. The independent check restores only with that flag, so it does not try the list that the guide recommends.

## Founding by `init`

No limit, timing or seed was changed. Every test that starts a cluster from a file now runs `init`, and so does the simulator. Tests on one host that had the default 8 ms now ask for it.

| change | reason |
|---|---|
| Removed: the four tests of `up/first_start.rs`. | The note of growth is gone. |
| Removed: `links/tests/membership.rs`, `a_growth_that_only_a_file_tells_of_is_taught_to_nobody`. | Links have no such rule now. A draft that is ahead has another id, which `cluster/file/tests.rs` asserts. `a_file_that_is_ahead_of_the_cluster_does_not_grow_it` keeps the promise. |
| `growth_keeps_the_cluster_and_every_address_…` became `growth_keeps_every_address_…`, and expects two drafts' ids to differ. | The same. A cluster that exists keeps its stored id. |
| `a_cluster_that_has_never_had_work_begins_again_…` became `an_emptied_cluster_on_one_host_is_begun_again_by_neither_up_nor_init`. | `unused` is gone. Its second half, the halt, is kept. |
| `machines_without_their_whole_folders_…_once_the_first_start_is_long_past` became `founding::machines_without_their_whole_folders_…_go_on_when_those_are_back`. | It needs no date. It and `founders_that_have_lost_only_their_folders_…` expect a wait for `init`, with 503s, in place of `HALTED`. |
| `a_new_machine_whose_file_has_the_same_totals_in_fewer_growths_is_refused` became `…_takes_the_clusters_layout`. `a_machine_whose_file_is_ahead_of_a_cluster_that_needs_it_is_told_the_way_in` became `…_gets_in`. | Such a machine fetches the layout. The tests demand that it serves, with the cluster's layout or data, where they demanded a refusal in its log. |
| `a_file_that_is_ahead_of_the_cluster_does_not_grow_it` waits for the machine to serve, and `grow_refuses_a_stale_file_…` for `up` to say that it waits for `grow`. | Both waited for that same refusal. Their assertions are unchanged. |
| `scenarios/slips.rs` spares no disk. Its old form is the second sweep, with a stray `init`. `second_lives.rs` and `commit_probe.rs` run `init` where they begin again. | Stricter. |
| The story `…afresh_and_cut_off…` has lost its mark. `a_folder_from_an_earlier_life_…` begins its second life with `init`, and not with `unused`. | The same demands. |
| The storms count a disk that is still bad at a growth as bad in the new shards' groups too. | They mean to spoil one disk of a group at a time, and forgot that for shards added later. `init` moved the seeds, and in seed 68 of `workflows_that_use_every_feature_outlive_the_split_…` one founder's log was corrupted 0.13 s before a growth and another's before the new shard's first leader. That is [the known halt](bugs/unfounded-shard-halts.md), which keeps its own expected failure. |

Verdict, by someone who made none of these: **The removed tests went with their mechanisms, and the rest are as strict or stricter,** but for the last row. That one is **eased, with cause.** The storms no longer damage a second founder's log
while a first is unmended, which is two bad disks in one group and outside the guarantees. It was changed after a failure, but the case is still an expected failure, and no loss is excused.
The second `init()` in the story of a restart across a cut link does nothing, so that restart is still unaided.

## Kills by recall

A kill used to end its run at once, and now [ends it when its steps are closed](recalls.md). The leases are deleted. All are in `scenarios/late_calls.rs` unless a file is named.

| test | change | why |
|---|---|---|
| `nor_by_a_leader_that_was_stopped_and_replaced`, now `a_leader_that_was_stopped_and_replaced_calls_in_vain_after_a_kill` | Its mark is off. It demands that the late call arrives and is refused, where it demanded that none arrives. | Nothing can keep a stopped process from sending. `resolve` is the fence. |
| `nor_is_a_call_made_that_was_past_its_last_check`, now `a_kill_does_not_end_its_run_before_a_call_that_is_about_to_leave` | Its mark is off. It demands that the run does not end before the call, and says that it happened. | The same. |
| `nor_does_a_shard_that_was_itself_stopped…`, `nor_for_a_step_that_it_had_not_read_yet`, `nor_after_a_stop_of_a_few_seconds`, `nor_if_the_kill_is_answered_by…` (two), `nor_by_such_a_shard_when…`, now five tests that begin `a_kill_waits_for_a_stopped_shard…` or `a_kill_goes_on_waiting…` | They demanded no call after the kill's answer. They demand that the run does not end while the shard is away, and that its ending is true. | A stopped shard may call before it hears. The promise is now about the run's end. |
| `nor_by_a_shard_that_was_split_from_the_caller…`, `nor_on_the_word_of…` (two), `control_it_calls_if_that_kill_is_rolled_back` | Renamed, and they still count the same calls. The step is kept from its shard until that has been recalled, where the lease used to hold it there. | The lease is gone. |
| The three tests of `calls_after_a_kill` | The first two run with a kill and with `Abandon`; the control with `Abandon`. | Stricter. Only abandoning relies on the news that the control brings. |
| `a_kill_waits_for_no_stopped_shard_that_could_not_call`, now `abandoning_waits_for_no_stopped_shard`; `news_of_a_kill_that_was_lost…`; `dead_outside::neither_a_retry_nor_a_late_copy…` | `Abandon` for `Kill`. | That is the old kill. A new test has a kill that need not wait. |
| `a_kill_does_not_wait_for_those_of_other_runs…`, `a_new_leader_holds_up_no_kill…`, the two of `split_behind_dead_outside::kill_during_a_freeze` | The kill is answered `Done`. The last three also wait for the end, and the first of those releases its held call. The limits are the same. | The answer has changed. |
| `a_call_that_waits_for_its_silent_home_is_not_closed_by_a_crash`, renamed; `a_home_whose_answers_are_very_slow…` | The call is made while the home is silent, and the caller never hands over. | Stricter: calls no longer wait for their homes. |
| Five of `features/killing.rs`, and `dead_outside::a_kill_ends_what_cancelling_cannot…` | The expected words are the new lists. The last kills and then abandons. | They say more. |
| Skylark's `a_checkout_that_is_killed_after_its_charge…`; the story `a_killed_checkout_is_not_charged_a_minute_later` | The kill answers 202 until the gateway or the shard is back. The demands are kept, and the ending is checked. | The same. |
| The generated workload, and `features/workload.rs` | Some of their kills abandon. | For the new checker, `true_kills`. |
| `reshaping.rs`, `assert_no_harm_was_done` | A `resolve` is no harm if its run was killed. | A kill closes calls on purpose. For any other run it still is. |
| `run/faults.rs` | Three in ten losses of unsaved work also crash nodes as they roll back. | With the leases gone, the seeds moved, and none of the 100 reached `action discarded again after a failover`, though all kept every promise. That path was met only by chance, [as before](#short-turns). Now each of six hundreds of seeds reaches it. The seeds and the demand are the same. |

Verdict, by someone who made none of these: **The promise has changed, and the tests hold the new one as strictly.** "No call after the kill's answer" is now "none after the run's end", and each story that lost the first demand
has the second, and checks the ending's words too. The two marks came off with new demands, so those bugs were ended by narrowing the promise: a late call is still sent, and the outside refuses it.
`assert_no_harm_was_done` is **eased, with cause,** and only for killed runs. The ambush in `run/faults.rs` adds faults and takes none away.

## A value is read back as it is written

The probing of serde is gone, and the same input is an equal value.

| change | reason |
|---|---|
| The marks are off three expected failures in `value/tests`: the flattened `None`, the untagged tuple, and the field left out by hand. | Mended. The first two now demand a refusal, where they took either that or the right value. |
| Refusals in `value/tests` and `features/values.rs` expect other words. | The same values are refused. The reason no longer names the kind of loss, since one comparison finds them all. An unreadable input is refused by its workflow, and so never reaches the outside's shard. |
| `Range(Some(7), None)` must come back. | It was refused, though it is sound. |
| `value/meaning/*tests.rs` are now `value/tests/{equality,moved_fields,skipped_fields}.rs`. There, and in `other_bodies.rs`, a filled new field is a conflict where it joined, and a value that has moved is a conflict where it got 503. A filled field that the type lacks gives no answer, where it joined. | The new rule. No input that was told apart now joins. |
| Removed: `a_body_with_its_sets_in_another_order_joins_though_a_default_has_changed`, `a_field_that_an_earlier_build_skipped_counts_and_one_that_it_lacked_does_not`, the check of the length of the marks in white space, and the lines that compared with no type. On real processes, a body with its set reordered and a default of the time expects 409, and not 202. | They test the second digest of a body and the marks, which are gone. Two readings of such a body are unequal values. |
| `but_a_field_that_is_made_anew_at_each_reading_still_does_not_count` became `a_value_with_a_field_that_is_made_anew_at_each_reading_is_refused`. | Such a value comes back changed. |
| `fields_can_be_added_removed_and_reordered` declares its removed field. | Dropping it undeclared is the bug. |
| In `a_new_optional_field_pauses_nothing…` the new field is `None`. In `upgraded_undos.rs`, a build that fills or lacks the field must pause the run, and the same beds must then come back under the first build. The two tests of a first input that is kept use a `Removed` field. | Filling a new field needs a patch. |
| `an_effect_whose_input_panics_fails_before_it_calls…` has the mended workflow beside the mined effect. The minefield has mines in `PartialEq` too. | The workflow's own read-back would meet the mine first. The assertions are the same. |
| The simulator's checkers take two inputs that the build cannot read for the same only if they are the same JSON. | Stricter: they used to overlook the order of arrays there. |
| In `poison.rs`, the input that overflows the stack as it is compared does so in `==`, and the one that does as it is checked is sent as a `String`. | Reading back would meet the stunt at the ingress, or in the workflow. The assertions are the same. |
| `an_unchanged_request_joins_though_its_default_is_the_time…` sends no `?wait=false` with its signals. | That route has no such parameter, and now says so. |

Verdict, by someone who made none of these: **As strict or stricter, and the removed tests went with their mechanism.** Every value that was refused still is, but for the sound `Range`, and no pair of inputs that was told apart now joins.
Two things that were demanded are no longer promised, and the changelog has both: a reordered body with a default of the time joins, and a filled new field pauses nothing.
Two more had no entry: the line on a `BinaryHeap` went, since that type has no `PartialEq`; and a chain of 1,000 options is refused because it comes back changed, and no longer for its depth.

## Suspending a voter

[The page](suspending-a-voter.md) has the rule. No assertion changed.

| change | reason |
|---|---|
| In `scenarios/stalls.rs`, `a_shard_outlives_one_machine_while_it_has_four_voters`, its control and `a_replica_is_rebuilt_on_another_machine_where_there_is_one` never suspend. | They kill a replica in order to get four voters, and a dead replica is now replaced from a pair. Drains and hung disks still go by four voters, so the stories are kept. `scenarios/suspension.rs` replaces a dead one under the default. |
| `one_machine_stays_down_and_a_second_replicas_process_restarts` shares its body with a new test. | It still leaves 2 s, and is still expected to fail. The new one leaves 10 s, and passes under the same limits. |
| Each seed draws `suspend_after`, from 50 ms to 5 s. The sweep of lasting faults has one more kind: a replica stays down, and the others restart. | So that short storms reach pairs. This moves every seed. |
| That sweep takes a shard's voters, and not all its replicas, for its quorum. A recovery election needs the third replica until its suspension is recorded, and once its reinstatement is in the best log. | Stricter for a pair, which must now restart with nothing mended. Weaker in the one case that the rule gives up. |
| That sweep's 150 s grow by 3 s for each second in which a snapshot gets further than any before it. | The test was wrong. One seed copied some 170 chunks of 708 bytes into a store that took 2.7 s for each write, steadily, and ran out of time. A copy that stalls or begins again earns nothing. |
| A bad disk no longer counts as mended when its replica retires, if its node is a member. | The test was wrong. An old disk obeyed a late notice from an earlier move. The simulator then spoilt a second member's disk, and the shard rightly halted on two bad disks. |

Verdict, by someone who made none of these: **As strict, or eased with cause.** The quorum of the lasting sweep is eased only in the case that the guarantees now give up. The longer deadline is **a limit that was raised after a failure,** and is fair:
170 writes of 2.7 s cannot fit in 150 s, and the time is earned once for each chunk's number. But any shard's copy earns it, so a stall elsewhere is reported later. It is still reported.
The rule on retired disks spoils fewer disks, and only where two in a group would be bad. Only one seed in four now has the default 5 s, and each older kind of lasting fault is drawn a sixth less often.

## One row under both declarations

| change | reason |
|---|---|
| `a_row_keeps_every_write_while_builds_…_take_turns` has moved to `rows::changed_declarations`, and is no longer expected to fail. | The bug is mended. It now reads after every change of build, for six keys, with and without a split, and scans under both declarations. |
| `control_a_row_keeps_every_write_if_its_table_stays_nested` is gone. | Its order of builds is the third case of that test. |
| The check of scans expects a nested scan to list a flat row under its key, and not with an unknown one. | The store now knows the key. |
| `a_write_of_a_new_row_reads_nothing_from_the_store` has a third case. | A nested `put` under the key's own name takes another path now. |

Verdict, by someone who made none of these: **Stricter.** All three orders of builds are kept, with more demands on each.

## The other changes since `6f4629af`

Someone who wrote none of them compared the names of all tests, and read each line that a test, a checker, a sweep, a story or `.ci/run` has lost. These had no entry. Nothing had to be put back.

| change | verdict |
|---|---|
| Tests are in two tiers. | **As strict.** CI runs both, with the same 1,500 and 500 seeds, and compares the list of tests with a checked-in one. |
| CI runs the tests on real processes beside one another, each job on cores of its own. | **As strict.** No limit was raised for it. |
| `a_damaged_backup_…` expects `orders/echo` among its choices, and gives `--uncalled`. | **As strict.** The shop has a new workflow, and the flag is now needed. |
| `finishes_once` knows a signal by its workflow's id, and not by its run. It allows a run one successor. | **Stricter.** |
| `exposure` and `refusals` take the new record of a kill for the act that carries the order out. | **As strict.** They follow the code. |
| `joins` in `other_bodies.rs` panics on an answer that is neither an ending nor a conflict. | **Stricter.** It took any such answer for a conflict. |
| The model of rejoining has more kinds of members, and `SMALL` has moved into it. | **As strict.** Its values are the same, and the new steps are offered only with a suspension. |
| The independent check's `repairs` restarts a replica beside a dead one. | **Stricter.** |
| Tests whose names began with `nor_`, `and_`, `with_` or the like have whole names, in the files of values. | The same tests, but for the changes that are listed above. |
| The generated sagas draw an eleventh kind of plan, and audit seats and clean ancestors. | **Stricter.** Each older kind is still drawn, with the same seeds. |
| `blocked_threads.rs` runs `init` first. | **As strict.** |
| `a_service_joins_under_load_…` goes on to start the emptied machine before the others. | Only adds a demand. The reader of the rest made this change. |

## The benchmark and the store

No assertion changed.

| change | reason |
|---|---|
| `skylark load` without `--gentle` uses random ids, and so do the tests and stories that run it. The fault schedules keep ascending ones. | Ascending ids hid the store's lookups. |
| The other shard in `long_merge.rs` is 257, and no longer 2. | The store has four threads. The test shows nothing unless both shards are on one. |

## The store's own tables

| change | reason |
|---|---|
| Tests of views and pages use `entries` and `next`, and leave out deletions before they compare. | A view now shows deleted rows, so that a scan can stop among them. They expect the same rows. |
| The two tests in `store/memory.rs` ask `has_room_for`, and no longer `allowance_for_merge`. | Whether a filter stays in memory is decided when it is read, and no longer when it is written. The shares are the same. |
| `once_the_budget_is_spent_…` also looks up absent keys after each checkpoint. | A filter that nobody asks now takes no memory, so the test would show nothing. |
| `rows_that_expire_in_order_…` is in the slow tier. | Unoptimised, it takes several seconds. |
| The values in `long_merge.rs` are random bytes, of the same length. | Equal bytes would compress, and the merge would not be long. |

## Results that a worker's code never had

| change | reason |
|---|---|
| The conversation of two branches whose first fails, and two of Python's tests of workflows, expect a `drop` before the end. | Without it the node could not tell which results of the last activation the code had received. |

## Sleeping runs leave memory

Many tests used sleepers to fill a shard's memory, which they no longer do. Their bounds on memory are the same.

| change | reason |
|---|---|
| Removed: the two unit tests of `application/branch.rs`. | They tested `relation_to`, which only the rules of precedence used. |
| `memory.rs`, `full_queues.rs` and `turns::a_shard_lets_in_fewer_runs_if_they_hold_much` run with `evict_after` at its greatest. | They test the room in memory, and their sleepers now stand for runs that cannot leave it. A shortage still evicts. |
| In `shortage.rs`, the runs of `runs_that_wake_together_…`, `small_results_…`, `more_memory_…` and `only_a_few_…` wait for a step that the build lacks, where they waited for a signal. | Sleepers end the shortage by themselves, which the new `runs_that_fetch_much_and_then_sleep_…` asserts. |
| `runs_that_were_let_in_while_small_…`, both `an_outsides_answers_stop_…`, `a_tree_that_is_joined_…` and `only_a_few_…` bound the results that are held at once, and not all that were ever made. | The two were the same until a run could leave memory with its results. |
| `a_run_that_goes_first_and_sleeps_stands_aside_…` is `exempt_runs_that_get_stuck_…`, and fills the room with stuck runs. | A run that sleeps no longer holds its turn. All must end in the same time. Its check of the staging asks for 20 waiting runs and not 200, since the others now wait in the store. |
| `cancelled_runs_end_though_the_one_that_goes_first_sleeps` is `cancelled_runs_end_in_a_shortage`. It cancels 4.5 s sooner, and asserts that there is a shortage then. | The shortage is now over by the old time. |
| `and_with_one_that_has_six_sides` is `runs_that_race_six_children_…`, and no longer expected to fail. Four other tests there have whole names. | The bug is mended. |
| `a_parent_soon_asks_again_for_a_result_that_its_home_had_to_drop` no longer asserts that the parent is still waiting half a second later, and gives it 1 s in place of 3. | The child's notification has replaced the rule for dropped results, and is quicker. |
| Most generated scripts whose clients do not wait have one more stage, a sleep. Half of all seeds evict at once, and a quarter after 100 ms. | So that every checker meets evictions. It takes no throw of the dice, so the scripts are otherwise the same. |
## Workflows in workers

| change | reason |
|---|---|
| Sweeps with workers now put workflows there too. | It only adds cases. |
| The two sweeps of carts in `features/values.rs` run only linked, as they did in the release. | A cart has a hash set in a flattened variant, which is not written sorted, and a node has no type to see through its order. |
| Tests that build a `HashSet` twice now get the same bytes, unless it is in a flattened variant. No assertion changed. | Hash sets are written sorted. The carts, and the tests with literal bodies, still give sets in other orders. |

## Flushes that overlap

| change | reason |
|---|---|
| The test in `flush/appender.rs` and the two in `flush/queue.rs` are gone. | So are the rewritten last block and the single writer's batches. `no_two_flushes_share_a_block_…` and the tests in `disk/flushes.rs` cover what replaced them. |
| `flushes_make_room_while_syncs_are_slow_…` is gone, and `one_stall_is_not_taken_for_a_slow_disk` counts flushes instead of reading the spacing. | The first expected wide spacing on any disk that is slower than the injected delay, which was the fault. Four tests over model disks replace it. |
| `a_trimmed_log_stays_small_…`, and half of the flushes in `overlapping_flushes_of_all_sizes_…`, write random bytes of the same length. | Equal bytes would compress, and fill no segment. |
| The property test of recovery draws a block size for each life, and the simulator draws a kind of disk. | Stricter. |
| The independent check's `gray-nodes`, `suspicion` and `stuck-disk` scenarios set `TIDEWATER_NO_IO_URING`. | They hold syncs with `strace`, which would miss those of the ring. |

## Polling by utilization

| change | reason |
|---|---|
| `a_busy_thread_spins_for_a_usual_wake_up_…` in `runtime/resting.rs` is replaced by `a_thread_polls_only_while_it_is_mostly_at_work_…`. | The estimate of a wake-up's time is gone. The new test still checks that a quiet thread does not spin, and that one late wake-up changes nothing. |

## A reader's verdicts on the changes since `1fcca554`

Each commit's diff was read, so that a test that was added and then eased would show. The first three rows are older changes that had no verdict.

| change | verdict |
|---|---|
| `skylark load` uses random ids. | **Stricter.** The store has more to look up, and the checks are the same. |
| The other shard in `long_merge.rs` is 257. | **As strict.** It kept both shards on one thread. With the pool of threads the number no longer matters. |
| `blocked_threads.rs` runs `init`. | **As strict.** It is bounded, comes before any fault, and every assertion and limit is the same. |
| Views and pages give `entries` and `next`. | **As strict.** The checker of pages now demands every row up to `next`, which may be further than the last row. |
| The store's tests of memory, and random bytes in `long_merge.rs` and the tests of flushes. | **As strict.** Without the lookups and the random bytes they would show nothing. |
| `a_run_that_goes_first_…` asked for 20 waiting runs in place of 200. | **Weaker, and put back.** It again asserts that over 200 runs are held up, by counting those that have not fetched. |
| `a_parent_soon_asks_again_…` no longer asserted that the result was dropped. | **Weaker, and put back.** It would have passed with nothing dropped. Notifications are now lost until that is asserted, and the shorter limit stays. |
| The tests of shortages bound what is held at once, and fill the room with stuck runs or without eviction. | **As strict in their bounds.** `most_held_at_once` takes an eviction for the moment at which a service forgets, so it does not count the lag between them. |
| `let_all_go_on_and_end` also deploys a build and cuts the power. This was not recorded. | **Weaker, and put back where it can be.** A restart could hide a leader that never lets its waiting runs go. Stuck runs need it, and the test of plain sleepers now does without. |
| `cancelled_runs_end_in_a_shortage` cancels sooner. | **As strict.** It now asserts the shortage. |
| The tests of `branch.rs`, `appender.rs`, `queue.rs`, the spacing of flushes and the estimate of a wake-up are gone. | **They went with their mechanisms.** The catalog's two only moved. |
| Generated scripts sleep more, and the simulator draws evictions, kinds of disk and block sizes. | **Stricter,** though every seed has moved. |
| The sweeps of carts no longer run in workers. | **Weaker than when they were added, and as strict as in the release.** The cause is [a known issue](bugs/set-in-flattened-variant.md) with an expected failure. They should run in workers again once it is mended. |
| Three scenarios of the independent check do without io_uring. | **As strict, with a gap.** No test on real processes now holds a write that the ring has, which is the default path. |
| The checker of validation compares within one life of one node. | **Looser, rightly.** Another node may have the code linked. |
| The expected `drop`s, the forged backup's checksum, the run that pauses in linked code, and `sdks/check`. | **As strict or stricter.** |
| The sweep of lasting faults excuses the coordinator by zones. | **Stricter.** Two dead machines of one zone are no longer an excuse. |

## A learner's bad disk

The reader made this change, so another judged it. **It demands less, and the old demand could not be met safely.** A replica whose log names three voters, of which two have bad disks,
cannot rule out that those two committed more. The promise of one bad disk is thereby stated more narrowly than before, and `guarantees.md` says so.

| change | reason |
|---|---|
| The budget of bad disks counts a learner whose promotion is on a member's disk. | A seed gave bad disks to the leader of a pair and to the learner whose promotion it had logged. The third replica's log named three voters, of which two were bad and could have committed more. It halted, as the guarantees say. Learners before that point, and former members, are spoiled as before. |

## Renewing certificates

`a_rolling_restart_brings_in_new_certificates…` asserted that a node shows its old certificate until it restarts, and used that to see that the last machine was spared. Nodes now take up new ones while they run.
The test asserts that instead, and counts each machine's restarts in its log.

## A schema with a `bigint`

TypeScript's `a schema describes itself if it can` took `z.bigint()` as its schema that cannot. Such a part is now described as any value, and the rest of its schema is kept. The test asserts that, and still that a schema whose description throws allows anything.

## Seniority is withdrawn

| change | reason |
|---|---|
| `scenarios/seniority.rs`, the two `…lets_in_a_client_that_has_been_trying…` in `bottlenecks.rs`, the tests of `turned_away.rs`, and the story `clients_that_have_tried_for_three_seconds_get_in_first` are gone. | They went with the promise that long-retrying clients go first. |
| `a_saturated_home_is_asked_whom_it_wants_…` and `a_stuck_thread_holds_up_no_other_threads_refusals` became `a_start_for_a_saturated_home_is_refused_…`. | An ingress no longer asks a home about the starts that it sheds, so a refusal waits for no other task or thread. |

## Histories

| change | reason |
|---|---|
| Two tests of listings with evicted runs expect the reverse order. | A listing now gives the newest first. They demand the same runs, each once. |
| The tests of Skylark's gateway client expect a cause, where they expected `Err(Unclear)`. | **Stricter.** |
| The test of unknown query parameters sends `status=failed`. | It sent `state=failed`, which is now a search. **As strict.** |

## Schedules, limits and retries without end

| change | reason |
|---|---|
| Two tests of the catalog start from an empty application's catalog, and encode one with its limits. | Every catalog now has the runtime's own code, and may have limits. They demand the same. |
| `finishes_once` and `true_kills` let a step run again after a provisional refusal, with one more call for each. | That is how a retry without end spares the journal. Nothing may follow any other outcome, as before. |
| The guestbook's `openapi.json` has ten paths, not four. | Five are for schedules, and one for signal-with-start. |
| `runs_that_wait_leave_memory…` compares which runs have entered after each stop, and not their order. | The first three hold places at once, and in workers may enter in any order. Each later one is still checked in its turn. |

## Workers' speed

| test | change | why |
|---|---|---|
| `python_and_typescript_workers_give_every_answer_…` | It wants at least two workers for each service, and no longer exactly two | That is what the contract says. On a large host the Python workflow now has three |

## Batching Raft's messages

| test | change | why |
|---|---|---|
| `a_run_whose_guards_panic_as_they_are_dropped_outlives_its_leader_and_can_be_killed` | It waits for the run's first result before it lets 0.1 s pass and kills the run. The assertions are as they were. | It starts its run while the cluster is being founded. Batches moved the dice, so the home led 0.7 ms before `stock` did, and the first step was dropped. A kill with a step under way rightly answers `Done`. The branches' guards did not exist yet either. |

## Five replicas

| change | reason |
|---|---|
| The models of five moved to `tests/suspension/five.rs`. A recovery election there may skip any replica, where each test chose one or two. The search of three terms is no longer ignored. | Stricter. Symmetry reduction made room for it. |
| The story `a_cluster_that_has_healed_from_two_deaths_restarts_by_itself` has seven machines, not six, and is no longer expected to fail. | It needs every replica rebuilt after two deaths, and the coordinator now has five. Its assertion is the same. |
| The story `an_override_of_two_sound_members_loses_nothing`, and the independent check's `crashes`, `exact-rollback-six`, `former-members*` and `founders*`, ask for a coordinator of three. | That is what they had. They kill or retire so many machines that five could not be placed. |
| The independent check expects as many replicas as the flags ask for, and counts a quorum as a majority. It also checks zones. | It assumed three. |
| `a_new_shard_whose_founder_has_only_just_died_…` expects "the others" in place of "the other two". | The advice also serves five. |
| The simulator takes a point to be saved once it is on a majority of disks, where it counted two. | Stricter for five, and the same for three. |
| `only_a_cluster_that_began_in_three_zones_…` counts with `most_replicas_on`. | That replaced `domain_for`. |
| `4cb88d51` lowered the independent check's `five`, which CI does not run, from 1,000 a second to 500. | Looser. At 1,000, beside two other scenarios on a full host, its checkouts never ended. It has since passed at 1,000, and has that rate again. |

## The console's pages

The console was one page and is now several, so `console/test/story.js` keeps each of its steps and goes to the page that has the figure.

| step | change | why |
|---|---|---|
| `everyShardAndMachineIsOnShow` | It unfolds a service and reads a shard's row, where it hovered over a bar. | A keyboard cannot hover. |
| `loadShowsAsRateLatencyAndUnsavedWindows` | The same bounds now apply to the rate and wait of runs, not of HTTP answers. | That is what the charts show. |
| `aCrashIsDrawnAsAGraph` | It reaches the graph through the incident's line, which it also checks. | The list of recoveries is gone. |
| `aPausedNodeMarksItsMachine` | The alert must name the node and its machine, where it said "1 silent node". | The alert says more. |

## A limit that was equal to the delay that it allowed

`shared_nodes::a_leader_whose_own_disk_stalls_goes_on_with_its_followers` gave each of 100 writes 3 ms more than one earlier write. The first of them waits for a lazy follower, whose delay is `LONGEST_WAIT`, also 3 ms.
So the network's jitter decided it. It passed with 9.6 and 12.6 ms, and failed with 9.4 and 12.6 once the coordinator logged a few more rows at the start. The other 99 take 9.7 to 10.5 ms.

The first write now gets 3.5 ms more, which is looser, and the other 99 get 2 ms, which is stricter: the old limit could pass a follower that stayed lazy.

## A loss that began a microsecond late

`dead_outside::chains_that_were_lost_are_soon_sent_again_…` began to lose chains just after the microsecond in which its timers were due. Once a tick fell in that microsecond, 22 of 200 chains got away, and its check that none had failed.
The loss now begins one microsecond earlier, and ends when it did. No assertion has changed.

## A reader's verdicts on the changes since `cf01327a`

Someone who made none of them read the changes to tests up to `e87e6f17`. Three were eased.

| change | verdict |
|---|---|
| The conformance suite's `no_node_is_harmed` (`4f0e7a39`, not recorded) | **Eased, and since put back beside the new check.** It demanded the same leaders after each case, and then only that every node answers and has not rebooted. So it missed a node that stalls and loses its leaders. The old form could fail on a planned handover, and no counter tells the two apart. Run once by hand, the old form passed all 21 cases. |
| The independent check's `five`, from 1,000 a second to 500 | **Eased, and put back.** It passed at 1,000, on ten shared cores. |
| `…healed_from_two_deaths…`, with seven machines and no mark | **Eased,** in that the bug which remains for a coordinator of three lost its expected failure. `a_coordinator_of_three_restarts…` is the old story, and is marked. |
| Six scenarios and a story that ask for a coordinator of three | As strict. But they no longer test the default. |
| The tests of seniority, and of the ingress's asking a home | They went with their promise. |
| `a_leader_whose_own_disk_stalls…` | Accepted. The old limit left nothing for jitter above a delay that is designed. It is 0.5 ms looser once, and 1 ms stricter 99 times. |
| `chains_that_were_lost…`, `a_run_whose_guards_panic…`, and the victims in `test_discarded_work` (not recorded) | As strict. Each now sets up the state that it always meant to. |
| `runs_that_wait_leave_memory…` | As strict, for the order that is promised. |
| At least two workers for a service; new certificates without a restart | They follow the contract, and a changed behaviour. |
| `finishes_once` and `true_kills` | As strict, but after a provisional refusal, which only a retry without end makes. |
| The simulator's excuses for a stalled shard, in `run/quorums.rs` (not recorded) | They follow the table in `log/quorums.rs`. |
| `no_new_call_is_wanted…` lets one more refusal pass (`ff68ec11`, not recorded) | It follows a deliberate change of the rule. |
| The models of a move among five (`4cb88d51`) | Not judged. They are new, and were narrowed so that they end. |
| All the others above | As strict, or stricter. |

## A reader's verdicts on the changes since `e87e6f17`

Someone who made none of them read the changes to tests up to `e897bacf`. Two were eased. They are the next two entries.

| change | verdict |
|---|---|
| A late handback | **Eased.** A change to the product broke a passing test, which was then marked. The mark is narrow: it expects only the last assertion to fail, and itself fails once that passes. |
| Large takes from a pool | **Eased, by more than the bug.** The story went from failing once in twelve runs to six times, and was marked. A mark `by_chance` excuses every failure, whatever its message, and a failed set-up too. |
| 84 tests moved to the slow tier (`72afe3b2`, not recorded) | As strict. Each got only the attribute. |
| The story of a bucket (`ce5ef992`, not recorded) | As strict. The server's start is now outside the 30 s, and the assertions are the same. |
| `no_node_is_harmed`, and the rate of `five` | Both are back as they were. |

## A late handback

`a_machine_that_is_back_leads_nothing_until_it_has_caught_up…` used to pass, and is now expected to fail in its last assertion: see [the bug](bugs/late-handback.md). Its steps and limits are unchanged, and a failure of its first assertion still fails it.
The fault has since been mended, and the mark is off.

## Large takes from a pool

`a_pool_of_a_million_scattered_items_deposes_no_leader` fails in half of its runs, and is now marked as [an open bug](bugs/large-takes-move-a-leader.md) that shows by chance. So it still runs, but **can no longer fail CI.**
The fault has since been mended, and the mark is off, so the story is as it was before.

## The Rust SDK's crate

Unit tests moved with their files, to `tidewater-sdk` and `tidewater-types`. Those of the catalog and of manifests build an `Application`, so they are now in the SDK's `application::tests`.
One of them writes the limit on manifests as its value, 4 MiB, since the constant is private to the other crate. No assertion changed.

## Cores for shard threads

| test | change | reason |
|---|---|---|
| `a_thread_that_is_confined_twice_has_the_last_third_of_the_cores_and_other_threads_keep_all` | Removed. | [The division of cores](cores-for-shard-threads.md) replaces the confinement of background threads. Its tests are in the node's `runtime::affinity`. |

## Calls queued in workers

- `no_new_call_is_wanted_while_the_worker_keeps_answering_busy` expects intents to be held after the second refusal, and not the third. That is stricter.
- In Python and TypeScript, the test that a call is turned away while sixteen are queued now keeps one more call past the queue. Without one, a worker stops at four, which a new test shows.

## Gzip and OpenTelemetry

| test | change | why |
|---|---|---|
| `a_body_as_an_editor_saves_it_is_the_same_input_and_a_compressed_one_is_told_why_not` | It loses its second half, and that half of its name. | Gzip is now taken. `clients::gzip_is_taken_…` demands 400 for damaged gzip, and 415 for other encodings. |
| `only_a_well_formed_header_names_a_parent` | Replaced by `sampling_follows_a_well_formed_traceparent_within_the_rate`, with the same headers but one. | The parser is now the library's, which accepts a trace id of 16 digits. |
| `a_sampled_caller_gets_a_span_…`, `a_bad_request_gets_a_problem_…` | They also check the service's name, and a byte order mark. | Stricter. |

## The fixes of the bugs of 6fd6bd7e

The verdicts are those of a model that wrote none of the changes, and that read them without running them.

| test | change | why | verdict |
|---|---|---|---|
| `a_chain_that_is_refused_part_of_the_way_…`, `an_outer_retry_does_not_begin_again_…` | The run fails in doubt, and names the charge. | They demanded a clean failure while a charge stood. | Stricter. The code must still get the exact refusal. |
| `a_run_that_sent_a_step_after_its_undo_under_an_earlier_build_…` | Both holds must be named. | It demanded a clean failure with two items held. | Stricter. |
| `children_whose_results_come_too_late_…` | 36 children are named, not 2. | The join gave the code none. | As strict. |
| `a_first_try_that_is_given_up_at_the_end_…`, third row | The chain is kept and named. | It demanded the undo of a chain raced by `&mut`, against the guide. | As strict. |
| `a_line_too_many_without_an_identity_…` | Transfers pay all six months. | It demanded that one go unpaid. | Stricter. |
| `…_and_its_answer_passed_on`, `the_answer_to_a_call_reaches_the_leader_…` | Renamed. No `resolve` while the call is under way, and exactly one afterwards. | They demanded that one process record another's answer. | As strict. |
| `assert_no_harm_was_done`, in the simulator's `reshaping.rs` | Another node may `resolve` a call that has arrived. | Likewise. | As strict on the promise that no call is closed. |
| `Crowd` and the courier, in `processes/` | The courier remembers its calls. | Its `resolve` denied calls that had arrived. | As strict: a closed call still fails the test. |
| `starts_steps_and_queries_that_read_cold_rows_…` | It visits a second key, and still demands four fetches. | Only unwinding a handler could fetch on the first visit. | **Eased.** The old test was wrong, but twice the runs now count towards the same floor. It should count the second key's fetches alone, and a query's. |
| `a_handler_that_reads_more_cold_rows_…` | Six more tables, and two keys. | Likewise. | As strict: the same answer, and exactly four fetches. |
| `forge`, in `processes/backup.rs` | The checksum covers the layout's later fields. | The forgery never reached the checks. | As strict. |
| `values.txt`, "code cannot catch its way past a row…" | `unfit`, not a defect. | An unreadable row must wait. | As strict. |
| Python's look `by_done` | Replaced by `test_a_glimpse_leaves_a_step_named_and_a_signal_unread`. | It demanded that `done()` receive a result. | Stricter. |
| TypeScript's "a function that has lost a race sends nothing…", `test_a_glimpsed_signal_is_listed_…` | The exact commands gain a patch. | Old journals must replay. | As strict. |
| `check_histories`, of the old folders | A run that ended under 6fd6bd7e must have a history. | That release keeps them. | Stricter. |
| `hash_set_in_a_flattened_variant_is_written_sorted` | No longer expected to fail. | Mended. | Stricter. |
| `nothing_early`, the generated flows, the standing order's test, the Helm rollout | More is checked. | New fixes. | Stricter. |
| The simulator's client | It also takes aim for a drain, and after a refusal. | So does the ingress. | As strict. |
| Three mutations | The same breaks, on changed lines. | The code moved. | As strict. |
| `LINKED_ONLY` | Gains the new `…whose_slow_second_try…`. | It delays only the nodes' calls. | No older test is skipped. |
| `.ci/run` | The simulations run at low priority. | The cases run beside them. | As strict: their time is simulated. |
| The tests of changing defaults, in Python and TypeScript (new since 6fd6bd7e) | They call `read_stable`, which only an effect's input goes through. TypeScript's check of `write` is gone. | Refusing at every reading stopped stored values. | **Eased.** The old demand was wrong, but what it no longer covers has no test that is expected to fail in either language. |
| `a_narrow_integer_waits_for_a_widened_one` (new) | Renamed, and loses `u64::MAX` read as `u32`. | The conversations demand a defect for such an input. | **Eased.** Nothing replaces the assertion, and the bug's page says "Mended" without this exception. |
| `test_a_finished_gather_inside_one_that_times_out_…` (new) | A second try revokes the result, and a sleep does not. | The code could still read it. | The old test was wrong. **Slightly eased:** `[:-1]` leaves the last command unchecked. |
| The tests of a task that a handler does not await (new) | The step is logged whole, and does not fail. | Either keeps it atomic. | As strict. |
| The model of hosts (new) | A `sometimes` becomes a test that is expected to fail. | It is a known issue. | As strict. |
| `tools/cases`: `dead_cluster_raises_no_alert`, `kept_chain_hides_charge`, `nest`, `twins_lab`, `twins.rs` | Paths of data and of the old release, and one more workflow. | They run in the repository. | No verdict changed. The other scripts differ only by lint, and no case lost a flag or changed its kind. |
| `tools/cases/run` | The cases in `open.tsv` must show their bugs. CI runs 24 at once, beside the simulations. | Open bugs must not fail CI. | As strict in its verdicts. A case that rests on a race could miss it on shared cores. |

### Narrowed promises

- **Agreed, as decisions of the design.** A loser is not undone while its twin stands. A step that is built after `compensate` is sent. A glimpse takes no result. A JavaScript loser goes on if other code awaits it. An answer is recorded only by the process that got it. A restored schedule skips earlier times. Values that would come back changed are refused.
- **Agreed, as costs of fixes.** More cold rows wait on the shard's thread. `--base` copies. A restore leaves out the tokens. Moving back to a former host needs another machine's file.
- **Agreed, as corrections and not fixes.** A try that a proxy or a closed socket delivers after the refusal is a new request. A replaced host that nobody has refused counts as an old disk. A cancellation may stop a retried chain between two tries, and the run is then in doubt.
- **Only warnings, so the bugs stay open.** A losing child may stand. `undefined` arrives as null. `wait_for` inside a `gather` pauses a run that leaves Python 3.11.
- **Not agreed as it stands.** Widening a number needed "Nothing", and now an input beyond the old integer type fails. Code could keep the promise, and briefly did. It is a correction only if the journal records that the protocol disagreed with the guide.

### Bugs that are called impossible

- **Agreed, with both histories tested:** [lists that say too little](bugs/lists-that-say-too-little.md), [a handler with no schema](bugs/schemaless-handler-drops-field.md) and [the shared old row](bugs/old-row-is-shared.md). The last two still lose data in silence, where the design asks for a refusal or a doubt.
- [The ousted host](bugs/ousted-host-votes-again.md): agreed. The copied folder has no test.
- [The unheard hang-up](bugs/unheard-hang-up.md): agreed only for a try that arrives after the refusal. Refusals that a new leader forgets, the 200 ms of slack, and Skylark's unfenced prices are open, not impossible.
- [Limits that miss uses](bugs/limits-miss-unseen-uses.md): agreed only for the paused caller. After a restore or a short leap, waiting keeps the limit in both histories, and costs only time.
- [Innocent code that is convicted](bugs/innocent-code-is-convicted.md): not impossible. A pause gives no wrong answer in either history, and costs only availability.
- [The lost tail of a log](bugs/log-tail-lost.md) and [`undefined` as null](bugs/undefined-comes-back-null.md): not impossible. Their pages name fixes, which cost a sync, a check of length, or a version of the protocol.

### A second reading

Another model that wrote none of them read the later changes.

| test | change | why | verdict |
|---|---|---|---|
| The four that are called eased above | Restored: two as they were, and two as expected failures. | The first reading. | Restored. The tests of changing defaults omit the clock. |
| `generated_applications_keep_every_promise` | If seeds 0 to 100 miss a rare path, it sweeps on to 400. | They missed `disk found slow`, which 1,500 seeds reached. | As strict on promises. Whether that path has become rarer was not compared. |
| The witness of `skylark chaos` | It reads the wall clock, as the gateway does. | The host's clocks parted by 18 ms. "Request to gateway" rose from 13 to 31 ms while "gateway to outcome" fell from 6 to -12, so seven schedules failed. | The old one was wrong. As strict while the clock does not step back. |
| `workers/resent-signal-counts-twice` | The repeat passes the error's id, as Python's case does. | It demanded a guess. | As strict on the corrected promise. It still fails on 6fd6bd7e. |
| `test_repeats.py`, `python/given_signal_id_is_changed` | Removed with that guess. | They tested it. | Right, but a cancelled repeat with the error's id now has no test. |

## A lossy machine's shards are evened out

`a_machine_loses_packets` demanded exactly two changes of leader for each of the victim's ten shards. That held only by luck: on seeds 2 to 10 it failed four times before [the coordinator noted commits](bugs/old-logs-of-one-incarnation.md), and six times after.
Lost packets stall one link first, so one follower has the longer logs and must win. In the traced run it won nine shards of ten, and the coordinator then moved two, as `less_busy_leader` is meant to.

The count is still exact. For lost packets alone, it now adds moves that even the load out: at most one for each of the victim's shards, while the victim leads nothing, to a node that leads at least three fewer.
An independent reader agreed, and noted that the test cannot tell such a move from a needless election that happens to narrow a gap.

## Tests that pinned a bug, or could not fail

Each was judged, by reading, by a model that had not made the change.

| test | change | verdict |
|---|---|---|
| `a_step_that_has_its_process_killed_for_its_memory…` | It demands a named pause and then success. The failure that it demanded was K33. | Sound. |
| `only_the_newest_verdicts_are_kept` | It adds its entries with `decide`, since `convict` now adds strikes too. | Sound. |
| `a_signal_that_a_run_has_taken_is_not_refused…`, and two helpers in `careless/inputs.rs` | A signal to a paused run gets `Unavailable::Paused`. The final refusal was K123. | Sound. |
| `a_task_that_a_route_has_left…` | It waits for the warning without a bound of 2 s, and also demands a restart and a served order. | Sound. |
| `a_paused_runs_call_that_cannot_be_recorded…` | After the split, the kill waits on the shard that owns the step. | Sound. |
| `operator/second_restore_reorders_tries` | Its set-up needed what the fix rules out, and now goes on after eight tries. | A broken build could pass about once in 128 runs. |
| `a_recovery_election_waits_for_a_fourth_voter…` | It is set where the wait remains. It had demanded the wait that K69 forbids. | Sound. It no longer checks which node wins. |
| `so_does_one_that_has_only_just_been_elected` | Its set-up waits for two votes, which need not come in separate steps. | Sound. |
| The model of hosts | It has old disks, and excuses more for them. | The first, wider excuse was rejected: it hid `replication/old-host-after-a-move-back`. It was narrowed twice, and covers only images from before the host's replacement, as a second reader asked. |
| The conformance suite's random workflows | A replay's `patches` leave out those of the last activation, which a node has not yet journaled. | The comparison is unchanged. |
| `combinators.py` | The replay is given the journal's patches, as a node gives them. | Sound. |
| The three tests of changing defaults | They compare a run with its replay. No code can make two bare readings equal. | Sound. |
| `values.test.js`, `mistakes.ts` | `undefined` makes the round trip, and is not refused. | Sound. |
| The simulator's traces | They have a failure as its client sees it, without the keys that it undid. | Sound. Those checkers do not see the keys. |
| "a function that has lost a race sends nothing…" | The patch `tidewater.branches` is required. | Sound. |
| The test of `run_queue.rs` | It went with its rule. | Sound. No test bounds the wait of an admitted start. |
| `a_backlog_of_clients_who_never_give_up…` (K166) | First pauses are spread, and a control passes. | Sound. |
| The stories' `by_chance` (K148), the carts in workers (K157), `ring-disks` (K158), `bench`'s overloads (K161) | Each excuses less, or loads more. | Stricter. `ring-disks` is outside CI, and the rows of `bench` were not measured again. |
| The story of seniority | The old one got 87 of 188 tries in, where it demands half. `clients_that_keep_trying_get_in_first` bounds each client's tries instead. | **Weaker.** The old test was right, so [the bug](bugs/seniority.md) stays partly open. |
| `a_stop_at_a_flush_of_a_second_closes_no_payment` | Its set-up waits 30 s for a price, and not 8, since [ordering prices](bugs/old-price-overtakes.md) takes more flushes. | What it judges is unchanged. |
| `a_lone_request_goes_round_a_cut_link…` | Its limit went from half a second to one, in `35e6adc9`. | **Less strict,** and the old test was not wrong: the product slowed from 0.3 s to 0.6 s. It still catches its bug. It now allows 0.7 s, as the reader asked. |
| A split under load, in `held_up_split.rs` | Its limit went from 2 s to 5 in `32194057`, and to 30 in `0a3d9e02`. | **Rejected.** As the reader asked, it now allows 13 s, where the split takes 11. Without the throttle it fails, by the simulator's own guard against endless work. |
| `operator/second_restore_repeats_codes` | It needed 14 restores in 130 s, which failed CI on a busy host. It now makes 14 however long they take. | As strict. |
| `a_twin_that_an_earlier_build_has_undone…` | It begins at runtime version 22, and no longer imitates an old build. | Sound. |
| The checker `true_histories` | A successor's history may begin with a cancellation that happened to a run of its id. | Sound. |
| `winning_children.rs`, `token_shares.rs`, `look_alike.rs`, `host-between-two-moves.py` | Their first drafts had wrong expectations or set-ups, which were corrected before they were merged. | Sound. |
| The flood in `strangers.rs` | It knows its client by address and port. | As strict. |
| The harnesses of real processes | They keep no links for ports, so their blocks are chosen as before. | Sound. |
| `revocation.test.js` | An expected failure sent a result to a dropped signal, and could never have passed. | Sound. |
| Two queues in `queues.test.js` | They are expected to fail, since their fix let a loser charge and was undone. | Sound. Their pattern matches two kinds of pause. |
| The cases of [the commands](finds/commands.md) and of [strain](finds/strain.md) | Some wait longer, or repeat a step of their set-up. One gave way to a unit test. | As strict, but for `token_change_waits_for_disk`, whose bug a very slow host could hide. The unit test is narrower. |
| Four gathers in `test_results.py`, and one in `test_receipts.py` | They also expect the patch `tidewater.gather`. | Sound. |
| The console's "a crash hides neither stuck runs…" | It failed if the header never changed. It now judges the header's first text too. | Sound. The old test failed by chance. |
| `python/long_replay_kills_worker` | It waits up to 300 s, and not 100 and 50, and stops when the run or the worker ends. Its failure in CI was [the product's](bugs/replay-outlasts-time-limit.md), which was mended first. | Sound. It still catches a dying worker. |
| `a_connection_that_never_catches_up…` | It waits 600 s, and not 60, for a look that takes 49.5 s. It had not failed. | Sound. It would miss a tenfold slowdown. |
| Process tests that read a log | They wait for their lines. | As strict. |
| `appended_line_cuts_retention` | It waits 15 s. | It cannot fail by chance. A stalled host could hide the bug. |
| The cases' labs | They share the stories' harness. Some waits of the set-up are longer, and any uncaught exception exits 2. CI runs 16 at once, and not 24. | Sound. Of 33 cases on `6fd6bd7e`, 25 show their bugs, and the other eight pass under the old labs too. |
| `tries_in_place_keep_to_a_rate…` | Its second run waits 130 s, since it must queue for 90 s to keep the rate. | Sound. The old limit of 15 s failed a correct product. |
| `values.txt`, "a null field and a retired one may be dropped" | A stored input's unknown null may stay. | Looser on one field. The old line demanded the bug, and unit tests pin the null. |
| `test_unawaited.py` | The last decision has one more patch. | Still exact. |
| `python/default_renames_a_call`, and the tests of a changing default's place in a manifest | The step waits where it failed, and the field is not required. | Sound. The old ones asserted [a bug](bugs/time-default-is-refused.md). |
| The first drafts of `double_counts.rs`, `long_cycles.rs`, and of tests in `shortage.rs`, `full_queues.rs` and `files.rs` | Their set-ups did not reach their faults. | Sound. The test of a shortage has no control. |
| `operator/no_cluster_json_beside_stopped_shard`, `workflows/competing_retries_fill_journal`, `reports/new_limit_fails_long_run` | They wait longer for the right result, now that they must pass. None had failed. | Sound. The first no longer checks "after 15 s", and the second would miss a minute's stall. |
| `test_released_programs.py`, on an undo's unset nulls | An undo whose type lacks the field gets none. | Sound. The old row demanded the null that wiped fields. |
| `effect-defaults.test.js` | Its random number has more bits, since two were equal once in 4,096. | Sound. |
| `permit_overhead.rs` | Late tries are a minute apart, and not a period. | As strict. The old test asserted a stall. |
| `leap_tests.rs`, and two simulations of schedules | They stand in for four scripts that assumed speed. One is expected to fail since its fix was undone, and one gave way to its opposite. | Sound. The one that went had required an exception that ran times twice. |
| `operator/fast_ingress_cuts_overlap` | It asks again after a 202. | As strict. |
| `a_run_whose_timer_is_later_in_each_replay…` | Its power cut came earlier, and it left out the final check, which forbids any pause. | **Less strict.** As the reader asked, it now runs the check and allows only the pause. |
| `reports/removed_workflow_is_scheduled` | Its set-up waits for the deploy, and does not demand it at once. | The reader named that demand as a risk. It had not failed. |
| The player of conversations | It replays in slices, as the Rust worker does. | As strict. |
| The console's `aCheckoutPassesTheBarrierTwice` | It failed once, when one short list of timelines, taken just after a crash, had no charged checkout with all 12 actions. It now lists again until there is one. The list was not kept, and six more tries did not repeat it, so the cause is not proved. | Sound: the guide allows unfinished and incomplete timelines. It would now pass over a stall after the crash, or timelines that are broken only at times. |
| `a_rolling_restart_brings_in_new_certificates…` | It failed if the node took up the sound pair before the test had spoiled the key. It now changes the certificate's file too. With a pause of 5 s at that point, the old test failed 2 of 2 in the same words, and the new one passed 3 of 3. | As strict, and the old test was wrong. The race did show a lead, K185: a key that is spoiled alone is not reported. |
| `python/lone_replay_holds_up_worker` | It waits 120 s, and not 20, and its replay lasts 270 s, and not 45, now that it must pass. | As strict. |
| The SDKs' tests of `hello` | They expect versions 1 and 2. | Sound. |
| The mutation `drop-unknown-fields` | It makes the same break in the function that replaced its own. | As strict. |
| `reports/malformed_signal_pauses_run`, `reports/operators_signal_pauses_run` | They are open by chance, and not always, since a worker's check that takes over 2 s still shows the bug. | Right, but they guard nothing. `signal_is_checked_by_worker` and its twin in Zod do. |
| The sweep of lasting faults, `assert_no_harm_was_done`, and the test of `traceparent` | They [excuse less](eased-tests.md). | Stricter. |
| The first drafts of `no_order_of_a_lines_replies_loses_a_write`, `a_cut_that_takes_two_attempts_on_two_shards…`, `abandoned_calls.rs` and `operator/emptied_machine_takes_a_shared_host` | Their set-ups did not reach their faults, or not always. | Sound. |
| `mend`, in the storms | It stopped resuming a paused run at a reply with "mended", which it took for "ended". It now reads the reply's field. | At least as strict, and the old test was wrong. |
| `test_a_task_that_the_loop_did_not_make_is_told_why_it_cannot_call` | It gives the call its result before it expects the pause. | Sound. The early refusal that it had required broke released programs. |
| Four tests of a lone replay's turns | A replay goes on at `resume`, and both sides get equal turns. | As exact. The old ones pinned [a bug](bugs/lone-replay-waits-for-others.md) that was never released. |
| The first draft of `far_workers.rs` | It passed without its fix, so its rate was doubled and its workers' windows widened. It then misses 8,851 starts without the fix, and none with it. | Stricter: more load, and the same demand. |
| The sweep of lasting faults, once more | [Tightened](eased-tests.md), it failed on seed 997 of 1,500. A pair had begun to take its suspended replica back, that one died, and the others had to recover. The tighter rule was meant for a *fourth* voter, and now applies only to one. | The tightened test was wrong: one of the pair came back on an older disk, so the other cannot rule out later commits. The new form is at least as strict as that of `daa18448`. |

## A reader's verdicts on the changes since `499d1cdc`

These verdicts are model-made, by a reader that wrote none of the changes. They cover the diffs up to `047311f0`, and come from reading alone: nothing was built or run.
The 79 deliberate bugs were compared by name, and not break by break.

### Eased

| what changed | why | verdict |
|---|---|---|
| `replication/former-machines-on-the-old-release`, its `fork` and `grown` forms, and the test in `cluster/forks.rs` are gone. | No link is made with an older build, so its machines [cannot be expelled](one-stop.md). | **Eased: the mechanism went, and a wrong answer came back with no test.** Decommissioned machines that boot old images can answer 404 for a confirmed checkout and charge it again, with no cut and for good. The changelog and `growing.md` say so. But `known-issues.md` still says "until a present machine reaches them", and `guarantees.md` "out of every other machine's reach". To restore: correct both, and keep the first case, with one stop, in `open.tsv`. |
| The sweep of lasting faults excuses a shard with an even number of voters, of which only the leader is linked to a majority (`c1b4990e`). | Seed 319: the leader was to leave, and the other three were cut from each other. Status named nobody, and now names them. | **Eased, narrowly. It hides no loss or wrong answer.** The old check was wrong here, since the three could elect nobody, and the product was fixed too. The shard must still have a leader, commit and name nodes, and with four voters the excuse needs all three cuts. But it does not ask that the leader is the one to leave, or that all successors are named. So under those cuts it passes a leader that fails to remove another voter, or a follower that never catches up. Only that seed tests the new status. To restore: demand both conditions, and script the scenario, with a control in which a follower leaves, and with a cut mended so that the move must end. |
| `replication/unlisted-host-after-an-upgrade` gives two machines the newest file before it demands service. | With one stop no running node can vouch for the new host, and `6fd6bd7e` saved no former hosts. | **Eased, with the promise.** It demanded that a cluster with outdated files starts. That cluster now waits for its operator, and the rest of the case is its old control. The wait is safe, the case demands the message with the remedy, and the changelog has the step. No case now stages a third node that vouches for a host in such a list, though that code stays. To restore: give the file to one machine only, and demand service after both starts. `unlisted-host-after-five-moves` is unchanged. |
| `python/stop_waits_for_a_thread` uses an at-most-once effect, where it had an idempotent one. | An overdue idempotent call is now waited for, so its run would not end. | **Eased.** A stopping worker gives up only the calls that no node awaits, so the case now takes the easier path. Nothing shows that SIGTERM ends a worker whose idempotent call is stuck in a thread. Restored since: the case is idempotent again, and its worker ends after 40 s, where it took 10. `stop_waits_for_a_resolved_thread` has the other form. |
| The stories, the cases, most process tests, three of the console's tests and one of the contract's give each service shards of its own. | They harm one service's shard and watch the others, and new clusters share shards. | **As strict for the layout that they had, which is no longer the default.** Shared shards meet faults on real processes in the storms, the fault schedules, the independent check and `sharing.rs`, but meet hardly any mended bug's case. To restore: set the variable only in the scripts that name a shard. |
| Two simulations of twins under the old rules gave way to `rust/twin_of_old_rules`. | They needed this build to act as version 22. | **Eased a little.** The case uses the real release, which is better. But one simulation cut the power after the second race, and so replayed a journal with both rules. To restore: restart the nodes once more, in the case's last sleep. |
| The ceilings of a checkout's messages rose from 8.44 to 10.15, and from 23.29 to 33.53 (`c4453f3a`). | The test, which is new, moved to shared shards and to more machines. | **Another workload, and no hidden cost:** [both were counted](counts.md) on one data path. An upgraded cluster's layout has no ceiling now. To restore: keep both sets. |

### Went with its mechanism

| what changed | why | verdict |
|---|---|---|
| `operator/trigger_repeats_across_builds`, `python/unsent_call_doubts_old_parent`, `record/stale_witness_halts_upgrade`, both cases of `rust/busy_run_misses_finish_upgrade`, `upgrade_storm.py`, `nest.py`, `token_storm.py --upgrade`, the test of a revived timer, one of `double_counts.rs`, and the old release's halves of two in `signatures.rs` | Builds no longer share a cluster, none goes back, and version 22 is never in force. | Went with it. The witness keeps its two tests in `crates/storage`, and a relay still cannot make up work. |
| `tools/upgrade` no longer rolls, or goes back. | The same. | Went with it. One stop is tested from two releases, after a stop and a kill, with the same runs and audit. Both refusals are tested too. |
| `replication/finish-upgrade-reboots-nodes` skips the logs until 5 s after the upgraded cluster is well. | A folder that was put back could renew its claim without a boot only under version 22. | Went with it. A node may now step down unseen at the first start, and `finish-upgrade` turns nothing on, so the case guards little more than that such a cluster starts. `rust/new_worker_before_finish_upgrade` likewise no longer differs by its flag. |
| The nine files on copied, hinted, mixed, stray and unknown nulls are gone. Two tests that a rewritten row keeps unknown nulls now demand that it drops them. | A nullable field's default must be null, so the tracing is deleted. | Went with it. The promise was that a null never comes back as another value. The refusal is tested for rows, inputs, outputs, answers and signals in both languages, and the two cases of `stray_null_stops_step` are unchanged. Two things rest on the guide alone: code that tells null from absent now loses that difference to an older build, and Rust refuses no such default. |
| `python/null_comes_back_as_default` runs with the default `None`. | The same. | Went with it. Its story can no longer fail, and the demand that the default 5 is refused now carries it. |
| The tests that a step stores a row's changing default, in three languages; the row's form of `python/old_value_lacks_default`; the default in `reports/late_read_undoes_write` | Only a constant default is filled in. | Went with it. Steps and queries must now wait with the reason, and the case demands the right balance once the default is constant. Python's expected failure is mended. Rust's new one is a gap that was already listed. The late read keeps its verdict. |
| Three tests that a listing sets changed timers | A listing changes no run. | Went with it. Two demand the opposite, and that the runs end later. The third wakes its run by a signal, and keeps the power cut and the exact times. |
| The tests of row chunks, of amendments to an install and of `Numbered` | A rebuild copies files, and actions stay in the log's tail. | Went with them. `disk/copies.rs` checks a copy that moves on, on real files, with one history where the old test had 160. The tail is checked against a map. Its bound on places is 512, and was 100, but is checked at every turn. |

### As strict

| what changed | why | verdict |
|---|---|---|
| `operator/trigger_repeats_after_upgrade`, `python/false_twin_keeps_old_rules`, and the Rust cases of upgrades | They upgrade with one stop. | As strict. Their verdicts are the same. |
| `admitted/schemaless_handler_drops_field` gives the newer build a schema. Untyped rows in other tests say that they are unchecked, or have types. | A row with no declared fields holds no object. | As strict. The older build still has no schema, and the case must now pass. |
| Tests ask to join a child, for a new key, or for `--trust-missing-identities`. Stand-ins send `Tidewater-Answer`. | The defaults became safe. | As strict. They keep their assertions, and each new default has tests of its own. |
| Two seeds in three share shards. | That is the default. | As strict, with the same counts and dice. Each layout gets only a part of the seeds, so an old seed may no longer stage what it once found. |
| The checkers of orphans, validation and lineage, and the drivers' ledger | Shared shards, a refusal's carried key, and a closed loop. | As strict. Validation ignores a row's prefix, but the replay by the handler's service would show a wrong one. Lineage ignores only the key, which `retry_keys.rs` pins. The ledger drops only checkouts that were never scheduled. |
| The seeds and `rebuild_under_load` set `node_checkpoint_rows` to 0. The simulated store copies by pieces, and takes a key's last change. | The store has changed. | As strict: checkpoints are as frequent as before. No seed meets the new default, under which they are up to eight times as large. |
| A table's resident bytes, a filter's false passes, the folder's format, and the map test of changed rows | Filters have 16 bits a key, and rows are appended. | As strict. The window is as wide, and the filter's bound is tighter. The count of rows is no longer that of the keys, but the contents are still compared. |
| The tests of links, schedules, the gateway's URL and the drivers' model | Names and types have moved. | As strict. |
| The mutations are switches, and the cases have a stage of their own. | CI should fail only for a reason. | Stricter: all 79 remain, and CI demands that each is caught. No case's limit changed, but they no longer run beside the simulations' load. |
| The tutorial's check uses `Cargo.lock`, and other tools are pinned. | Nothing is installed at a floating version. | As strict for the product. A dependency's broken release shows only with `--newest`, which CI does not run. |

### After those verdicts

- `replication/former-machines-on-the-old-release` is back, upgraded with one stop, as an open case. The known issues and the guarantees now say that such machines may serve for good.
- `forger::an_action_that_only_a_leader_would_read…` appends its one-byte action under the new layout's variant number. Under the old number it is converted as it is applied, which is another test's subject.

### Two later verdicts

These are by a model that wrote neither change. It read the code and ran nothing.

- **`admitted/backups_share_damage` waits until a trial backup has a file of rows: as strict.** The old set-up watched one machine's store, but a backup reads the leader, and replicas save at their own times, so a first backup with no `.rows` file fits the failure (the log does not show who led). That is no defect: rows that the leader has not saved go into the `.shard` file, and a restore reads them. The old condition, the 60 s, the workload, the flipped bit and the demand that both later backups restore all remain, and the trial is no backup's base.
- **`forger::an_action_that_only_a_leader_would_read…` forges variant 12, not 0: as strict.** `Item::Action` is now 12 and is still held unread, while 0 is `OldAction`, which every replica decodes as it applies it, so only 12 stages an action that a leader alone reads. The payload, the steps and the assertions are the same. Two neighbours still use the old numbers: `[1, 1, 99]` now forges `OldSettled` and not `Settled`, and the random forger's favoured bytes, `..12`, leave out the new variants 12 and 13.

## A reader's verdicts on the changes since `b50c0255`

These verdicts are model-made, by a reader that wrote none of the changes. They cover the diffs up to `fc067c9b`, and come from reading alone: nothing was built or run.
The figures are [the gate's own](gate.md). No story, seed, checker of the simulator or ceiling changed, and no existing case.

### Eased

| what changed | why | verdict |
|---|---|---|
| Four tests in `features/overload.rs` hold the p99 of the admitted to 800 ms. Their limits were 60 (500 at the onset), 80, 100 and 200. | Only the adaptive windows gave those figures, and issue 65 removes them. | **Eased, openly, and by more than the mechanism needs.** The guarantees promised only "some hundreds of milliseconds", and the changelog states the loss. Workloads, goodput and the other shards' 25 ms are unchanged. But three of the tests measure 386 to 509, so their wait could grow by half unseen. To restore what can be: give each a limit just over its own figure. The goal of 100 ms in `performance.md` is now met in no test. |
| `skylark load` goes to the next ingress at a 503 with `Tidewater-Elsewhere`, by default, and counts no refusal. | An unfit node sends its clients elsewhere. | **Eased.** A 503 from a node that was cut off or restarting was a miss. The bench's faults and the contract's loads no longer see one, nor a well node that wrongly says so. Only the detour's time counts. To restore: follow the header only with `--leave-silent`. |
| `nobody_in_a_standing_backlog_waits_for_more_than_four_times_the_mean` is gone. | It tested shedding at the ingress. | **Eased: the promise stays, and has a weaker test.** The scenarios and the story set patient clients against newcomers who try once. None bounds the wait when thousands all retry. To restore: run the same backlog against the home's queue. |
| `a_long_outage_that_saturates_nothing_keeps_nobody_away_for_long` passes the calendar a room of 2,500 a second. | The room now comes from the budget for refusals. | **Eased.** No ingress uses that number. One books about 1,250 for each core, so a small node would keep this test's clients away for up to 10 s. To restore: book fewer only while the budget is spent, and test that choice. |

Two promises are weaker in the manual, and the changelog does not say so. A slow or lossy link takes 20 ms for each node to be noticed, and a reset does not drop an HTTP/1 start that takes the short cut.

### Went with its mechanism

| what changed | why | verdict |
|---|---|---|
| Three more tests of `shedding`, both of `crowd`, and two of `handle` | An ingress no longer sheds, holds or batches refusals. | Went with it, and the guarantees say so. The stories of a backlog are unchanged, and `watching.rs` still sees a refusal counted. The new budget is tested as arithmetic: no test sees reads pause. Nor does one see a real node send `Tidewater-Elsewhere`, or refuse as `recovering`. |
| The test of the WAL's compression uses flushes of 400 KB, and demands that small ones are not compressed. | Small flushes are compressed only on a slow or congested disk. | Went with it, and the changelog says so. The three phases keep their rates, and the slow disk's story is unchanged. |
| The map test of dedup records no longer compares each entry's count of records. | Those counts are gone. | Went with them. It now demands that no bytes are kept at the end, and a new test bounds them meanwhile. |

### As strict

| what changed | why | verdict |
|---|---|---|
| Five expected failures of admission lost their marks. | The gate mends them. | Stricter. Their bodies are unchanged. |
| `a_client_keeps_its_seniority_when_it_changes_its_ingress` is a scenario, and must pass. | Only homes refuse. | Stricter. Its neighbour shows that newcomers are refused in that place. |
| The other two tests of `Retry-After` pass the room as a number. Two tests of orders use a plain ingress. | The flag and shedding are gone. | As strict. The backlog's room is worked out by the product's rule, and its limit is the same. |
| Python's test of a silent ingress sets the balancer's turn, and demands that the ingress is suspect. | The client has no current ingress. | As strict. The first request still goes to the frozen node. |
| The forger uses the new `Settled`, and all 14 variants. | It forged a form that only old logs have. | As strict, and it closes the gap noted above. |
| A simulated copy of cold rows is sometimes not ready, and so is the one in the test of chunks. | A copy is read by another thread. | Stricter. |
| The ingress's tests pass no direct routes, and the HTTP fuzzer passes some. | Starts have a short cut. | As strict. The short cut has its own tests of memory, half-closes, slow clients and tokens. |
| The tests of actions, varints, the tail, saved runs, the pacer, exports, refused orders and costs, and the set-up of `Peak` | Signatures and files changed. | As strict, with the same inputs or more. |
| Five deliberate bugs' switches moved with their code. | Files were split. | As strict: each makes the same break. The list of names is unchanged. |

### After the verdicts on the gate

The same reader read these, up to `bc5e2845`.

- **The admitted's p99 has a limit for each test:** 750 ms (800 at the onset), 500, 550 and 450. That is as strict as the gate allows, and still looser than before it.
- **The standing backlog is tested again,** against the home's queue, with the same load and the same 40 s: as strict. Its authors report that it failed at first, at 41 s. The product was fixed: a home now remembers 220,000 retry ages.
- **`Retry-After` books 2,500 a second until the budget is in debt,** and both sides of that choice are tested: as strict.
- **The load's detours are still no misses: eased, openly.** The report and the bench's faults now show them as `sent_elsewhere`, with no limit. Figures from before `82190cfd` do not have that count.
- The changelog now has both weaker promises.
- **Three failing seeds changed no checker, limit or seed.** Two were fixed in the product. Seed 846 of five replicas passes only because its timing moved: [its hang](bugs/recovery-winner-never-commits.md) is open, as a scripted expected failure with a control.
- Seven ceilings came down, and none rose. The independent check gained scenarios, and its old ones keep their load and rules. The list of tests loses only those that are judged above.

Two tests that were added after `b50c0255` had an assertion changed before that reader saw them. Another model judged those, from reading alone.

- **`test_short_cuts.py`, in `80111623`: stricter.** It keeps its round trip, and also demands it of a model with an unset field.
- **`faults/even_leaders.rs`, in `702c80fd`: a wrong assertion gave way to a stricter one.** The old line could not pass, since a killed node counts as the leader until a successor leads. It meant 500 ms, and the new one allows 200 under more load.

## A reader's verdicts on the changes from plain steps to logging once

These are a model's verdicts. It wrote none of the changes, and read each commit's diff of tests, checkers and harnesses: nothing was built or run.
They begin at "Divide one profile of a saturated cluster by stage". No existing ceiling rose, no sweep lost a seed, and no checker was removed.

### Eased

| what changed | why | verdict |
|---|---|---|
| "Settle a call between two tries, and close three gaps in forks": after every node is killed, `doubts.test.js` expects `seat-hold/0` to be drawn as untouched. It had demanded that no shard is. | The console draws a shard with no counted loss that way. | **Eased: the test now pins a false claim.** That shard died with all that could have counted its loss. The API lists it as touched, and the incident says that losses are not known. To restore: draw it as not known, and expect no untouched shard. |
| "A simulated crash of the nodes always loses the result that they have just taken": in Python and TypeScript, a crash after the last step may leave one charge or two. It was one. | A repeat of an unsaved at-least-once call is right, so the old count was luck. | **Eased.** The old count was wrong, but its replacement accepts both outcomes. A repeat of a call whose result was saved would pass at that point. The other six counts and the single key are exact. To restore: pin the count. |
| "Keep timers and schedules that fall due together from holding up other runs": the test limits the clients' p99 to 150 ms only after the onset. By its author's note, its first form limited the whole span. | The design that met that limit was withdrawn. | **Eased, openly, before it landed.** The onset, which is what issue 66 is about, has no limit on latency. [The journal](timers-due-together.md) gives 580 ms. To restore what can be: limit it to just over its figure. |
| "Back up and restore by files": `large_backups.rs` runs `rebalance` before it takes a base, and before it resumes a killed backup. Both tests of the layers' writer are gone. | Issue 66 asks for backups by files, and each replica has its own. | **Eased, openly.** The manual and the changelog narrow the promise to the same leader, and a change of leader in mid-backup is still tested. But no test takes a base under another leader, and the 800 random rounds of interruptions and lost chunks have no successor. To restore: test both on the new draft, for exact rows. |
| "Record a checkout's cost by stage, and describe followers that only log": the deliberate bug `apply-before-an-increment-is-saved` is gone, and its guard stays. | No test caught it. | **Eased, openly.** The guard could be deleted unseen, as [the journal](cost-by-stage.md) says. The setting is off by default. To restore: stall a follower's store during an increment, make it lead, and list the bug again. |

### Follows a change that an issue asks for

| what changed | why | verdict |
|---|---|---|
| "Pause a run at a defect, and let an operator retry, settle and fork runs", "Keep a fork from recording a call twice, and test defects under both rules" and "Expect a pause in the last tests of a step's defect": three random workloads, some features, a test of processes, a conformance case and three cases run with `--fail-on-defect`. Four conformance cases expect a pause. | Issue 67: a defect pauses its run. | Follows it. The first group keeps its assertions. The pause is tested as strictly: its reason, the dropped writes, a crash, the deploy and a single charge. **Two gaps:** under the default, random faults meet defects only in `GeneratedRepairs`, and `refused-step-on-busy-key` has no twin that demands a prompt pause. |
| The first of those, and "Settle a call between two tries, and close three gaps in forks": three checkers learn of retries, settlements and forks. | Issue 67. | As strict wherever no repair is ordered. A reused step must have no action of its own. `validation` matches a settlement by outcome and position but not by run, which could be tighter. |
| "Keep two batches of a split under way": the sweep of splits demands "split resumed" in place of "split started over". `large_split.rs` forces its start-over by a restore, not a crash. | Issue 66: a split goes on under a new leader. | Follows it. The purge keeps its 200 flushes, and resuming has 100. **One gap:** starting over is now only staged, twice, and no sweep must reach it under random faults. |
| "Expect a failure's class in its frame" | Issue 67: a failure keeps its class. | Follows it. The whole frame is still compared. |
| "Teach the simulator to judge and harm a cluster that logs once": a rescued action is durable, and a discard is excused if the action inherited from a rescued record. | Issue 63. | Follows it. Neither applies without a stamp, so eager runs are judged as before. Stamps have a new checker, and healing demands that nothing is still carried. A sweep's coverage now includes its runs that log once, so a rare path might be reached by those alone. |
| "Let a shard wait for a carrier that no override can restart", after seeds 316 and 358 failed | Issue 63 names that wait as the setting's price. | Follows it. A shard is excused only if all its awaited carriers are excused by the old rule, and it must still heal. For an eager cluster the condition is the same. |
| "Model the rescue as the protocol makes it": a take need not name a return that had settled. `RescueIgnoresLostVerdicts` is refuted in place of `SettledBeforeCommit`. | Issue 63: the protocol's rule differs from the first model's. | Follows it. `REPLAYS` is looser only for returns that can no longer be discarded. The check of overselling, the scenarios and the crashes are unchanged. |

### As strict, or stricter

| what changed | why | verdict |
|---|---|---|
| "Give a recovery election's voters time to regain their votes" and "Let a split go on under a new leader, and read its rows away from the shard's thread": two expected failures lose their marks. | Both bugs are fixed. | Stricter. Their bodies are unchanged, and the first gains five more disk speeds. |
| "Judge a stamp by the disks, and count no rescued action as lost": a stamp's writer must be on a quorum of disks by then, and commit. It had to be traced as committed. A story stalls its disks later. | A leader can know of a quorum before it traces the commit. The story never reached its point. | As strict for the promise. Both deliberate bugs of stamping are listed with their catchers. |
| "Sweep on until each kind of rescue has been seen": up to 1,000 seeds, not 100. | The rarest path comes once in a hundred. | As strict. Any violation still fails at once, and every path is still demanded. A path could become ten times rarer unseen. |
| "Count only the closes that rescue a record, in the kills of a carrier" | An empty close counted. | Stricter. |
| "Rewrite the same rows in the stories of long splits" and "Keep a split's batch that has overtaken the one before, and describe the bookmark" | The rows must be in the store, and change there. | Stricter: the stories now reach what they guard. |
| "Compare an idle shard's retention with that of one that is always ticked": within 1.5 s of a control, in place of 33 s. | The 33 s was a guess, and expiry goes in passes. | As strict for idle ticks. The lower limit rose from 29 s to 30. The control itself may take up to 60. |
| "Plan a fork only if its replay has every step of the history": the console may send the plain kill more than once. | The console repeats an order that is answered with a 428. | As strict. Any abandon still fails the test. |
| "Correct two guesses in the new tests of repairs": a premise needs over 200 tries, not 300, and `check` must print the run's name, not its reason. | Both were guesses. | As strict for what each test is named for. The reason is now checked only for workers, in `test_checks.py`. |
| "Wait for the label in the case of a race's loser", "Put the cases that kill every node last in their files" and "Take no result from a call that has seen its cancellation" | A wait could never end, a restart may repeat a later case's call, and the Rust app now uses the SDK's own threads. | As strict. No verdict of a case changed. |
| "Let workflows and calls write to streams" took the slow tier's mark from `stuck_homes`, and "Keep the stories of stuck homes in the slow tier" gave it back. | A slip. | As strict. |
| "Interrupt a call that its run has given up, and add deadlines and heartbeats": sagas may have plain steps. | Issue 67. | Stricter. The old sweep draws the same plans. |
| "Settle an entry's actions in one loop, and find a row's family from one word", "Give each of a host's many nodes a core or two, on which its threads take turns", "Lend the key in the counters' test" and "Describe backups by files" | Fields and signatures changed. | As strict, with the same inputs or more. The hash chains' bound is half as many slots. |
| "Have the benchmark's readers reconnect, as a browser does" | The ingress may end a body early. | As strict for items, which must each come once and in order. Reconnections are printed, and have no limit. |

"Find why an overload costs a small node its answers" adds an expected failure for [an open bug](bugs/refusals-pass-their-share.md), and marks no test that passed before.

Two stories were changed before they landed, so only their authors' notes and their final form could be read. A question's third build now replies without a step, and the story of followers that only log waits 5 s before it asks who leads. Both now reach what they guard.

### After those verdicts

The same model read the later commits.

| what changed | verdict |
|---|---|
| "Draw a cut shard as unknown if its witnesses went down too" | **Restored.** The console is fixed, and the test again demands that no shard is untouched. |
| "Bound the wait in the first second of many timers": the onset's p99 must be under 650 ms. | **As strict as the design allows,** and still looser than the first form's 150. |
| "Run two more tests of failing defects under that setting": the stories of `reshaping.rs`, and the case `wrong_number_pauses_linked_step` | Follows issue 67, with the same assertions. The stories use `Generated`, whose audit takes a defect for a failure. The case still tells a defect from a wait for another build. **Under the default, a client's wrong number again pauses its run** until an operator acts, as [its page](bugs/wrong-number-pauses-linked-step.md) says. |
| "Check logging once, splits and backups under barrages, and questions, streams and repairs in a storm" and "Record that a killed run forgets its open questions" | Stricter. The old storms and scenarios keep their loads and rules. The new open case has a control, and no case that passed is marked. |
| "Test a base from another leader, and drafts that were cut short or damaged" | **Restored, for exact contents.** A base from a killed leader must restore without that base, and 200 random drafts meet interruptions, losses and damage. Reuse under another leader is no longer promised. |
| "A simulation does not miss a timer that fires while it looks at the runs; the crash tests' counts are exact again": the workflow sleeps 100 ms after its charge. | **Restored.** The sleep saves the charge's result first, so one charge is the only right count, and all seven are exact. The crash that loses that result is still staged, and must charge twice under one key. The race that the sleep uncovered was fixed in the product, with a test. |

Another model, which wrote neither change, read the last two.

| what changed | verdict |
|---|---|
| "Let the storm's judge read labels that the cluster adds" | **As strict.** The judge crashed on a run that had labels and no batch. Every run with a batch is grouped as before. |
| Two drafts of the rules in `desk_check.py`, changed after rehearsals and before their first commit | **Narrower than the manual.** It promises a 409 for the same id with another value, and the rule demands one only once the question has acted. A killed run's case of that is [an open bug](bugs/killed-run-forgets-questions.md) with its own test. The 422 is allowed only for a run that is being killed, and the question must then have done nothing. |

A third model, which wrote neither change, read the next one, its two traces, and the storm's judge again. It ran nothing.

| what changed | verdict |
|---|---|
| "Record two seeds in which a leader steps down again and again": seeds 431 and 451, each in one sweep, must end with "a shard does not settle". | **Eased for those two seeds,** and as strict for all others. No limit, timing, workload or seed changed, but two fault tests that failed now pass with the system unfixed. That is how a hang is recorded, and it is no fix. The mark fails if the seed passes or breaks another promise. **No longer caught** in those seeds: any other shard or cause that does not settle, since the words name neither. |
| The same: could either seed hide a loss or a wrong answer? | **None is seen, and none is ruled out.** All 15 checkers of the history still run, and a finding of theirs would fail the test, even under the same promise. But the violation skips `heal`: the demand that every workflow ends, the workload's audit, and the final reading of tables and runs. A loss that only those reveal would pass. Healing after this violation would close the gap. Until then, the known issues' "Nothing is lost" and "Mend one of the faults" are unproven for this bug. |
| [That bug's page](bugs/leaders-change-under-lasting-faults.md) | **It said more than the traces show, and is corrected.** It claimed that no other promise broke. Each seed has three lasting faults, not two, and more than one troubled shard. That the bug is older than the last fix is a guess. |
| "Let the storm's judge read labels that the cluster adds" | **As strict,** as above. |

The simulator has since been made to heal after such a violation too, and a finding of the healing comes first. Both seeds pass it. That change only adds checks, and has no verdict.

## A reader's verdicts on the changes from the manual's folders to maps and serial runs

These are model-labelled. A model that wrote none of the changes read the diffs, and ran nothing. Commits that only mend a path in a comment are left out.

### Eased

| what changed | verdict |
|---|---|
| "Mend four scenarios of the independent check": a backup is struck only once it has had an answer. | **Eased in timing.** The old demand was wrong, since 4 is the documented exit code when nothing answers. But the blow now avoids the very window that failed. To mend it, strike as before, and after a 4 with no answer run the backup again and demand 0. |
| The same: `grow` and a struck backup wait until every shard has a leader. | **Eased in timing.** The failure needed only an ingress that listens. Neither command now begins during an election, though a backup promises to wait for a leader. To mend it, wait only for an ingress. The 15 s bound on leaders is new and stricter. CI runs none of these scenarios. |
| "List a handback to a machine that is still behind as an open bug": a wait of 7 s became one of 5 s, and an expected failure at 12 s. | **Eased, and then restored** by "Hand no leaders back to a node that a leader finds behind", which fixes the system. The test is now **stricter** than at first: 12 s, and the machine must still be behind. The test of 5 s went, and this one covers it. No test waits out the fix's 30 s. |

### Checkers and judges

| what changed | verdict |
|---|---|
| "Pause handovers for balance after contested elections": the marks on seeds 431 and 451 go. | **Stricter.** No seed is excused. The seeds have moved since, so it is `futile_handovers.rs` that holds both stories. |
| The same: `unexplained` counts no vote of a dead or hung voter for a successor. | **A wrong rule, replaced by one as strict.** It demanded a move that would have left no quorum. The shard must still have a leader, not be stalled, and name what it waits for, and every workflow must end. The script demands that the move ends once the link is mended. The quorum checker's rule is only moved. |
| "Mend four scenarios of the independent check": leaders are counted by Raft group. | **As strict.** The formula is the same, and so is the count without shared shards. |
| The same: a checkout may pass a shard without a quorum. | **Looser, rightly, with `--log-once`,** and only if that shard's leader runs and the step has a carrier. No charge passes the payment's shard, and no reply the home. Four forgeries show it. **As strict** without that flag. |
| "Answer reads after a round trip, with no write": `check_points` lets a change of members have a query's index. | **Gone with its mechanism.** A query no longer reserves an index. Actions are checked as before, and what a query read must still be saved. `fresh_reads` and two mutations are new. `read-without-a-point` has a scripted catcher in place of a seed. |
| "Storm reads, serial runs, maps, agents, restores and a Kafka topic" and "Storm linked agents, large bodies and totals" | **Stricter.** The old loads keep their faults and rules. Only the new fault `restore-all` voids answers, those since its backup began. |

### Tests, cases and ceilings

| what changed | verdict |
|---|---|
| "Bring a cold build and test on two cores nearer to ten minutes": 186 scripted tests and one sweep are marked slow. | **As strict in CI.** In tests it adds 187 identical lines and removes none, so the six `should_panic` beside them stay. The slow tier has every feature and runs whole targets, and its list of tests lost no name. A plain `cargo test` and the default `.ci/quick` now skip the 186. |
| "Refuse changing defaults that went unnoticed, and workers with an earlier SDK": Rust's test loses its mark, and demands a refusal where it demanded equal readings. | **As strict.** A refusal is the rule for any changing default. The old assertion still fails across two threads, and "Say who can meet each open loss and wrong answer" keeps it as an expected failure. |
| The same: in TypeScript, a changing default with private fields must pause its run. | **Stricter.** The old test let a replay differ. A constant default must still work, now in three classes, and the changelog has the step. |
| The same: the cases run with `TIDEWATER_TEST_OLD_WORKERS`, and greetings name version 3. | **As strict.** It only skips the new refusal, which `tools/upgrade` tests without it. It is set for all cases, so no case can show that refusal. |
| "Answer reads after a round trip, with no write" and "Cancel many children in linear time, and let other runs pass a crowd of them": larger bodies in the test of gzip and in two cases | **As strict.** They follow the limit from 64 KiB to 1 MiB, and the edge is still tested to the byte. |
| `a_loop_that_ignores_every_failure…` is unchanged, but its "files" now stop at the total of 1 GiB, by its author's note. | **Gone with its mechanism.** Its words fit both limits. `what_steps_hand_one_another_counts_as_input` still holds the 64 MiB. |
| "Add a Python tutorial, and give the coding pages all three languages": the READMEs' tests leave `sdks/check`. | **As strict.** It calls `tools/manual/check`, which runs both tests in both languages, and checks their types. They use the checkout's SDKs, while the shop's tests still use installed packages. Only TypeScript's `withMock` is no longer run from one. |
| "Document steps in PostgreSQL, time them, and keep simulations' records apart": a rerun is shown by another backend's pid. | **As strict.** A crash may reset the old sign, a row's number. Each row must still be there once. |
| "Count a step that is still running against its permit, and against its map's bound", "Keep a Call from a function whose second parameter is hidden or has a default", "Have a step wait rather than write a schema's fallback over a stored variant" and "Give a workflow the flow's time through stored functions and uptimes, and repeat gauss" | **Stricter.** Expected failures now demand the right answer. "Narrow three known issues to what is left of them" marks only new tests. |
| "Show that a replica confirms no read of a leader that it has left", and the wait for a leader in "Refuse a map of a step that takes several arguments, and say what a deadline does to its bound" | **Stricter.** The first adds four stories. The second had passed under its own mutation, whose catcher it is again since "Have a scripted test catch the early acknowledgement of a serial start". |
| "An ending's row is put together in a buffer that is kept" and "Lower the ceilings, and say why entries are compressed" | **Stricter.** Nine ceilings fell, and none rose. |
| "Number this release 0.2.0", "Mend the Python tests of maps, and give the latest figures", "Test the file's log_once, and a follower that takes an increment in", "Let a successor win that needs a slow disk's vote" and "Add steps that are transactions in the application's PostgreSQL" | **As strict.** A version, the type of an error with the same words, and helpers that moved. The scripts of CI otherwise only gain checks. |
| "Measure faults and overloads at the peak with one script" and "End the retry storm even if its backlog never shrinks" | **Benchmarks, which no test asserts.** A kill's limit of 4,500 late became issue 65's 3,000 beyond a calm run, which is looser if a calm run has over 1,500. Refusals now count at the first attempt, and a client that gives up counts against the storm. |

### The commits that followed

The same model read these.

| what changed | verdict |
|---|---|
| "Strike backups before their first answer too, and run commands amid elections" | **Both easings are undone.** The blow has its old timing. A 4 is excused only if the backup had had no answer, and its second run must succeed. Commands wait only for an ingress, and leaders are demanded within 15 s afterwards. Its author did not see whether a run reached that excuse. |
| "Ask for first pages ten times as often, now that a scan waits for no flush" | **Stricter.** Ten times as many scans cover the same 20 ms, with the same assertions. Faster reads had made the test miss `scan-names-an-unsaved-child`, and its author saw it catch that again. |
| "Keep no spare room beside a large answer that waits for its client" and "List the new tests" | **Stricter.** A case failed, the system was fixed, and the case is unchanged. The list gains 46 names and loses none. |
