# A machine that was down while all its peers were replaced could never come back

**Mended.** Hang.

## How it showed

m0 went down, three machines were added, and m1 and m2 were decommissioned. m0 then refused every live node, as one that
"does not belong at that address", even with the newest cluster file.

## Cause

A node learnt of growth only over links with nodes that it knew, and none of those was left.

## Fix

A peer with an unknown id is let in if it has a later version of the layout, and holds the secret and, with TLS, a certificate
from the authority. Its first frame, the shape, is taken if it extends the node's own, and the link is then dropped. The next
link is held to its id and certificate like any other. Someone must also call: each node of a grown cluster knocks at one other
every five seconds, in turn.

## Test

`links/tests/membership.rs`: `a_node_of_a_later_growth_can_tell_of_that_and_of_nothing_else`. `processes/membership.rs`:
`a_machine_that_was_away_while_all_its_peers_were_replaced_rejoins`.

## Cost

In a grown cluster a node has up to twelve more links open, all but idle.
A caller that a node has never heard of is held to no address until it has told of the growth. It needs the secret and, with TLS, a certificate, with which it could tell the same as a member.
