# The ingress's budget, clients' aims and harmful code: finds at 029ba82e and 339f2f3c

## 1. workers/new-leader-bars-mended-worker (hang)

A handler hangs, and a worker with the fix starts under the same label. A node freezes before the old worker is sent SIGTERM. Four of eight runs then stay paused.
It showed in four runs of six, and not in the control. It also showed in the one run on `e8416c4f`, before findings were inherited.

- **Breaks:** `docs/operating/workers.md`: "newer workers with the same label also get a try once an old one is sent SIGTERM".
- **Cause:** `Workers::inherit_harm` in `crates/protocol/src/workers/known_harm.rs`. [The bug's page](../bugs/inherited-bar-is-too-wide.md) has the fix, and two more flaws that reading showed.

## What held

- The TypeScript client sent 21,392 signals that raced with the starts of 3,056 runs, through seven kills and pauses. Each of the 12,411 confirmed acted once, and none of the 8,981 refused did.
  The same held for 22,771 signals from this client to nodes of `6fd6bd7e`.
- A run that continues after every signal took 2,000 at once, and five from a client 20 ms away beside a busy near one.

## Leads

The ingress's budget and the large answers were only read, and their own tests run.

- `send_line` shows the watchdog no work, so a large answer that is recorded in a line may still depose its leader.
- A leader that changes before the fourth death, with old and mended workers of one label connected, may bar both.
- A traced signal-with-start is sampled for its 428 too. A layer around the generated routes sees that answer as a 500.
