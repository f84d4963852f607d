# A killed run's card was charged ten minutes after the kill

**Mended.** Broken promise.

A kill now [recalls its steps](../recalls.md), and ends the run only once they are closed. The leases that this page describes are deleted, and
the two cases that they left pass. Telling every shard remains, for `--abandon`.

## How it showed

A run was stuck behind a stopped shard, and an operator killed it. When the shard returned, the run's chain went on and made its call.

## Cause

Nothing told a service of a kill. It heard only from a later chain of the same home, or by asking about a settled dedup record.

## The first fix

The home logs the kill. Once the run's end has settled, it sends every shard a low watermark that passes the run, each second, until that
shard says that it has saved it. Then it logs that all have. A new leader of the home goes on from the log.

Asking about open calls would not do: a chain that is still upstream is not known to the effect's shard. All shards are told, since
a paused run cannot say where its chains are, and a split may have moved them.

**A shard that was itself stopped or cut off** still called as it came back, in the moment before it heard. So a call now needs
recent word that its run lives. A chain carries the wall time at which its home's leader first sent it, and that is word enough for 8 s. After that
the shard asks the home for its kills. The answer waits for an entry to be saved, so a replaced leader cannot give it, and counts from
when the question was asked, by the asker's own clock. One answer covers all of a home's runs. The repeat of an idempotent call needs
the same. `resolve` does not.

Two kinds of word were fresh and yet wrong, and each let a call be made a minute after its kill:

- A leader that was stopped, and replaced, sent its overdue chains again as it woke. So a repeat keeps the time of the first copy.
- A new leader could not learn whether the kill's end had settled, since that rested on a shard that was down. It told of no kill. So an answer
  lists the runs whose kills are unsettled, and vouches for all but those.

Noticing a stop would not do: the step may have lain in a socket, or in another shard. A wrong wall clock makes a stamp look old, which
costs a question. It hides an old one only if it is wrong by that very delay. For a home whose answers are slow, [the limit doubles](slow-home-hands-over.md).

This only puts calls off, so none is made twice. But a crash closes a call that waits with a durable intent, so that wait is kept rare and short:

- A step whose word is over 4 s old waits before its intent, with nothing logged.
- The shard asks once the word is 2 s old, also while an intent is at the barrier. So a home that is well holds up no such call.
- If the home is silent, a call that has waited a second is [withdrawn](planned-stop-closes-calls.md), and the leader hands over.

**The kill's reply waits out the word.** The home notes which shards have an effect of the run's open chains, and when each last had word of it. It replies once each
has saved the news, or that word is 8 s old. So a run that has long been stuck is answered at once, as is one whose shards are well. For a paused run, and for
kills that an earlier leader has left untold, all shards count, from that moment. The run's outcome can be read before this, and lists the steps as in doubt.

## What that left

A call that has passed its check can wait in its process, which may be stopped, or have a queue for a slow outside. Nothing closes that. A process that is stopped between its last check
and its write cannot know, and the home cannot tell it from one that is dead. So either a kill waits for ever for a dead process, or that write can follow it.
The step is listed as in doubt, so wait until `status` shows the shard well, and ten seconds more, before you mend it by hand. The test is `nor_is_a_call_made_that_was_past_its_last_check`.

Two more cases are left by choice. A leader that was replaced unawares, with a durable intent, can call within its 8 s although its successor has heard. To cover it, every kill
of a run with a fresh call would take 8 s, on a cluster that is well. And a shard that has doubled its limit for a slow home may call for that much longer, up to half an hour, which no reply should wait for.
The test is `nor_by_a_leader_that_was_stopped_and_replaced`.

A narrower cover was tried. For its first 8 s, a leader said nothing of kills that pass a run for which it had inherited an intent. That test then passed. But a planned handover leaves
intents too, so a request timed out while a machine was added and another drained, which `reshaping.rs` forbids. It was undone. Leaving out the intents that were handed over in good order has not been tried.

## Test

`scenarios/late_calls.rs`, down to `news_of_a_kill_that_was_lost_…`, and `features/recalls.rs`.

## What the first fix cost

One entry in every shard for a kill, or for a second's kills. Four new messages, two new items in the log, a new field in the head, and four bytes
in each chain. A step that was first sent over 4 s ago waits for a round trip and a flush, and makes no call while its home is stopped.
So does every step, if the wall clocks of its two machines are that far apart.
A kill is answered a flush or two later, and up to 8 s later if a shard that could call is stopped. That takes a second try, which the command makes.
At first it also [waited for other kills](kills-wait-for-each-other.md).
