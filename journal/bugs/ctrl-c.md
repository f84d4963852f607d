# Ctrl-C on a machine's `up` was a crash, and failed checkouts

**Mended.** Broken promise.

## How it showed

In three stops by Ctrl-C under load, the node never handed over, and 23 checkouts failed as `payment_unresolved`.

## Cause

A terminal signals the whole process group, and nodes caught only SIGTERM.

## Fix

Nodes take SIGINT as they do SIGTERM. Companions ignore it, so the fake gateway lasts until `up` stops it, after the nodes. They stay
in the group, so a terminal that is closed leaves no orphans.

## Test

`ctrl_c_reaches_a_node_as_an_order_to_hand_over`, in `processes/lifecycle.rs`.

## Cost

None.
