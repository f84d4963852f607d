# A signal, cancellation or kill that was answered 404 took effect all the same

**Mended.** Wrong answer.

## How it showed

An approval was sent just before its transfer was started, while the disks were slow. It got 404, and the money moved:
five times out of five.

## Cause

An ingress sends a request again after a silence, and gave its client the first response to any copy. The first copy
found no run, and its 404 waited at the barrier. The second found the run, and acted. The same mistake had three more forms:

- A try that had ended in a 503 was still on its way when the client's next try was refused, and acted after that.
- A signal that the run had taken was refused when it came again during a pause, since only running code knew its id.
- A start got 409 from an ending that was about to expire, while a copy of it found the id free.

The seeds missed it because no order was ever sent ahead of its run's start, and no checker looked at refusals.

## Fix

Counting copies at the ingress mends only the first form. So an order now changes a run only if it carries an *aim*: the
home, its incarnation, and the number of the run's present execution. A client's order has none. The leader refuses it, or
says that it has been done, or hands the ingress the aim, with which the order comes again.

- If the ingress never had an aim, no copy of this try can act, and a refusal is passed on. Otherwise it becomes a 503.
- An earlier try can act only on an execution that existed before the next try was sent. A 404 is vouched for by the true
  leader, so that execution is gone. A paused run goes on only by a replay, which is a new execution. A full journal stays full.

A start cannot afford the round trip, and needs none: a conflict with a live run lasts for the whole retention. A conflict
with an ending that [may soon be forgotten](resent-conflict-refused.md) becomes a 503 if the start was sent more than once. The ids of a run's signals are now kept beside its code, not in it.

`resume` takes no aim: it only replays, as any change of leader does.

## Test

`features/refusals.rs` has the four stories. The checker `refusals` demands of every simulated run that whatever was
refused has done nothing, and the errands' orders now race their starts. Before the fix, about one seed in five failed.

## Cost

A signal, cancellation or kill takes one more round trip inside the cluster, and no more flushes. A few refusals during
faults come as a 503 first. The messages between nodes have changed.
