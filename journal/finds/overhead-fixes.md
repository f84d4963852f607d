# Spawns, removed workflows and permits: finds in five fixes

An independent test of 23de6941, whose fixes name unjoined spawns, pause a removed workflow's schedule, keep permits from using up a journal, keep tries in place within a rate, and count a loss once.
Each find showed in both of two runs, and its control passed. All four are mended.

### 1. short_outage_costs_a_period (hang)

`workflows/short_outage_costs_a_period.py`. New: f2e257bf and 6fd6bd7e pass.

A run sends 100 mails at once, and retries each without end, under a rate of a million a day. The service refuses for a few seconds. After 1,100 refusals the run makes no further try for a day, though it has used a thousandth of the rate.

- Promise: `docs/coding/workflows.md`, a retry's pauses, and `docs/coding/rate-limits.md`, by which work waits only for a permit that is not free.
- Cause: `take_provisional_refusal` put tries a whole period apart once the run had had 1,000 refusals, counted over all its steps and its whole life.
- Fix: those tries are a minute apart again, or the period divided by the rate. That brings back a narrower form of [the old bug](../bugs/tries-in-place-share-a-permit.md#what-is-left).

### 2. refusals_use_up_input (promise)

`workflows/refusals_use_up_input.py`. New: f2e257bf and 6fd6bd7e pass.

A run uploads 17 pages of 900 kB under a daily rate. One is refused 60 times. The run fails at its fifteenth page, for having sent 64 MiB.

- Promise: `docs/coding/workflows.md`, "a step's refusals never fill the journal".
- Cause: `Execution::journal_try` gave each try a permit of its own until seven eighths of the run's bytes were used, though no other run waited. By the code, it did the same with lines before `finish-upgrade`.
- Fix: such tries may take 1 MiB, and none is made before `finish-upgrade`.

### 3. accounted_spawn_is_named (wrong)

`python/accounted_spawn_is_named.py`. New: f2e257bf passes.

A child spawns a notice through `accounted_for`. Its parent later undoes a loser and names that child, so a clean refusal above it becomes a failure in doubt.

- Promise: `docs/coding/workflows.md`, which gives `accounted_for` as the way to keep a spawn off the lists.
- Cause: `Exchange::standing_marks` told of every spawn that was not joined.
- Fix: it leaves out those that the code accounts for.

### 4. limit_fails_wide_run (promise)

`workflows/limit_fails_wide_run.py`. Old: f2e257bf fails too.

A run makes 9,900 steps at once. It fails for having 10,000 chains if they have a limit, which they never reach.

- Promise: `docs/coding/rate-limits.md`, a deploy may add a limit.
- Cause: `excuse_overhead_if_long` waited for 1,000 lines, and the hundredth permit came before those.
- Fix: 1,000 chains are enough too.

## What held

- The conformance suite (390 tests) and the upgrade suite (8), before and after these repairs. After them, a storm of 22 faults and 67,024 requests kept every rule.
- A run of 9,900 limited steps began on 6fd6bd7e, and went through `finish-upgrade`, three rolling restarts and a killed worker. It also finished from a backup of its 28,000 lines. Each step counted once.
- Three schedules went on while all workers were down, and while an older worker joined. They paused when the deploy was taken back, and went on within 12 s of the workflow's return. Each run that they had counted ran once.

## Leads

- A schedule that is deleted after its workflow was removed keeps its paused timer in `status`. One time runs when the workflow is back, however much later. Before the fix, the runs that it had started waited in the same way.
- While other runs wait for its permit, a retry with a large input still uses up to seven eighths of its run's bytes.
- The counts of rollbacks were read and simulated, and not shown on real processes: the storm rolled no confirmed booking back.
