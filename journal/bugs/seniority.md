# In an overload, a client that had been trying for long got in no sooner than a new one

**Withdrawn.** Broken promise. The promise is no longer made, and the fix and the tests below were removed with it.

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

Only the home remembers anything by id: 300,000 digests at most, and 50,000 invitations. A batch has 8,192 at most.
An ingress now sheds for each shard of a split family apart, since each has its own line.

A memory at the ingress would be plainer, but clients change ingress. With three, a senior would be unknown on two tries in three.

With this alone seniors got in on 32% of their tries, since [the gateway was flooded](narrow-outside.md) after a minute.

**A flood made the home forget.** It dropped whoever had not tried again before 100,000 others were refused. With a `Retry-After` of 10 s, at
10,000 a second, nobody ever became senior. Now the first 100,000 are kept for as long as they keep trying, whatever comes after. Only the rest share
the old memory, and each of their tries is a chance to take a place that has come free. So the most senior are the ones remembered.

## What is left

A client that first comes in the middle of such a flood counts from the first of its tries that finds a free place. No bounded memory can do better for
every flood: to tell a second try from a stranger's first, it needs something of each id refused in between. A signed receipt would need no memory, but
clients send nothing back except their id.

And an HTTP thread that is itself 200 ms behind refuses whoever comes, without asking, since asking is the work that it has no time for. Keep trying, or add capacity.

`and_that_place_is_from_its_first_try`, in `admission/turned_away.rs`, shows the first, and is marked as expected to fail.

## Test

`checks/stories/run get_in_first`; `crates/simulator/tests/scenarios/seniority.rs` for the home; and for the ingress
`a_saturated_home_is_asked_whom_it_wants_…` in `crates/node/src/handle.rs`. For the flood, `a_client_keeps_its_place_however_many_…` and
`one_that_comes_in_the_middle_of_a_flood_…`, in `admission/turned_away.rs`.

## Cost

A refusal at the ingress comes up to 20 ms and a round trip later. A saturated home gets up to 50 more messages a second from each
HTTP thread of an ingress. The wire version is raised. In a flood of five times the capacity, with one core a node, 5,200 to 5,900 were answered a
second, against 5,300 to 6,400 before. Those are three runs each, so a loss of some percent is possible but not shown. A flooded home takes about 3 MB more.
