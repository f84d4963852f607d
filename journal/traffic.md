# The traffic that is measured

**Problem.** On one host, `skylark load` gave a p99 of 13 to 14.5 ms where another generator gave 15 to 26, and 69 with
stock that sold out. Ours was the easier: it sent each checkout to the ingress that led it, took points in one checkout
of twenty, spread the hot fifth over a shard's flights, and never read or retried. We had tuned for that.

## Choices

[drivers.md](../tools/drivers/README.md) describes the result. These were reasoned, not measured both ways.

| question | chosen | over | because |
|---|---|---|---|
| Is the hot flight also the first of the Zipf curve? | No: it has exactly a fifth, and the next has a tenth. | One flight with three tenths. | The target is one shard taking 6,000 a second. |
| Which shard has each flight? | Ranks are dealt out in turn. | Wherever the name hashes to. | Names change with each run, and so would the busiest shard's load. |
| How many points? | One for the thousand most frequent travelers, and 1 to 10 for others. | 1 to 10 for all. | A balance is 1,000. By estimate, 2.5% of a minute's checkouts would stop at step 5, against 0.8%. |
| How does stock keep selling out? | Demand moves along a row of small items. | `--scarce`, where fixed items run out once. | After its first seconds `--scarce` mostly refuses from stock that is long gone, which needs no waiting. |
| When are reads checked? | After the run, by the code that checks a chaos run. | Counters kept as answers come. | The senders do no more work, and there is one checker. It now uses running sums, since it was quadratic in a key's reads and takings. |
| What do fault tests send? | What they did before, as `--gentle`. | The new default. | Their limits were set for that traffic. |
| What if `--await-steps` changes between starts? | A patch marks each awaited checkout, and `was_patched` reads the mark. | Refusing the change. | Each machine has its own folder, so none could refuse for the others. Without the mark, checkouts under way are paused. |

## What the generator costs

CPU milliseconds for a checkout, in runs of 4 to 8 s. Other work kept the host busy, so these runs say nothing of
latency; `late_p99` in each run's summary shows what the generator added.

| ingresses | rate | generator | gateway | cores, both |
|--:|--:|--:|--:|--:|
| 3 | 30,000 | 0.040 to 0.045 | 0.020 to 0.022 | 1.8 to 2.0 |
| 3 | 60,000, most refused | 0.035 | | |
| 80 | 30,000, half refused | 0.072 | 0.033 | about 3 |

More ingresses cost more, since fewer requests share a write. A sending thread used to take 20,000 a second, which at
0.072 ms is more than a core. It now takes 10,000.
