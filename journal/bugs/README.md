# The bugs

Each has a page: how it showed, its cause, the fix, its test and what the fix cost. Those that are not wholly mended are also the
[known issues](../../docs/known-issues.md). The reports of independent tests are in [finds](../finds), and describe the open bugs that have no page here.

## Open

| kind | bug |
|---|---|
| Lost data | [Six losses in which every live process sees just what it sees in a harmless history](histories-that-look-alike.md) |
| Lost data | [A row of folder format 13 is shared by the keys of its slot](old-row-is-shared.md) |
| Wrong answer | [A limit is passed by uses that its queue cannot see](limits-miss-unseen-uses.md) |
| Wrong answer | [A list without inputs or identities cannot tell two calls apart](lists-that-say-too-little.md) |
| Wrong answer | [A loop that tries again after a timeout, or tries a child again, gets a new idempotency key](retry-gets-a-new-key.md) |
| Wrong answer | [Some ways to read the clock or draw a number differ in a replay](real-clock-gets-through.md) |
| Wrong answer | [An effect's function can be given a `Call` as its second argument](wrapped-function-gets-a-call.md) |
| Wrong answer | [A Rust type with a fallback overwrites a newer build's variant](fallback-rewrites-a-variant.md) |
| Wrong answer | [A restored cluster that begins under a fast clock stops its schedules](restore-under-fast-clock.md) |
| Crash | [A node that restarts with less memory loads more runs than fit](less-memory-at-restart.md) |
| Crash | [A panic during a panic costs a node's restart](uncatchable-panics.md) |
| Hang | [A child waits for a stuck loser that may be its twin](child-waits-for-stuck-loser.md) |
| Hang | [While one replica is suspended, no other replica of its shard can be moved](drain-waits-for-a-suspended-replica.md) |
| Hang | [An emptied node with the old cluster file refuses its partner's new host](emptied-partner-refuses-new-host.md) |
| Hang | [A backup starts over when a shard changes its leader](long-copies-start-over.md) |
| Hang | [One dead gateway of several holds up the checkouts that go to the others](one-gateway-of-several.md) |
| Hang | [Runs that cannot end keep the room from those that can](stuck-runs-hold-the-room.md) |
| Hang | [A new shard that has never served halts if two of its founders' logs are damaged first](unfounded-shard-halts.md) |
| Broken promise | [A schedule that is changed all the time keeps a distant client's change out](busy-schedule-starves-far-client.md) |
| Broken promise | [A killed run forgets the questions that it had not answered](killed-run-forgets-questions.md) |
| Broken promise | [An incident's length is wrong by the difference between two coordinators' clocks](incident-spans-two-clocks.md) |
| Broken promise | [A child that loses a race during its last step is not undone](losing-child-stands.md) |
| Broken promise | [On a small node, refusals take more than their share](refusals-pass-their-share.md) |
| Broken promise | [A mistyped value gives exit code 1, not 2](mistyped-value-exits-with-1.md) |
| Broken promise | [A cut that rejects packets closes the calls of a live leader](rejected-leader-closes-calls.md) |
| Broken promise | [With one replica down and a second restarted, a shard waits for an operator](second-restart-waits.md) |
| Broken promise | [A node that is told to stop can take longer than 4 s](stop-outlasts-its-limit.md) |
| Broken promise | [With two of its disks emptied at once, a shard waits for an operator](two-empty-disks-wait.md) |

## Partly mended

| kind | bug |
|---|---|
| Lost data | [A copy of a running machine, or one resumed from a snapshot, voted with forgotten state](copied-machine-votes.md) |
| Lost data | [A try that a client had given up undid a later change of a schedule](late-try-undoes-schedule-change.md) |
| Lost data | [Two WALs that had lost their last flushes, or were old copies, passed for sound](log-tail-lost.md) |
| Lost data | [After a move back to a former address, the host in between voted again](old-host-after-a-move-back.md) |
| Lost data | [A replaced host voted again, beside an emptied peer or behind NAT](ousted-host-votes-again.md) |
| Lost data | [An older build rounded a widened number](widened-number-is-rounded.md) |
| Wrong answer | [Installing the chart again began a second, empty cluster](chart-begins-second-cluster.md) |
| Wrong answer | [A default differed at each reading of one value](default-is-made-anew.md) |
| Wrong answer | [Decommissioned machines that booted on old disks served their old state](former-machines-take-over.md) |
| Wrong answer | [A JavaScript race undid what other code held, and resumed its loser](javascript-race-revokes-shared-result.md) |
| Wrong answer | [A killed run's permit was shown as held, and cost a whole period](killed-run-keeps-permit.md) |
| Wrong answer | [A listing missed a run that ended between two pages, and showed a replaced child twice](listing-misses-runs.md) |
| Wrong answer | [One loss counted twice](loss-counts-twice.md) |
| Wrong answer | [A Python call with no `await` was never sent, and its run succeeded](python-call-is-not-awaited.md) |
| Wrong answer | [After a restore, a child with a random id charges again](random-child-id.md) |
| Wrong answer | [Trying one gathered child again cancelled the other](retry-cancels-sibling-child.md) |
| Wrong answer | [After a restore, a clock that went back ran the lost cluster's times again](slow-clock-after-restore.md) |
| Wrong answer | [A side that had timed out went on to charge](then-resolve-outlives-timeout.md) |
| Wrong answer | [A machine's old host came back beside its new one, and both voted](two-hosts.md) |
| Wrong answer | [An order that got 404 acted through an earlier try, whose hang-up never arrived](unheard-hang-up.md) |
| Security | [The checkout ids `.` and `..` went into the gateway's path as they were](dot-checkout-ids.md) |
| Security | [A stranger's flood of open connections kept every new client of that ingress waiting](flood-keeps-clients-waiting.md) |
| Security | [A peer that has the cluster's secret can speak in another node's name](named-sender.md) |
| Security | [One token could use up an ingress's memory, and get other clients refused or closed](one-token-takes-the-ingress.md) |
| Security | [A client that varied a poisonous input took the cluster from the others](varied-poison.md) |
| Crash | [Reading a type that wraps itself overflowed the stack](endless-type.md) |
| Crash | [A small node with very many shards that all move the largest values can still run out of memory](limits-add-up.md) |
| Crash | [An endless handler, a stack overflow or a double panic stopped every service](poisonous-run.md) |
| Crash | [Runs that were let in while they were small could grow past a node's memory](runs-that-grow.md) |
| Crash | [A limit on open files that was too low for the layout had all nodes step down, again and again](too-few-files.md) |
| Crash | [A stack overflow often ended its process after all, or was forgotten, and no log named the code](verdict-dies-with-node.md) |
| Hang | [A parent waited up to 45 s for a child's result that its own home had dropped](dropped-result-of-a-child.md) |
| Hang | [A cycle of over 32 waiting runs did not show as paused](long-cycle.md) |
| Hang | [One malformed signal pauses a worker's run](malformed-signal-pauses-run.md) |
| Hang | [Under TLS, a machine's new host is refused until the others restart](new-host-is-refused-under-tls.md) |
| Hang | [Three restarted members waited for the newcomer of a move](old-three-wait-for-a-fourth.md) |
| Hang | [Runs that wait for one another's permits are not shown as deadlocked](permit-deadlock.md) |
| Hang | [A step that was tried again in place kept its permit, and passed its rate](tries-in-place-share-a-permit.md) |
| Broken promise | [An abandoned run's open call no longer counts against its limit](abandon-beats-limit.md) |
| Broken promise | [Crashes can fail more than one checkout in a hundred as `payment_unresolved`](crashes-leave-many-unresolved.md) |
| Broken promise | [A cluster file that is edited by hand can put two replicas of a shard on one host](edited-host-is-two-domains.md) |
| Broken promise | [A leader whose steps were sometimes slow never gave way, however unwell its node](excused-for-everything.md) |
| Broken promise | [An outside that takes only so many calls a second is flooded in an overload](narrow-outside.md) |
| Broken promise | [Near its highest rate, a cluster goes on refusing after an overload has ended](refusals-outlast-cause.md) |
| Broken promise | [An idempotent call with one attempt was made twice in a deploy](unfit-record-repeats-call.md) |

## Mended

| kind | bug |
|---|---|
| Lost data | [A TypeScript handler with no schema drops a newer build's field](schemaless-handler-drops-field.md) |
| Lost data | [An older worker erased a null, which came back as the field's default](null-comes-back-as-default.md) |
| Lost data | [An upgrade let a forgotten line shorten the retention](appended-line-cuts-retention.md) |
| Lost data | [Acknowledged signals ended a workflow that continues after each](backlog-ends-endless-run.md) |
| Lost data | [Damage to one backup spoiled those built on it](backups-share-damage.md) |
| Lost data | [A run that was in memory at `finish-upgrade` kept the old rules](busy-run-misses-finish-upgrade.md) |
| Lost data | [The undos of a child that timed out reversed the second try](child-and-its-twin.md) |
| Lost data | [A copy that was begun before an override was installed after it, over newer commits](copy-outlasts-override.md) |
| Lost data | [A flipped bit in the middle of a log was cut off in silence, and two such logs lost confirmed work](damaged-log-cut-silently.md) |
| Lost data | [A Python worker on a loop with eager tasks lost confirmed writes](eager-tasks-lose-writes.md) |
| Lost data | [A folder from an earlier life took its shard over, with the votes of two nodes that held nothing](earlier-life-among-spares.md) |
| Lost data | [A folder from an earlier life of the same plan replaced two sound replicas](earlier-life.md) |
| Lost data | [A node that knew of no service made an empty backup](empty-backup.md) |
| Lost data | [An empty disk passed for a sound one after a restart, though it had not caught up](empty-disk-forgotten.md) |
| Lost data | [An hour of failed elections passed for an override, and the only good copy was emptied](failed-elections-pass-for-override.md) |
| Lost data | [A look at a file that failed was taken for its absence, and a node then set its sound data aside](failed-look.md) |
| Lost data | [A result that came through a `gather` passed for the twin of later losers](false-twins.md) |
| Lost data | [The first fixes of losers and twins had twelve faults of their own](first-fixes-of-losers.md) |
| Lost data | [A data folder that was away for a few seconds was taken for damage, and all three replicas deleted their tables](folder-away.md) |
| Lost data | [Three founders without their disks founded their shards anew, beside machines that had served](founded-beside-survivors.md) |
| Lost data | [A try that an `HttpClient` had given up deleted a schedule that was put after it](hang-up-on-the-clients-machine.md) |
| Lost data | [A losing fallback undid a hold that the winner's `gather` already had](held-twin-is-reversed.md) |
| Lost data | [JavaScript combinators and `catch` hid charges and signals](javascript-combinator-hides-result.md) |
| Lost data | [A chain that was raced by `&mut`, to keep its effects, was undone](kept-chain-is-undone.md) |
| Lost data | [A child that was kept for a later join reversed a fallback](kept-child-reverses-fallback.md) |
| Lost data | [A late read undid a TypeScript step's write](late-read-undoes-write.md) |
| Lost data | [A learner counted towards the quorum of an override](learner-in-override.md) |
| Lost data | [Replicas whose log files had been deleted restarted from their tables, and said nothing](log-files-deleted.md) |
| Lost data | [A loser's undo reversed a second try that had not waited for it](loser-undoes-its-twin.md) |
| Lost data | [A node that had lost its data could still be taken for new](lost-data-taken-for-new.md) |
| Lost data | [A pydantic `float` rounded a newer build's decimal](model-rounds-a-decimal.md) |
| Lost data | [A join inside a join swallowed signals and hid holds](nested-join-swallows-results.md) |
| Lost data | [A new worker gave up a hold that its node then undid by the old rules](new-worker-under-old-rules.md) |
| Lost data | [Replicas whose newest log files had been deleted restarted from the older ones, and said nothing](newest-log-files-deleted.md) |
| Lost data | [A peer's old disk, or a copy of a node's data, let a replaced host vote](old-disk-believes-old-host.md) |
| Lost data | [A shard restarted on old disks, although the coordinator's disks were current](old-logs-of-one-incarnation.md) |
| Lost data | [An override began an empty cluster, although no replica that answered held anything](override-begins-empty.md) |
| Lost data | [An override let former members restart a shard, and its sound replicas then wiped themselves](override-former-members.md) |
| Lost data | [A folder from an earlier life still replaced two sound replicas, if that life had seen an override](override-from-earlier-life.md) |
| Lost data | [A crash could lose the entries that a replica was setting aside after an override](overwritten-before-set-aside.md) |
| Lost data | [Nodes whose own folders had been moved away founded an empty cluster](own-folders-away.md) |
| Lost data | [A restore that missed some machines, or was cut short, served empty shards](partial-restore.md) |
| Lost data | [`up` on a folder without its plan replaced the secret, and advised emptying the data](plan-missing.md) |
| Lost data | [`Promise.resolve` took a signal that nothing awaited](promise-resolve-takes-signal.md) |
| Lost data | [`done()` hid a charge, and lost a signal](python-glimpse-hides-result.md) |
| Lost data | [The check of a pydantic model missed a field in a set, and misjudged others](python-model-drops-field.md) |
| Lost data | [A step whose result Python code had read was undone](python-read-result-is-undone.md) |
| Lost data | [After a move back, the certificate of the host in between was good again](replaced-hosts-certificate.md) |
| Lost data | [A shard restarted without confirmed work after two of its machines were restored a second time](restored-again.md) |
| Lost data | [A restored shard whose coordinator died at its first election could go back to its backup](restored-shard-unregistered.md) |
| Lost data | [One machine with a short retention still cut that of a cluster which had only ever had the default](retention-before-first-answer.md) |
| Lost data | [A resumed or restored cluster cut its retention to a week, without a word](retention-forgotten.md) |
| Lost data | [One machine with an old cluster file cut the retention of the shards that it led](retention-in-stale-file.md) |
| Lost data | [A machine that was replaced or added cut the retention of the shards that it led to a week](retention-on-new-machine.md) |
| Lost data | [A try that the TypeScript or Python client had given up was sent later](sdk-client-sends-abandoned-try.md) |
| Lost data | [In Python, a second try did not wait for a child that the code had given up](second-try-passes-python-child.md) |
| Lost data | [A new shard whose coordinator died at its founding could be founded again, without its confirmed work](serves-before-registered.md) |
| Lost data | [`TaskGroup.cancel()` undid a finished step](stopped-group-is-undone.md) |
| Lost data | [A replica that started without its tables cut off the entries that followed them](stranded-log-lost.md) |
| Lost data | [`continue_as` handed a workflow to a build that failed it for good](successor-fails-on-other-build.md) |
| Lost data | [A step behind `then` or `catch` was undone in a run that succeeded](then-undoes-handled-chain.md) |
| Lost data | [A shard restarted without confirmed work, although its two bad disks could be seen](two-bad-disks.md) |
| Lost data | [An undo made its step wipe the fields that the sender had not set](undo-sets-unset-fields.md) |
| Lost data | [An `identity` file that failed its checksum, or was missing, emptied the whole data folder](unreadable-identity.md) |
| Lost data | [An untagged list dropped a field that a namesake vouched for](untagged-list-drops-field.md) |
| Lost data | [A replica that was found damaged, retired or overridden deleted what could be the only copy](verdicts-delete-data.md) |
| Lost data | [A loser's undo reversed the winner in silence, if either worked through a child](winner-reversed-through-grandchild.md) |
| Wrong answer | [A step that is still running stopped counting against a permit or a map's bound](open-step-passes-its-bound.md) |
| Wrong answer | [One build's answer was recorded by another, and declined cards were reported as paid](answer-crosses-builds.md) |
| Wrong answer | [A run that was cancelled while paused charged once its code was mended](cancelled-run-charges.md) |
| Wrong answer | [After a restore, a child's try got an earlier child's refusal](childs-old-refusal.md) |
| Wrong answer | [The Python and TypeScript clients hid that a listing was incomplete](client-hides-incomplete-listing.md) |
| Wrong answer | [Reading a cold row poisoned the handler's locks, and failed its runs for good](cold-row-unwinds.md) |
| Wrong answer | [Commands exited with 0 though their output was lost, or their folder not yet durable](command-succeeds-undone.md) |
| Wrong answer | [A `None` that a factory had made came back as another value](computed-null-changes.md) |
| Wrong answer | [A program's constant was copied, and so lost its identity](constant-is-copied.md) |
| Wrong answer | [One step's context variables reached another's](context-leaks-between-steps.md) |
| Wrong answer | [A charge before `continue_as` was hidden by a clean cancellation](continuing-hides-charge.md) |
| Wrong answer | [A machine that had been cut off put an old manifest back in force](cut-machine-reverts-deploy.md) |
| Wrong answer | [Nodes that started while `nodes/` was away founded an empty cluster](data-away-at-start.md) |
| Wrong answer | [A default name that began with the date charged twice](dated-name-charges-twice.md) |
| Wrong answer | [All keys shared the inside of a schema's default](default-is-shared.md) |
| Wrong answer | [A Zod default was transformed twice](default-is-transformed-twice.md) |
| Wrong answer | [A defect after a charge was a clean failure](defect-hides-charge.md) |
| Wrong answer | [Different inputs were taken for the same, so a payment was made twice, or reported and never made](different-inputs-join.md) |
| Wrong answer | [The generated routes showed a failure in doubt as any other, and a kill left out a child's doubt](doubt-shown-as-failure.md) |
| Wrong answer | [An emptied machine gave 401 for a valid token](draft-refuses-valid-token.md) |
| Wrong answer | [After a restore, an endless retry paid a second time](endless-retry-pays-again.md) |
| Wrong answer | [An undo that failed was dropped, and its failure hid the run's own](failed-undo-dropped.md) |
| Wrong answer | [A failover renewed a call's deadline, and its history lost the earlier attempts](failover-forgets-attempts.md) |
| Wrong answer | [A step failed for good, and an outside call reported it, because of a row that was then rolled back](failure-outlives-its-cause.md) |
| Wrong answer | [A run in no cycle was shown as deadlocked](false-deadlock.md) |
| Wrong answer | [A leader whose clock ran fast forgot ids early, and they ran again](fast-clock-frees-ids.md) |
| Wrong answer | [An ingress whose clock was ahead ended a token's overlap at once](fast-ingress-cuts-overlap.md) |
| Wrong answer | [Five replicas forgot a diverged one if they restarted while it was down](five-forget-a-diverged-replica.md) |
| Wrong answer | [Writes were lost if a build with `Table::new` led after one with `Table::nested`](flat-after-nested.md) |
| Wrong answer | [Equal values with many flattened sets had different digests](flattened-set-changes-digest.md) |
| Wrong answer | [From Python 3.12, a `gather` of finished tasks charged twice or paused its run](gather-of-finished-tasks.md) |
| Wrong answer | [`grow` with a stale file reported success, and grew nothing](grow-stale-file.md) |
| Wrong answer | [A hang-up was missed behind further bytes, so a refused order acted and an old price came back](hang-up-behind-bytes.md) |
| Wrong answer | [Code that was held back failed runs with sound inputs](held-back-code-fails-sound-runs.md) |
| Wrong answer | [A history quoted a refusal that was then rolled back](history-quotes-lost-work.md) |
| Wrong answer | [A signal with a start, a resume, a drain and a revocation acted after their clients had hung up](hung-up-commands-act.md) |
| Wrong answer | [A signal that was answered 404 took effect through an earlier try, whose client had hung up](hung-up-order-acts.md) |
| Wrong answer | [With quick disks, a price change whose client had hung up undid a later one](hung-up-price.md) |
| Wrong answer | [After a restore, a listed id's idempotent call was made again under a new key](idempotent-call-after-restore.md) |
| Wrong answer | [A listed call was made again if its identity left out a field inside an array](identity-with-array.md) |
| Wrong answer | [After a restore, run ids and booking codes were given out again](ids-after-restore.md) |
| Wrong answer | [In a rolling upgrade, a charge that was made was reported failed if the effect's answer had a new type](inherited-answer.md) |
| Wrong answer | [`init` began an empty cluster under a restore's id](init-on-unrestored-machines.md) |
| Wrong answer | [A step failed for deaths of its node that it had not caused](innocent-code-is-convicted.md) |
| Wrong answer | [A doubt that came out of a join behind another failure was hidden](join-hides-doubt.md) |
| Wrong answer | [Cancelling a run that had only joined a child cancelled the run that started it](joiner-cancels-child.md) |
| Wrong answer | [A paused run's kill misreported a step whose shard had split](kill-during-split.md) |
| Wrong answer | [A kill reset a call's attempts in the history](kill-forgets-attempts.md) |
| Wrong answer | [A kill said that an ended wait had never happened](kill-rewrites-history.md) |
| Wrong answer | [A checkout that an operator had killed answered 422 for ever, though it was charged and booked](killed-checkout-422.md) |
| Wrong answer | [One leap in a thread's processor time could convict innocent code](leap-in-processor-time.md) |
| Wrong answer | [A run far past its journal's limit left seats held, and did not say so](limit-strands-steps.md) |
| Wrong answer | [A restore took a JSON array for one id, and the listed ids called outside again](list-as-json-array.md) |
| Wrong answer | [A list of ids from Windows was accepted, and matched no run](list-from-windows.md) |
| Wrong answer | [After a restore, runs hid listed charges, or failed for charges that were in order](listed-call-goes-unnoticed.md) |
| Wrong answer | [After a restore, a listed child called again when its parent's id was used again](listed-child-calls-again.md) |
| Wrong answer | [After a restore, a call that was listed with 100 did not agree with an input of 100.0](listed-whole-number.md) |
| Wrong answer | [A long integer in a body was rounded, with a 200](long-integer-rounded.md) |
| Wrong answer | [A Python or TypeScript step was given a part of its key](long-key-is-cut-short.md) |
| Wrong answer | [Two long numbers passed for the same if they rounded to one float](long-numbers-pass-for-same.md) |
| Wrong answer | [A success did not name the holds that a race's loser had received](loser-keeps-holds.md) |
| Wrong answer | [`schedules delete` succeeded for a mistyped id](mistyped-delete-succeeds.md) |
| Wrong answer | [After a number became a struct or a list, or a skipped field was renamed, any other value in it joined the first](moved-value-joins.md) |
| Wrong answer | [A named undo gave back less than its step had taken, after a field was removed](named-undo-loses-field.md) |
| Wrong answer | [After a restore, a new payment went out under an old payment's key](new-call-takes-listed-key.md) |
| Wrong answer | [A restore refused the list of a service that workers had added](new-service-not-listed.md) |
| Wrong answer | [The note of growth was never written under our systemd unit, and clusters that shared a folder could lose theirs](note-of-growth-missing.md) |
| Wrong answer | [An old price overtook a confirmed one](old-price-overtakes.md) |
| Wrong answer | [An old TypeScript worker took another path through a run that a new one had moved on](old-worker-changes-replay.md) |
| Wrong answer | [An omitted random id changed when its run was replayed](omitted-default-is-not-journaled.md) |
| Wrong answer | [A cluster whose folder had kept only its plain files began again empty](only-the-plan-left.md) |
| Wrong answer | [A body in another order joined, if its type made something else of that order](order-taken-for-default.md) |
| Wrong answer | [A deposed home's late cancellation of a child made another step run twice](orphaned-cancellation.md) |
| Wrong answer | [A machine whose cluster file told of another growth was let in](other-growth.md) |
| Wrong answer | [After any outage, a slow clock ran the times of a schedule's later pause](outage-reopens-pause.md) |
| Wrong answer | [A run that had joined a child, and was paused for long, ran the child again](paused-joiner-reruns-child.md) |
| Wrong answer | [A new host behind NAT took the old host's claim from a peer's list](peers-list-makes-twin-hosts.md) |
| Wrong answer | [A task made by `asyncio.Task` ended without waiting for its signal](plain-task-does-not-wait.md) |
| Wrong answer | [A poll gave up because one of its steps had once been refused](poll-gives-up.md) |
| Wrong answer | [A schedule that was deleted and put again ran a time twice](put-again-repeats-time.md) |
| Wrong answer | [A handled `TaskGroup` put a clean failure in doubt](python-handled-group-leaves-doubt.md) |
| Wrong answer | [Python values came back changed](python-value-comes-back-changed.md) |
| Wrong answer | [A step failed for good for a crash that an unsaved row had caused](quarantine-outlives-its-cause.md) |
| Wrong answer | [A child that was refused as a conflict ran all the same](refused-child-runs.md) |
| Wrong answer | [A signal, cancellation or kill that was answered 404 took effect all the same](refused-order-acts.md) |
| Wrong answer | [A signal that was refused acted through an earlier try](refused-signal-acts-late.md) |
| Wrong answer | [After a field was renamed with an alias, a start with any other value in it joined the first](renamed-field-joins.md) |
| Wrong answer | [A replay set a pydantic model's unset fields](replay-sets-unset-fields.md) |
| Wrong answer | [A signal that was sent again after `Unavailable` counted twice](resent-signal-counts-twice.md) |
| Wrong answer | [After a restore, a checkout was confirmed on another order's charge](restore-other-charge.md) |
| Wrong answer | [A restore used other bytes than it had checked](restore-uses-unchecked-read.md) |
| Wrong answer | [`workflows resume` said "It is running" of a run that stayed paused](resume-reports-running.md) |
| Wrong answer | [An undo overtook a queued step, if the code had set `compensate` aside for a while](resumed-undo-overtakes.md) |
| Wrong answer | [An outcome could expire before anyone had been able to see it](retention-counts-outage.md) |
| Wrong answer | [After the retention, a checkout with an old id gave away that booking's room and points](reused-checkout-id.md) |
| Wrong answer | [An id that was used again took over its old child's result, and shipped without a charge](reused-id-adopts-child.md) |
| Wrong answer | [An id that was used again took a child's ending from a run that had joined it](reused-id-replaces-joined-child.md) |
| Wrong answer | [A retry repeated a charge if its attempt reworded a refusal](reworded-refusal-charges-again.md) |
| Wrong answer | [Scheduled times ran again after a restore](schedule-runs-again-after-restore.md) |
| Wrong answer | [A search left out a sleeping run that an unsaved signal had ended](search-drops-a-sleeper.md) |
| Wrong answer | [Three founders that were installed afresh began a second, empty cluster](second-founding.md) |
| Wrong answer | [After two leaps ahead, a schedule's times between them were used up](second-leap-uses-times-up.md) |
| Wrong answer | [Tries from two restores of one backup were repeated in the wrong order](second-restore-reorders-tries.md) |
| Wrong answer | [A shard went on answering after a replica had shown that it lacked confirmed work](serves-after-divergence.md) |
| Wrong answer | [After a leap of under ten minutes, a schedule's times between never came](short-leap-silences-schedule.md) |
| Wrong answer | [A signal was acknowledged and dropped, if one of another name had had its id](signal-id-across-names.md) |
| Wrong answer | [Signals reached the code out of the journal's order](signals-out-of-order.md) |
| Wrong answer | [Some values came back changed, and were not refused](skipped-field-comes-back.md) |
| Wrong answer | [After an upgrade, a start that differed in a field which is skipped while empty joined the first](skipped-field-joins.md) |
| Wrong answer | [A slow clock ended a token's overlap at once](slow-clock-cuts-overlap.md) |
| Wrong answer | [After a restore, nobody named a call that was listed under an ended parent](spawned-child-hides-charge.md) |
| Wrong answer | [A split doubled a stock that several keys shared](split-doubles-shared-stock.md) |
| Wrong answer | [A node that was cut off during a deploy refused requests that others had carried out](stale-node-refuses.md) |
| Wrong answer | [A price change that was sent again and confirmed came back later, and undid a newer price](stale-price.md) |
| Wrong answer | [A step that had to wait again was sent after its undo](step-waits-past-its-check.md) |
| Wrong answer | [Hours with a step ran twice when the clocks went back](stepped-hours-run-twice.md) |
| Wrong answer | [A run that was stopped after a charge ended cleanly](stopped-run-hides-charge.md) |
| Wrong answer | [A strict type failed runs in a deploy](strict-input-fails-in-deploy.md) |
| Wrong answer | [A time that a client had taken counted as started](taken-time-counts-as-started.md) |
| Wrong answer | [After a restore, a child that was already running was not held to its ancestor's terms](terms-miss-live-children.md) |
| Wrong answer | [After a restore, a payment is made again if its repeat is turned away and then retried](throttled-replay.md) |
| Wrong answer | [`--since` misread a time of day, and ignored a zone's name](time-of-day-is-an-age.md) |
| Wrong answer | [An acknowledged trigger never ran](trigger-never-runs.md) |
| Wrong answer | [A trigger that was repeated across an upgrade cancelled a run](trigger-repeats-across-builds.md) |
| Wrong answer | [In a list of enums with both a tuple and a set, different inputs joined and equal ones conflicted](tuple-beside-set.md) |
| Wrong answer | [Two fast clocks freed ids early](two-fast-clocks.md) |
| Wrong answer | [Two restores of one backup gave out the same booking code](two-restores-share-run-ids.md) |
| Wrong answer | [Half of a function that a handler did not await was logged](unawaited-function-half-commits.md) |
| Wrong answer | [A JavaScript output that was `undefined` arrived as null](undefined-comes-back-null.md) |
| Wrong answer | [After an upgrade, an undo gave back more than its step had taken](undo-gets-new-input.md) |
| Wrong answer | [An undo overtook a step that was waiting for its turn, and the step stayed done](undo-overtakes-queued-step.md) |
| Wrong answer | [An undo overtook a queued step that the code had set aside for a while, and the step stayed done](undo-overtakes-step-set-aside.md) |
| Wrong answer | [A refund overtook its charge, and the customer stayed charged](undo-overtakes-step.md) |
| Wrong answer | [A kill that was rolled back still took the run's permits](undone-kill-takes-permit.md) |
| Wrong answer | [`restore:unmatched` found nothing with `--id` or `--since`](unmatched-id-is-not-found.md) |
| Wrong answer | [`restore:unmatched` missed ids that had stayed behind in a split](unmatched-misses-split-ids.md) |
| Wrong answer | [A charge whose result the workflow could not read passed for a refusal](unreadable-result.md) |
| Wrong answer | [A signal that was acknowledged was dropped, if a later build could not read it](unreadable-signal.md) |
| Wrong answer | [A child's unsent call put its parent in doubt on a node of the release](unsent-call-doubts-old-parent.md) |
| Wrong answer | [Leaving out a model's unset nulls broke three kinds of program](unset-nulls-break-programs.md) |
| Wrong answer | [A rolling upgrade dropped a new field, and debited 100 for 70](upgrade-drops-field.md) |
| Wrong answer | [After a deploy, a worker's run kept the old build's views and labels](view-keeps-old-build.md) |
| Wrong answer | [After a restore, a paid invoice was reported as declined](whole-log-replays-refusal.md) |
| Wrong answer | [A run failed cleanly though a step or a child had acted after its undo](work-after-named-undo.md) |
| Wrong answer | [A clock that was far ahead used a schedule's times up](wrong-clock-uses-times-up.md) |
| Security | [A certificate without the secret was enough to take a node's link](borrowed-proof.md) |
| Security | [A client's control characters reached the operator's terminal](control-characters.md) |
| Security | [Unfinished heads of HTTP/1.1 counted in no budget](endless-heads-fill-memory.md) |
| Security | [A peer that had the cluster's secret could crash nodes with forged log entries](forged-entries.md) |
| Security | [`init --config` sent the operator's token in clear](init-sends-token-in-clear.md) |
| Security | [A client's bidirectional and invisible characters reached the operator's terminal](invisible-characters.md) |
| Security | [Anyone could make a proxy take every node for dead, with large bodies](large-body-resets-proxy.md) |
| Security | [In the Helm chart, every node could read all the machines' keys](pods-read-all-keys.md) |
| Security | [A fallen machine could forge another's votes and log entries, by posing as a relay](relay-forges-votes.md) |
| Security | [A restore brought revoked tokens back](restore-revives-tokens.md) |
| Security | [A revocation counted answers that were given before it](revocation-counts-old-answers.md) |
| Security | [A node that was cut off took requests with a revoked token, and they acted when the cut healed](revoked-token-at-a-cut-node.md) |
| Security | [A stranger's poisonous request had the requests of clients with a token refused](stranger-gets-clients-refused.md) |
| Security | [A stranger could take gigabytes of a node's memory](stranger-memory.md) |
| Security | [A token outlived its overlap by as much as one node's clock was ahead](token-outlives-its-overlap.md) |
| Crash | [A client could make a node run out of memory with long requests on which it hung up](abandoned-requests-pile-up.md) |
| Crash | [A client could make nodes run out of memory by asking many times for one large result](crowd-asks-for-a-large-result.md) |
| Crash | [Workers' decisions that waited for memory took every node down](decisions-fill-memory.md) |
| Crash | [A dropped run that caught everything spun its Python worker](dropped-run-spins-worker.md) |
| Crash | [One step's stray exit or rejection ended its worker](exit-in-a-task-stops-worker.md) |
| Crash | [A fault that the application had dealt with restarted the node and failed the step](handled-fault.md) |
| Crash | [An ingress that fell behind its clients took in requests past its memory budget](ingress-outruns-its-budget.md) |
| Crash | [An answer of nearly 64 MiB on a busy key made its leader panic](large-answer-in-line.md) |
| Crash | [A large input ended the TypeScript client's process](large-input-kills-caller.md) |
| Crash | [A timer that outlived its run committed an entry that no replica could apply](leaked-wait.md) |
| Crash | [A node's logs could take more memory than it had](logs-outgrow-memory.md) |
| Crash | [A new leader let code that kills workers kill four more](new-leader-forgets-deaths.md) |
| Crash | [After an override that lost work, another shard's new leader panicked](orphan-after-override.md) |
| Crash | [While one shard was stopped, a well node kept every copy of the steps that waited for it](parked-copies.md) |
| Crash | [A `resolve` that was a `partial` kept a Python worker from starting](partial-resolve-stops-worker.md) |
| Crash | [Nodes panicked at every boot after an item was put back as the manual said](put-back-panics.md) |
| Crash | [On Python 3.15, a dropped run that caught everything spun its worker](python-315-spins-worker.md) |
| Crash | [Queries that read a large row closed workers' connections, and ran nodes out of memory](reads-close-connections.md) |
| Crash | [One long replay ended a Rust worker, and many short ones ended the others](replays-end-workers.md) |
| Crash | [A client could make a node run out of memory with requests that it never finished](request-memory.md) |
| Crash | [Large signals with a start, and large answers to queries, ran a node out of memory](requests-and-answers-fill-memory.md) |
| Crash | [A route that printed while the log hung was blamed, and its node restarted](route-blamed-for-log.md) |
| Crash | [One search for paused runs killed workers without end](search-kills-workers.md) |
| Crash | [Signals ignored the shard's bound, so nodes ran out of memory again after every restart](signal-memory.md) |
| Crash | [A node whose store fell behind grew without bound](store-falls-behind.md) |
| Crash | [One value or one run ended a whole worker](worker-ends-over-one-value.md) |
| Hang | [Under lasting faults, a shard's leader could step down again and again](leaders-change-under-lasting-faults.md) |
| Hang | [After a slow spell of the outside, a home let in one workflow at a time](shut-window.md) |
| Hang | [A restart after an abort could wait for ever for the affinity monitor's lock](abort-waits-for-affinity-lock.md) |
| Hang | [An awaited checkout never ended under Skylark's mixed workers](awaited-checkout-never-ends-in-mixed.md) |
| Hang | [With one of four voters dead and one link cut, a shard could not elect a leader](best-log-behind-a-cut.md) |
| Hang | [One blocking call in an `Outside` stopped every effect of its node, while `status` said that all was well](blocked-call-thread.md) |
| Hang | [A step that read a busy counter never ran](busy-counter-starves-reader.md) |
| Hang | [Cancelling children with long lists stalled their parent's shard](cancelled-batches-stall-shard.md) |
| Hang | [`helm install --wait` never began the cluster](chart-deadlocks-with-wait.md) |
| Hang | [A node never came back if `hosts/`, `logs/` or `run/` was removed while it ran](cleared-folders.md) |
| Hang | [A client hung or gave up on a healthy cluster](client-gives-up-on-healthy-cluster.md) |
| Hang | [With TLS, a machine whose clock said 1970 was locked out](clock-1970.md) |
| Hang | [Code stayed barred from its workers after its cause had gone](code-stays-barred.md) |
| Hang | [Beside a slow machine, `grow`, `rebalance` and `restart` neither ended nor gave up](command-never-gives-up.md) |
| Hang | [Commands hung on a frozen node, and believed one that was cut off](commands-trust-first-ingress.md) |
| Hang | [A shard that needed a copy to commit got it slowly, if its third replica had restarted](copy-yields-to-a-restarted-voter.md) |
| Hang | [A coordinator that began again gave replicas to a decommissioned node](coordinator-forgets-a-decommission.md) |
| Hang | [By default one zone could hold three of the coordinator's five replicas](coordinator-mostly-in-one-zone.md) |
| Hang | [Copies of shards filled a disk](copies-fill-disk.md) |
| Hang | [A slow store sent the lead to and fro, and no replica was rebuilt meanwhile](copy-restarts-with-each-leader.md) |
| Hang | [A few requests of 64 KB stalled every node for minutes](costly-input.md) |
| Hang | [A crowd that waited for one run kept its home's thread, and its node was taken for dead](crowd-waits-for-one-run.md) |
| Hang | [One cut link and one restart stopped a shard, with all three replicas up](cut-link-and-restart.md) |
| Hang | [A new shard with a dead founder never started, and then no backup could be made](dead-founder.md) |
| Hang | [A machine that died while a replica moved to it blocked the operator's commands for ever](dead-learner.md) |
| Hang | [One dead outside got workflows refused that did not need it](dead-outside-refuses-others.md) |
| Hang | [A replica that was heard and could not hear kept two slow ones from electing a leader](deaf-rival-hurries-elections.md) |
| Hang | [One external system's outage stopped a worker's other code](effect-fills-window.md) |
| Hang | [In the middle of a move, a leader that could not commit even its first entry kept the lead](elected-with-two-of-four.md) |
| Hang | [An input whose validator emptied a set paused its run](emptied-set-pauses-run.md) |
| Hang | [A new field whose default was an enum's member paused replays](enum-default-pauses-replay.md) |
| Hang | [Under load, slow code lost its excuse after two seconds, and was begun on one node after another](excuse-without-a-link.md) |
| Hang | [A default from `flow.uuid()` paused its run at a replay](factory-draws-from-flow.md) |
| Hang | [A declaration called default factories, and so hung an import](factory-runs-at-import.md) |
| Hang | [A leader whose handovers failed did nothing else](failed-handovers.md) |
| Hang | [Two replicas that never restarted waited for the caller of an override that had died](failed-override-costs-votes.md) |
| Hang | [Where machines were far apart, every leader stopped and went, and clients timed out with nothing wrong](far-leader-stops-and-goes.md) |
| Hang | [Under load, a move to a distant machine never ended](far-replica-never-promoted.md) |
| Hang | [An effect's first calls could hold all its others to four a second](first-calls-get-nowhere.md) |
| Hang | [Calls that came first and were never answered held up all others of their effect](first-calls-hold-up-the-rest.md) |
| Hang | [A stuck first HTTP thread kept the other threads' clients waiting for their refusals](first-thread-holds-refusals.md) |
| Hang | [Relayed votes kept spoiling a slow recovery election](five-replicas-behind-cuts.md) |
| Hang | [Barred code stayed barred after a fix in another file](fix-in-another-file-stays-barred.md) |
| Hang | [A shard that restarted just after a reinstatement waited while the former pair's link was cut](forgotten-reinstatement.md) |
| Hang | [In the middle of a move, a shard stopped if half of its links were cut and a voter restarted](four-voters-in-a-line.md) |
| Hang | [A worker's fraction stopped a linked step that takes an `f32`](fraction-pauses-linked-step.md) |
| Hang | [A full inbox kept out the signal that its run was waiting for](full-inbox.md) |
| Hang | [A slow gateway used up the nodes' open files, and the cluster stayed down after it was mended](gateway-uses-up-files.md) |
| Hang | [`grow`, run on the new machine, stood still and grew nothing](grow-on-new-machine.md) |
| Hang | [`grow` gave new shards to a dead machine](grow-onto-a-dead-machine.md) |
| Hang | [`grow` did not move a suspended replica](grow-waits-for-a-suspended-machine.md) |
| Hang | [A timeout after a handled `TaskGroup` paused its run](handled-group-breaks-timeout.md) |
| Hang | [A replica never regained its vote while the lead kept changing hands](handovers-starve-rejoin.md) |
| Hang | [Code that hung while it held the lock of the log was never blamed](hang-with-the-log-locked.md) |
| Hang | [Disks that had been emptied and had caught up halted a shard that was added later](healed-damage-halts-new-shard.md) |
| Hang | [A step whose read was held back was paused for passing its time limit](held-read-passes-time-limit.md) |
| Hang | [A leader whose disk hung did not always give way](hung-disk-leader.md) |
| Hang | [A move to a node whose disk hung never ended](hung-learner.md) |
| Hang | [A replica whose disk hung was never suspended, and defeated an override](hung-voter-is-never-suspended.md) |
| Hang | [A shard that could not restart for a hung disk did not say whose, and then ignored an override](hung-voter-unnamed.md) |
| Hang | [A large pool of connections made an ingress refuse every request, for as long as its clients kept trying](idle-connections-shut-out.md) |
| Hang | [Near the limit on open files, an outside's idle connections kept its own calls from beginning](idle-pool-stalls-calls.md) |
| Hang | [A cluster that fell behind its clients' timeouts never caught up](ingress-never-catches-up.md) |
| Hang | [A new leader kept code from a worker that had the fix](inherited-bar-is-too-wide.md) |
| Hang | [`--keep-tokens` on only some machines gave a cluster that never began](keep-tokens-on-some-machines.md) |
| Hang | [A Python effect with a setting among its parameters was never called](keyword-parameter-is-never-called.md) |
| Hang | [After a split, a paused run's kill resolved a call that was answered](kill-resolves-answered-call.md) |
| Hang | [In a stream of kills, none was answered](kills-wait-for-each-other.md) |
| Hang | [A step waited for a field that its type had](known-null-stops-step.md) |
| Hang | [On a slow host, a large answer deposed each leader that asked for it](large-answer-deposes-leaders.md) |
| Hang | [Runs that filled a shard's memory waited for good for children that had no room](large-child-fills-tiers.md) |
| Hang | [A late report could cost a sound replica its vote, and stop its shard](late-report-costs-vote.md) |
| Hang | [In the middle of a move, a leader that could not commit kept the lead from one that could](leader-with-two-of-four.md) |
| Hang | [A move waited for ever if its learner was cut off from the leader alone](learner-cut-from-leader.md) |
| Hang | [A machine that was down while all its peers were replaced could never come back](left-behind.md) |
| Hang | [A rate waited for a clock that had gone back, or for a period that had been shortened](limit-waits-for-old-time.md) |
| Hang | [After two deaths of workers, a long replay kept all other work from the next](lone-replay-holds-up-worker.md) |
| Hang | [A lone replay that had given up its turn waited for work that might never end](lone-replay-waits-for-others.md) |
| Hang | [One shard's long merge stopped the checkpoints of all its node's shards](long-merge.md) |
| Hang | [One run's replay deposed leader after leader](long-replay.md) |
| Hang | [An order or a change of stock waited for as long as its connection was busy](look-never-catches-up.md) |
| Hang | [A change of tokens stopped a node whose disk hung, or whose sibling was paused](main-thread-saves-layout.md) |
| Hang | [One step with very many items of a pool stalled every service](many-items.md) |
| Hang | [Catching up from the log flooded a narrow link](narrow-link-log.md) |
| Hang | [A snapshot never arrived over a narrow link](narrow-link-snapshot.md) |
| Hang | [A new field with a default paused the runs that had sent its type](new-default-fits-no-build.md) |
| Hang | [A run that moved from Python 3.11 to a later version could pause](newer-python-pauses-runs.md) |
| Hang | [With one machine dead, a rebooted machine never wrote `cluster.json`](no-cluster-json-beside-dead-machine.md) |
| Hang | [While one shard is stopped, a restarted machine writes no `cluster.json`](no-cluster-json-beside-stopped-shard.md) |
| Hang | [A cluster did not restart if its files gave an address that it no longer remembered](old-file-doubts-sound-host.md) |
| Hang | [An effect waited for a default of another member of its union](other-members-default-stops-effect.md) |
| Hang | [An override in a restored cluster that had not started yet kept its coordinator from ever being founded](override-before-first-coordinator.md) |
| Hang | [`override` was refused when a large zone was lost](override-refused-for-a-lost-zone.md) |
| Hang | [A cut link between a shard's two voters stopped it, with all three machines up](pair-with-a-cut-link.md) |
| Hang | [A passing read error of shared storage could condemn all three replicas](passing-read-error.md) |
| Hang | [A call that fitted no worker kept a split from ending](paused-call-blocks-split.md) |
| Hang | [A permit covered a whole chain, and not its one step](permit-follows-chain.md) |
| Hang | [A command that places shards failed if a machine was drained meanwhile](placing-misses-a-drain.md) |
| Hang | [Plain Python code paused its run](python-run-pauses-on-plain-code.md) |
| Hang | [A workflow that looked at its tasks met the SDK's own objects](python-tasks-show-the-sdk.md) |
| Hang | [A blocked or stopped Python worker did not end](python-worker-does-not-end.md) |
| Hang | [In a shortage of memory, runs that race two children could wait for ever](race-in-a-shortage.md) |
| Hang | [A large, busy shard's replica was never rebuilt](rebuild-under-load.md) |
| Hang | [Receipts took quadratic time](receipts-take-quadratic-time.md) |
| Hang | [Recovery elections that could not end kept two sound replicas from electing a leader](recovery-elections-starve-ordinary.md) |
| Hang | [A caller with a slow disk could never win its recovery election](refusal-leaks-recovery-term.md) |
| Hang | [Renaming labels paused a worker's run](renamed-labels-pause-run.md) |
| Hang | [A worker's replay of over 30 s never ends](replay-outlasts-time-limit.md) |
| Hang | [Resets of a worker's connections barred an innocent call](resets-bar-innocent-call.md) |
| Hang | [A rolling restart went on past a replica that had yet to find its rot](restart-past-unread-rot.md) |
| Hang | [A node that restarted while the coordinator was down did not find shards that had moved](restart-without-coordinator.md) |
| Hang | [A chain that rested for a rate kept its earlier steps' permits](resting-chain-keeps-permit.md) |
| Hang | [A restored cluster's file stopped a machine that had lost its folder](restored-file-stops-new-machine.md) |
| Hang | [After a restore, a sleeping parent that a split had moved never woke](restored-parent-never-wakes.md) |
| Hang | [Two kinds of restored folder had the wrong plan](restored-plans-are-wrong.md) |
| Hang | [A run paused for a limiter that its own worker still declared](retired-limiter.md) |
| Hang | [The example of reviews stalled in a burst, and behind a frozen worker](reviews-example-stalls.md) |
| Hang | [A change that revived a schedule's timer could not be replayed by the other build](revived-timer-pauses-change.md) |
| Hang | [Room that was made behind one cut link was not heard of](room-unheard-behind-a-cut.md) |
| Hang | [A table that rotted while its node ran halted the shard at the next rebuild](rot-after-the-start.md) |
| Hang | [Rot that nobody had read halted a shard at the next fault, though `status` had been well in between](rot-lies-in-wait.md) |
| Hang | [One flipped bit in a machine's list of hosts shut a sound machine out, and stopped the cluster](rotten-hosts-file.md) |
| Hang | [A task that a route has spawned could block its node's ingress for good, and nothing noticed](routes-task-keeps-ingress.md) |
| Hang | [One shard's saved state was taken for another's](rows-of-another-shard.md) |
| Hang | [Under TLS, a mistyped or early cluster file cuts off a healthy machine](running-machine-takes-a-wrong-host.md) |
| Hang | [Sound handlers in a Rust worker were paused for passing their time limit](rust-worker-starves-handlers.md) |
| Hang | [A `HashSet` in a flattened enum's variant paused a replay in a Rust worker](set-in-flattened-variant.md) |
| Hang | [Cancelling a family that had filled its shard could take a quarter of an hour](slow-cancel-of-crowded-family.md) |
| Hang | [Behind a very slow home, a shard that makes calls handed over its lead again and again](slow-home-hands-over.md) |
| Hang | [One step that took a second never committed, and kept its shard down for everyone](slow-step.md) |
| Hang | [A replica whose store took over five seconds for a write was never rebuilt](slow-store-restarts-snapshot.md) |
| Hang | [A slow store was taken for a narrow link, and its replica was rebuilt 8 KiB at a time](slow-store-small-chunks.md) |
| Hang | [Once syncs took half a second, a shard never elected a leader](slow-syncs-no-leader.md) |
| Hang | [Two small signals hung a run with a large journal](small-signals-wait-for-ever.md) |
| Hang | [A backlog of small steps kept every larger one out](small-steps-keep-large-out.md) |
| Hang | [A sound host was refused while its peers had the old cluster file](sound-host-is-refused.md) |
| Hang | [A machine with a space in its name could not be drained](spaced-machine-cannot-be-drained.md) |
| Hang | [One call that never got a clear answer stopped a split for ever](split-behind-unclear-call.md) |
| Hang | [A busy shard was never split while its load lasted](split-falls-behind.md) |
| Hang | [A split behind slow calls froze idle keys](split-freezes-idle-keys.md) |
| Hang | [A split did not end under heavy writers](split-never-catches-up.md) |
| Hang | [With a `plan.json` from before a growth, a node rebooted for ever](stale-plan.md) |
| Hang | [After going back, a stale witness condemned sound logs at the next upgrade](stale-witness-halts-upgrade.md) |
| Hang | [A step that ended its own thread was never blamed](step-ends-its-thread.md) |
| Hang | [One stopped shard held up every call of an effect, even those that did not need it](stopped-shard-holds-up-calls.md) |
| Hang | [A null field that no build has makes a later step wait](stray-null-stops-step.md) |
| Hang | [With a shard thread stuck, its node's ingress held requests for ever, and `restart` refused the node](stuck-shard-thread.md) |
| Hang | [A successor that waited for its workflow's permit could not be cancelled](successor-ignores-cancellation.md) |
| Hang | [A leader handed over for ever to a successor that won each election and could not serve](successor-wins-and-cannot-serve.md) |
| Hang | [A successor's own defect paused it](successors-defect-pauses.md) |
| Hang | [After two unrelated deaths of workers, all open requests ran one by one](suspects-take-turns.md) |
| Hang | [A replica that was cut off from its leader stayed suspended](suspended-behind-a-cut-link.md) |
| Hang | [A worker's timer that was set by the system's clock never fired, and its run showed as sleeping](timer-by-the-clock-never-fires.md) |
| Hang | [A schedule missed its times after clocks had leapt one after another](timer-sleeps-through-a-leap.md) |
| Hang | [An effect waited for a field that only a transform adds](transform-stops-effect.md) |
| Hang | [Two replicas that never restarted waited for a third that came back only for a moment](trust-given-up.md) |
| Hang | [During a move, one machine can hold two of a shard's four voters](two-voters-in-one-domain.md) |
| Hang | [`compensate` did not return while over 128 other branches sent steps without a pause](undo-waits-behind-a-crowd.md) |
| Hang | [A leaving leader always chose a successor that could not be elected](unelectable-successor.md) |
| Hang | [Calls that no worker fitted held up their effect's other calls](unfit-calls-keep-their-room.md) |
| Hang | [With a standard error that nobody read, code that slept for ever was never blamed](unread-stderr.md) |
| Hang | [A cluster that had never had work halted once all its data was emptied](unused-cluster-halts.md) |
| Hang | [The new Rust SDK paused a run that had been cancelled in a join with a signal](upgrade-pauses-cancelled-join.md) |
| Hang | [New nodes paused a run that had been cancelled between two tries of a chain](upgrade-pauses-cancelled-retry.md) |
| Hang | [Beside one very slow disk, one restart left shards with no leader](very-slow-disk-outlasts-elections.md) |
| Hang | [An output of `z.void()` failed or paused its run](void-output-pauses-run.md) |
| Hang | [A replica that was taken back could retire as it became a voter, and one bad disk then halted its shard](voter-retired-by-late-notice.md) |
| Hang | [Runs whose ends waited for a stopped shard got everyone else refused](waiting-ends-fill-bound.md) |
| Hang | [A sound replica came back as damaged, if it had crashed while its entries were being replaced](trim-under-an-unsaved-replacement.md) |
| Hang | [A blocked TypeScript worker that was process 1 did not end itself](watchdog-fails-in-a-container.md) |
| Hang | [In a move, a slow link and another bad one stopped a shard once the leaving voter had restarted](winner-gives-up-in-a-move.md) |
| Hang | [With a slow link between its followers, a shard stopped once its leader had restarted](winner-gives-up-on-a-slow-link.md) |
| Hang | [A replica won one recovery election after another, and committed nothing](recovery-winner-never-commits.md) |
| Hang | [The winner of every recovery election declined to lead](winner-outside-the-members.md) |
| Hang | [In a Rust worker, a retry without end repeated its first try for ever](worker-repeats-first-try.md) |
| Hang | [A client's wrong number paused a worker's run for good at a linked step](wrong-number-pauses-linked-step.md) |
| Hang | [One stall could cut a home's bound to zero, and an idle cluster then refused everyone](zero-bound.md) |
| Hang | [The loss of a zone during a move within it stopped the shard](zone-lost-during-a-move.md) |
| Broken promise | [A machine that was still behind got its leaders back](leads-while-behind.md) |
| Broken promise | [In an overload, an outage of the outside of about 3 s let a flood in afterwards](flood-after-outage.md) |
| Broken promise | [A home whose workers are far away refuses starts while it has room](far-workers-refused.md) |
| Broken promise | [When the outside turns slow by seconds, a small cluster refuses with room for a quarter of a minute](slow-outside-refused.md) |
| Broken promise | [A cold start is refused with room to spare, if the outside takes seconds to answer](cold-start-refused.md) |
| Broken promise | [In an overload, a client that had been trying for long got in no sooner than a new one](seniority.md) |
| Broken promise | [An abandon took back steps that the history showed as succeeded](abandon-takes-back-steps.md) |
| Broken promise | [Two refusals came with a remedy that could not work](advice-that-fails.md) |
| Broken promise | [A setting that was appended to the cluster file was ignored](appended-setting-is-ignored.md) |
| Broken promise | [An idempotent effect's first attempt began long after its deadline](attempt-after-deadline.md) |
| Broken promise | [`certificates` cannot sign with an authority whose name has a field twice](authority-with-repeated-field.md) |
| Broken promise | [No backup could be made once one row passed 10 MiB](backup-of-large-row.md) |
| Broken promise | [The checks of a bad link missed their time limits on a crowded host](bad-link-on-a-crowded-host.md) |
| Broken promise | [One unreadable sector in a table restarted the whole node for ever](bad-sector.md) |
| Broken promise | [A killed run's card was charged ten minutes after the kill](call-after-kill.md) |
| Broken promise | [A slow outside call was blamed for a crash on any thread of its node](call-blamed-for-any-crash.md) |
| Broken promise | [A frozen worker began a call after its run had been undone](call-from-a-closed-connection.md) |
| Broken promise | [A call with one attempt was made again, past its deadline, after its record was rolled back](call-repeats-past-deadline.md) |
| Broken promise | [`certificates` spoiled the certificates of an operator's own authority](certificates-spoils-own-authority.md) |
| Broken promise | [Changing a timeout pauses a worker's runs](changed-timeout-pauses-run.md) |
| Broken promise | [The simulator failed an upgrade that added a field to a step's input](checkers-refuse-new-field.md) |
| Broken promise | [A repeated restart stopped two machines, and `undrain` did nothing after a growth](commands-miss-earlier-commands.md) |
| Broken promise | [The console told an operator twelve things that were false](console-misleads.md) |
| Broken promise | [A crashing route had the application's other routes refused](crashing-route-bars-others.md) |
| Broken promise | [Ctrl-C on a machine's `up` was a crash, and failed checkouts](ctrl-c.md) |
| Broken promise | [A cluster that was wholly down raised no alert, if Prometheus scraped another](dead-cluster-no-alert.md) |
| Broken promise | [`cluster.json` kept a dead pid after a restart on a full disk](dead-pid-after-full-disk.md) |
| Broken promise | [A drain or a decommission closed the calls that the machine had under way](decommission-closes-calls.md) |
| Broken promise | [A request of 200 bytes was acknowledged and never ended](deep-undo.md) |
| Broken promise | [A value that lacked a changing default was journaled twice](default-doubles-journal.md) |
| Broken promise | [A default that differed between processes reverted a deploy](default-reverts-deploy.md) |
| Broken promise | [A search for paused runs did not replay workers' sleeping runs](deploy-check-misses-workers.md) |
| Broken promise | [Times that fell due together cancelled one another](due-together-cancelled.md) |
| Broken promise | [`up` does not refuse a changed count in `[nodes]`, or a machine's removal from `machines`](edit-of-file-is-ignored.md) |
| Broken promise | [A child with an empty id could not be shown](empty-child-id.md) |
| Broken promise | [A signal with a start took an empty id](empty-id-starts-run.md) |
| Broken promise | [An empty `TIDEWATER_LOG` hid the log](empty-log-level.md) |
| Broken promise | [Python could not write `IntEnum` keys or combined flags](enum-cannot-be-written.md) |
| Broken promise | [A leader that was voted out amid a backlog closed 1.7% of a run's payments](failover-into-backlog.md) |
| Broken promise | [A dataclass of `Failure` stopped its worker from starting](failure-dataclass-inherits-defaults.md) |
| Broken promise | [A default that could not be made at an earlier time failed its run](false-clock-fails-default.md) |
| Broken promise | [A connection was closed for bodies that had long been answered](finished-bodies-held.md) |
| Broken promise | [A new cluster of six machines served while one of them had never been started](founded-without-a-machine.md) |
| Broken promise | [A change of leader delayed the suspension of a silent replica](handover-delays-suspension.md) |
| Broken promise | [A result stayed held after another task had read it](held-receipt-stays.md) |
| Broken promise | [A history lacked a cancellation that came during `continue_as`](history-lacks-cancellation.md) |
| Broken promise | [One host in two spellings counted as two failure domains](host-in-two-spellings.md) |
| Broken promise | [`init-cluster` refused a host name that ends in a dot](host-with-final-dot.md) |
| Broken promise | [`init --config` cannot begin a cluster that has `--no-tls` off loopback, or `--tls` on it](init-guesses-the-scheme.md) |
| Broken promise | [`init` refuses machines whose names were published after the first had started](init-refuses-placeholder-names.md) |
| Broken promise | [A kill was answered too soon if a shard was split just then, and a call followed](kill-answered-after-split.md) |
| Broken promise | [`workflows kill` said that a run had failed while its charge was open](kill-says-failed-too-soon.md) |
| Broken promise | [A machine that was named in `without` was given replicas](left-out-machine-is-filled.md) |
| Broken promise | [A new limit missed the runs that were waiting for a worker](limit-misses-unbegun-runs.md) |
| Broken promise | [After a restore, a listed id could expire early and call again](listed-id-expires.md) |
| Broken promise | [A listed run could not retry for ever](listed-run-fills-journal.md) |
| Broken promise | [A sound run that was replayed alone was paused for another run's crash](lone-replay-blamed-for-next.md) |
| Broken promise | [Merges waited for room that they did not need, and took room that was not theirs](merges-misjudge-room.md) |
| Broken promise | [A missing result no longer fitted a nullable field](missing-result-fails-run.md) |
| Broken promise | [Adding a limit fails a run that fitted its journal](new-limit-fails-long-run.md) |
| Broken promise | [Services cannot run as programs of their own, and `skylark up` has no `--workers`](no-workers-flag.md) |
| Broken promise | [A machine with an old disk refuses a file that lacks a decommissioned machine](old-disk-refuses-a-removal.md) |
| Broken promise | [A host that was typed twice was two failure domains](one-host-is-two-domains.md) |
| Broken promise | [An operator could not send a declared signal to a worker's run that waited for another](operators-signal-needs-a-wait.md) |
| Broken promise | [In a lasting overload some homes kept everyone waiting, or flooded the rest](overload-by-luck.md) |
| Broken promise | [A run that gave turns in order failed at its limit of waits, if it often set many queued steps aside](passing-over-counts-as-waits.md) |
| Broken promise | [A signal to a paused run was refused for good](paused-run-refuses-signals.md) |
| Broken promise | [A connection with no token stayed open for as long as it sent pings](pinging-stranger.md) |
| Broken promise | [A rolling restart was said to have put outside calls at risk](planned-restart-blamed-for-calls.md) |
| Broken promise | [A planned stop failed checkouts as `payment_unresolved`](planned-stop-closes-calls.md) |
| Broken promise | [A client that pipelined a few small orders was sent `100 Continue`, or in HTTP/1.0 was hung up on](probe-behind-a-short-pipeline.md) |
| Broken promise | [A cut of a quiet link was found after up to 10 s](quiet-link-is-found-late.md) |
| Broken promise | [Reports gave a rack's name as the machine's](rack-is-called-machine.md) |
| Broken promise | [A node that could start no workflow said that it was ready](ready-without-a-home.md) |
| Broken promise | [References in a nested model's schema led nowhere](references-under-an-id.md) |
| Broken promise | [A renewal that was refused was installed all the same](refused-authority-is-used.md) |
| Broken promise | [A restore that was refused could leave folders, or all its data, behind](refused-restore-leaves-files.md) |
| Broken promise | [A restore that refused the secret left its data behind](refused-secret-leaves-data.md) |
| Broken promise | [A removed workflow's schedule goes on starting runs](removed-workflow-is-scheduled.md) |
| Broken promise | [A search by a renamed label misses a worker's older runs](renamed-label-is-not-found.md) |
| Broken promise | [A certificate that was renewed while the disk was full was never taken up](renewal-lost-on-full-disk.md) |
| Broken promise | [Python and TypeScript went on with a replay whose connection had closed](replay-outlives-connection.md) |
| Broken promise | [A start with another input got 503 and not 409, if it had waited for a quarter of a second](resent-conflict-refused.md) |
| Broken promise | [A rolling restart closed connections that had a request open or on its way](restart-cuts-requests.md) |
| Broken promise | [A restart ran the old build again if the program's path went through a link](restart-keeps-old-build.md) |
| Broken promise | [A rolling restart passed over a running node, and reported success](restart-skips-node.md) |
| Broken promise | [After a restore, ids that the operator had listed called outside again](restore-calls-again.md) |
| Broken promise | [A restore of an old backup kept the old runtime version](restore-keeps-old-rules.md) |
| Broken promise | [A decommissioned machine raised alarms for ever](retired-machine-alarms-for-ever.md) |
| Broken promise | [A decommissioned machine raises alarms until `finish-upgrade`](retired-machine-alarms-in-upgrade.md) |
| Broken promise | [A schedule ran the times of a pause, and left other times uncounted](schedule-has-several-clocks.md) |
| Broken promise | [A restored schedule ran a time that fell between `up` and `init`](schedule-runs-before-init.md) |
| Broken promise | [`--workflow` could not select a schedule's runs](schedules-runs-cannot-be-selected.md) |
| Broken promise | [A replica whose shard's folder was lost started over without end](shard-folder-lost.md) |
| Broken promise | [Full disks of a shard's former members stopped new runs](short-disks-of-former-members.md) |
| Broken promise | [A `traceparent` with a short trace id was taken for a caller's trace](short-trace-id.md) |
| Broken promise | [A shorter retention freed nothing for an eighth of the old one](shorter-retention-waits.md) |
| Broken promise | [A sound signal was refused because its type needs its workflow](signal-check-lacks-context.md) |
| Broken promise | [With a slow flush and no speculation, a planned restart closed the calls that were still on their way](slow-inquiry-closes-calls.md) |
| Broken promise | [A repeated `restart` stopped a second machine, if the first was slow](slow-node-hides-its-stop.md) |
| Broken promise | [A key that was spoiled alone was logged as a renewal](spoiled-key-is-a-renewal.md) |
| Broken promise | [Stopping every machine failed checkouts as `payment_unresolved`](stop-all-closes-calls.md) |
| Broken promise | [A node that was told to stop during slow code skipped its handover](stop-during-slow-code.md) |
| Broken promise | [Stopping `up --workers` killed workers that held other machines' calls](stop-kills-calling-workers.md) |
| Broken promise | [Stopping every machine closed calls, with five replicas](stop-of-five-closes-calls.md) |
| Broken promise | [A stopped cluster on one host could not resume while a newer one had its ports](stopped-cluster-loses-ports.md) |
| Broken promise | [A stray space or carriage return made one zone or rack into two](stray-space-splits-zone.md) |
| Broken promise | [A disk that hung stopped its node by way of the text log](text-log-stops-node.md) |
| Broken promise | [A shard with three empty or damaged disks waited without saying why](three-bad-disks-say-nothing.md) |
| Broken promise | [A missing field with a default from the clock was refused](time-default-is-refused.md) |
| Broken promise | [Each change of the tokens took memory until the node restarted](token-changes-keep-memory.md) |
| Broken promise | [Traces went out under the wrong name, or with no credentials](trace-variables.md) |
| Broken promise | [A replica said that it had caught up one flush before its disk stopped counting as bad](trusted-said-too-soon.md) |
| Broken promise | [A tuple struct that is read through a list was refused, though it skipped nothing](tuple-read-as-list.md) |
| Broken promise | [After a power cut the coordinator waited for an operator if two machines were silent](two-silent-machines.md) |
| Broken promise | [An option that was `undefined` broke a schedule's request](undefined-option-breaks-schedule.md) |
| Broken promise | [A file of the base that could not be read failed the backup](unreadable-base.md) |
| Broken promise | [One damaged inode kept a whole node down](unreadable-file-stops-node.md) |
| Broken promise | [A renewed certificate was taken though no peer would accept it](unusable-certificate.md) |
| Broken promise | [`backup` trusted every upload, and gave up on errors that pass](upload-is-not-checked.md) |
| Broken promise | [A stalled start took ten seconds to fail, and a short patience failed a healthy wait](waits-are-miscounted.md) |
| Broken promise | [An `HttpClient` with 40,000 waits called a healthy cluster unavailable](waits-queue-for-streams.md) |
| Broken promise | [A signal of 64 KiB was refused if its type skipped a field](white-space-counts.md) |
| Broken promise | [A step that took much memory failed as the cause of a kill, when only links had been lost](will-of-the-living.md) |
| Broken promise | [A signal with a start was refused, or called too late, though it had been taken](with-start-is-misjudged.md) |
| Broken promise | [A run that a signal started was not traced](with-start-is-not-traced.md) |
| Broken promise | [In a Rust worker, a signal that was refused after another step was not tried again](worker-does-not-retry-signal.md) |
| Broken promise | [With workers and a slow flush, an overload costs a third of the goodput](workers-lose-goodput-at-a-slow-flush.md) |
| Slowness | [Large takes from a pool moved a leader on a starved host](large-takes-move-a-leader.md) |
| Slowness | [A shard went back late to a machine that had returned](late-handback.md) |
| Slowness | [Each Python step searched the event loop's whole queue](step-searches-the-queue.md) |
| Unsteady test | [A story that was marked `by_chance` could not fail](by-chance-excuses-everything.md) |
| Unsteady test | [The test of floods blamed them for a handover that was due anyway](unsteady-flood-test.md) |
| Unsteady test | [The test of hundreds of links failed on a busy machine](unsteady-handshake-test.md) |
| Unsteady test | [Three tests of links and of the ingress failed on a crowded host](unsteady-lobby-tests.md) |
| Unsteady test | [A test failed now and then because another had taken its stopped cluster's ports](unsteady-ports.md) |
| Unsteady test | [The sweep of splits failed after one protocol change in seven](unsteady-split-sweep.md) |
