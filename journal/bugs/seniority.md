# In an overload, a client that had been trying for long got in no sooner than a new one

**Mended.** Broken promise. Only homes refuse now, so a client has one retry age whatever its ingress: see [the gate](../gate.md). The rest of this page is from before that.

## How it showed

At ten times the capacity, clients that had tried one id for 3 s got in on 7% of their tries, and newcomers on 10%. Of 100 patient clients, 41 waited for over 30 s.
In an independent check, 70 checkouts got 503 after 503, and outlasted one machine's 42 s away. That this was their cause is not proved.

## Cause

Once a home refused, the ingresses shed most requests for it by chance, and without looking at their ids. The home's own queue took the newest first.
So each try was a lottery, and the longest wait was about ten times the mean.

## A fix that was withdrawn

An ingress held what it would have shed for 20 ms, and sent the home a digest of each id. The home invited the most senior. That took three mechanisms and a message of its own, and made every
refusal wait for its home. `0024ff68` removed it together with the promise, which was a mistake: the contract needs every request to end.

## Fix

Each ingress and each home remembers when it first refused an id (`admission/retry_ages.rs`). They tell each other nothing, so no message or record changes.

- **An ingress** always sends a start on if its retry age is over a threshold, and charges it to the credit that the others need. Each such start raises the threshold by 20 ms, and each that is sent by chance lowers it as much. So half of those
  that are sent are the eldest, whatever the rate and the backlog. The other half keeps the home busy, and gives a chance to clients that are not remembered.
- **A home's queue** ranks by retry age, in steps of 3 s. That also covers refusals for one slow shard, which no ingress sheds.

The rule was chosen in a model of ingresses and one home with no seniority of its own, under seven mixes of rate, batching and queue. A standing backlog made the mean wait 10 s, and each run lasted 120 s.

| at the ingress | longest wait, s | sent for each that is taken | home kept busy |
|---|--:|--:|--:|
| chance alone | 99 to the whole run | 1.1 to 1.3 | 100% |
| seniors come on top of the credit | 33 to the whole run | 1.2 to 2.0 | 92 to 100% |
| seniors use it up | 27 to 52 | 1.1 to 1.5 | 91 to 100% |
| **and each shed request lowers the threshold by a thirty-second of a step** | 23 to 38 | 1.1 to 1.5 | 96 to 100% |

## Limits

A client's age counts at each ingress from its first refusal there. So the withdrawn promise, that 3 s of trying at *any* ingresses put a client first, is not quite back: in its story, clients that
change ingress at every try got in on 87 of 188 later tries, and it demanded half. The new story bounds each client's tries instead.

An ingress has 220,000 slots and a home 25,000. When they are full, the ids that tried longest ago and for the shortest time are forgotten.
So a client that is new to a flood of over 220,000 others between two of its tries may count as a newcomer for a few tries more.

## Cost

Up to 9 MB for an ingress that has been flooded, and 1 MB for a home until a minute after its last refusal. In a backlog, a newcomer's chance is half of what it was.

## Test

`tools/stories/run get_in_first`. The two `…lets_in_a_client_that_has_been_trying…` in the simulator's `scenarios/bottlenecks.rs` are as they were before the withdrawal.
`nobody_in_a_standing_backlog_waits_…` in `crates/protocol/src/shard/admission/queue.rs`.
