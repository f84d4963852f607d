# What became of the limits that this journal admitted

At `a0c8ccc` the journal and the documents admitted these, each in passing. A limit that breaks a promise is a bug, so each is now mended, or is a
[known issue](../docs/known-issues.md) with a test, or is argued here to be beyond a system of this kind.

| the limit | now |
|---|---|
| Two bad disks in a group lose work, maybe unseen. | [The shard halts](bugs/two-bad-disks.md) wherever that shows. Two old disks that agree are a quorum of a past that was true, and no node can tell. |
| An override loses work, and the only copy is then dropped. | [Mended](bugs/override-former-members.md), and [nothing is deleted](bugs/verdicts-delete-data.md). |
| The order of an array does not count in a retry, a key or a replay. | [Mended](bugs/different-inputs-join.md). |
| An id runs twice, by a fast clock or a paused joiner. | Mended: [the clock](bugs/fast-clock-frees-ids.md), [the joiner](bugs/paused-joiner-reruns-child.md). |
| A split doubles a shared row. | [Partly mended](bugs/split-doubles-shared-stock.md). |
| After a restore, an idempotent call gets a new key. | [Mended](bugs/idempotent-call-after-restore.md). |
| After a restore, a run in doubt has every later charge closed. | Beyond: nothing says how far the lost cluster took that run, so any of its calls may have been made. It is told so. |
| A process that is put back in time is unsafe. | Beyond: it has no sign of it, in its memory or on its disk. |
| One replica down and a second restarted stop a shard. | [Known, and shown to be impossible](bugs/second-restart-waits.md) with three replicas. |
| Code that cannot be caught takes down each leader. | [Partly mended](bugs/poisonous-run.md). |
| Runs outgrow the memory, and a replay is not sliced. | [The replay](bugs/long-replay.md) is mended, and [runs](bugs/runs-that-grow.md) partly. [Small nodes are a known issue](bugs/limits-add-up.md) too. |
| A stuck thread keeps its node's log from being trimmed. | [The application's code is given 15 s](bugs/slow-step.md). A thread stuck in the system can cost that one node, which `status` names, and its shards go on. |
| Damage in the shared log costs all of a node's replicas. | It is one bad disk in each of their groups, which [heals](bugs/damaged-log-cut-silently.md). |
| A split waits for ever behind a dead outside. | [Mended](bugs/split-behind-unclear-call.md). |
| A kill is not answered while a result's fate is unknown. | That is promise 5: its report would rest on work that may be undone. It gets a retryable error. |
| Probes to a stopped shard fill the homes. | [Mended](bugs/dead-outside-refuses-others.md). |
| A slow shard past a workflow's first chain holds back everyone or nobody. | The guarantees speak of the first chain only. Where a run goes after that depends on results that do not exist when it is let in. |
| Patient clients starve. | [Partly mended](bugs/seniority.md). |
| Refusals outlast their cause, and a cold start is refused. | Partly mended: [refusals](bugs/refusals-outlast-cause.md), [the cold start](bugs/cold-start-refused.md), [windows that shut](bugs/shut-window.md). |
| On ten machines, a mended disk cost 12 s of slow answers, and 5% of lost packets moved no leader. | Not measured again, for want of such machines. Both cost time, and no answer. |
| On 80 machines, one run of four refused 1.7% of its checkouts, [for no known reason](scaling-shared-nodes.md). | Not measured again, for want of such machines. Refusals are retryable, and no answer was wrong. |
| A flood keeps an ingress's new clients waiting. | Beyond: until it has shown a token, a client is the same as the flood. What a flood can take is [bounded](bugs/stranger-memory.md). |
| A client with a token has no limits. | [All together have](bugs/request-memory.md). They share one token, so there is no one client to limit. |
| A peer with the secret can panic a node, and name any sender. | [Mended](bugs/forged-entries.md), and [partly](bugs/named-sender.md). |
| The dependencies' advisories were never checked. | Still so: their database could not be reached. |
| Payments are closed as unresolved. | [Mended for planned stops](bugs/planned-stop-closes-calls.md), and [partly for crashes](bugs/crashes-leave-many-unresolved.md). |
| `rollbacks` and `actions_lost` can be too low. | Beyond: an action that left no trace before its leader died is the same, to every survivor, as one that never ran. |
| A take at the end of its stock shares strangers' fates. | Its answer does rest on their work, so that is promise 6. |

## Where the documents disagreed

- Three sentences lacked a condition that another document gave, and now have it: a timer while its shard has no leader, a crash that reaches
  the code as a closed call, and the coordinator's part in a restart after a power cut. An id is kept for seven days unless the operator asks for less.
- Two are mended: a planned stop closes no call, and an override deletes nothing.
- The rest are known issues: the wait after a second restart, in both its forms, the 1% of unresolved payments, and `--workers`.
