# In an overload, a client that had been trying for long got in no sooner than a new one

**Partly mended.** Broken promise.

## How it showed

The guarantees say that clients who have tried one id for 3 s go first. At ten times the capacity they got in on 7% of their
tries, and newcomers on 10%. Of 100 patient clients, 41 waited for over 30 s.

## Cause

Once a home refused, the ingresses shed most requests for it by chance, and without looking at their ids. So the home, which does
favour seniors, had almost none to choose from. The simulator has no such ingress.

## Fix

An ingress holds what it would have shed for 20 ms, and sends the home a digest of each id, in one `Knock`. The home counts each as
a try, and invites those who would find a place or keep one in its line, the most senior first. The rest are refused, as are all if
it has not answered in a second. An invitation counts as a place in the line until it is used, or for 250 ms. So when all are
senior, as after an outage, no more are sent than the line holds.

Only the home remembers anything by id: 200,000 digests at most, as before, and 50,000 invitations. A batch has 8,192 at most.
An ingress now sheds for each shard of a split family apart, since each has its own line.

A memory at the ingress would be plainer, but clients change ingress. With three, a senior would be unknown on two tries in three.

With this alone seniors got in on 32% of their tries, since [the gateway was flooded](bug-narrow-outside.md) after a minute.

## What is left

An HTTP thread that is itself 200 ms behind refuses whoever comes, without asking. And a home that refuses 100,000 other ids between two tries of a
client may have forgotten it: with a `Retry-After` of 10 s, that takes 10,000 a second. In such a flood a senior has a newcomer's chance. Keep trying, or add capacity.

`a_client_keeps_its_place_however_many_others_are_refused_between_its_tries`, in `admission/turned_away.rs`, shows the second, and is marked as expected to fail.

## Test

`checks/stories/run get_in_first`; `crates/simulator/tests/scenarios/seniority.rs` for the home; and for the ingress
`a_saturated_home_is_asked_whom_it_wants_…` in `crates/node/src/handle.rs`.

## Cost

A refusal at the ingress comes up to 20 ms and a round trip later. A saturated home gets up to 50 more messages a second from each
HTTP thread of an ingress. The wire version is raised. In a flood of five times the capacity, with one core a node, 5,200 to 5,900 were answered a
second, against 5,300 to 6,400 before. Those are three runs each, so a loss of some percent is possible but not shown.
