# An endless handler, a stack overflow or a double panic stopped every service

**Partly mended.** Crash.

## How it showed

One run with such code took down each leader in turn. An unrelated workflow was answered in 0 to 6 seconds of 30, and neither `kill` nor a restart helped.

## Cause

Nothing remembered what had cost a node its life, so each leader ran it again, and `kill` replayed the run first.

## Fix

Each thread shows which code it is running, by a digest of the shard, the code and its input. A run's number would not do, since a start that dies with its
node comes again under another. The [watchdog](slow-step.md) reaches a verdict in two ways:

- One visit has taken 15 s. Only the thread's own processor time counts, and its sleep outside the store, look by look. So a pause, a
  starved machine and a hung disk add nothing. Meanwhile the shard is excused, so no second node begins the same code.
- The thread has called `abort` or `exit`, or has caused a fault. The signal's handler, or a hook of `exit`, holds it back for a moment.

Code that sleeps may wait for something that is wrong on one machine, and an abort that is neither an overflow nor a double panic may be for want
of memory that others used. Likewise an exit or a fault. Those get a second try, four seconds later, when the first node has its vote again.

It tells the peers, and runs the program again in the same process. The next leader treats the code as if it had panicked: the step fails by name, or
the run is paused with none of its code running, and so can be killed. That is a restart or two, and no lost quorum.

A note on disk of what was running was the other idea. But the next leader has died too before the first is back to read it, and `kill -9` leaves
an innocent note. Here only the code's own act blames it. Verdicts are not saved: pings carry their digest, and a restarted node gets them back from its peers.
It also [keeps them through its own restart](verdict-dies-with-node.md).

An input's type also reads it when an effect's input is checked, and when a retry is compared with the first request. A client chooses that input, and
the type is given changed copies that never passed the ingress. Each of those is a visit too. So is each poll of an HTTP route, by a digest of the method, the target, [the token](stranger-gets-clients-refused.md) and the
body's length, since only the route reads the body. The ingress serves before the node has booted, so the process takes up its note first.

Reading the handlers as an attacker found three more faults, each of which now has a test. If the program could not be run again, the `abort` that
followed came back into the handler without end. A SIGABRT that another thread sent to the whole process blamed whatever it landed on. And a forked child
that aborted would have become a second node. The lists and the note for `execve` were found sound.

### Deaths after which nothing runs

A second attempt took on four more ways to die. A record of whatever was running at each death was turned down again: it cannot tell a `kill -9`
from the code's own act, and fault tests kill a node many times in a row. Each way has a sign of its own instead, which no kill gives.

- **`_exit`.** The program defines that function itself, so it is caught as `exit` is, from a C library too. Not inside a signal's handler.
- **A response's stream.** Each poll of the body is a visit of its route.
- **Memory.** When one visit has been slow, and the process has grown by 128 MiB during it, the watchdog leaves its peers a *will*: the verdict that holds if
  they lose their link with it. It is revoked when the visit ends. A plain verdict would not do, since it would refuse others while innocent code runs.
  The will holds the finished verdict, so two peers don't count one death twice. A process that has outlived it [takes it back](will-of-the-living.md).
- **Another thread or task.** The thread that crashes is held back for a quarter of a second. A visit that lasts all that time is taken to wait for it, and
  goes in the will. Failing that, so does an outside call, if it is the only one to stay open and [the thread is from the calls](call-blamed-for-any-crash.md). Then the process ends as it would have.

The last two get a second try, so one unlucky kill costs greedy code four seconds. A checkout is never in a will: it is neither slow nor greedy, and a kill holds back no thread.

## Test

`processes/poison.rs`, `quarantine.rs`, and three stories in `application_code.py`. With the watchdog or the note taken out, each test of theirs
fails, but for the one that demands that nobody be blamed. That fails once a signal from outside counts.

## Cost

Code that really needs more than 15 s at a stretch fails or is paused. An endless step stalls its shard for that long, and twice if it sleeps. Each new poisonous input costs a
restart, and each paused run one more after all nodes have been stopped at once. For a minute, a shard refuses the same handler the same input.
An innocent request that looks like a poisonous one gets a 503 for that minute. A route that blocks for 15 s restarts its node. A new message, and a field in pings.
A will is a new frame. Greedy code that is killed from outside twice in ten minutes, on the same input, is blamed. A crash outside the application's code ends the process a quarter of a second later.
Each response takes one more allocation.

## What is left

Some deaths still give no sign, and take down each leader in turn. Each needs such a defect in the application. Mend the code and start the nodes with the new build.

- Code that ends its process by a bare system call, or sends it SIGKILL. That is a `kill -9` to everyone else.
- Code that fills the memory over many short visits, or fills what little is left within two looks of the watchdog.
- A crash on a thread that no visit waits for: one that a workflow has left running, that a route awaits, or that one of several slow outside calls awaits.
  Likewise one that a lone call awaits, if it was started elsewhere or has a name of its own.
  Only the thread's origin would tell, and a pool's threads have none. To blame a lone call for every such crash [blames the innocent](call-blamed-for-any-crash.md).
  To do so only when it recurs would too, since a slow call is made again on each leader while other code ends one after another.

A client that varies a poisonous input [costs a restart a minute](varied-poison.md). If a machine is down when a verdict restarts another
node, their shards have no quorum until it is back.

`a_step_that_ends_its_process_by_a_bare_system_call_ends_one_node_at_most`, in `processes/poison.rs`, shows the first, and
`an_outside_whose_named_thread_crashes_ends_two_nodes_at_most` the last.
