# A crash could lose the entries that a replica was setting aside after an override

**Mended.** Lost data.

## How it showed

A replica that an override had left out came back with the only copy of a committed entry, and had not heard of the commit. It crashed while its store
was slow. Nothing was in `set-aside/`, and the entry was gone from its log.

## Cause

It told the store to [set its entries aside](verdicts-delete-data.md), and took the leader's in their place at once. The log and the store are written apart.

## Fix

It drops the leader's entries until the store has answered. The leader sends them again with each report, so to the protocol that is a lost message.

## Test

`scenarios/overriding.rs`: `entries_that_an_override_gave_up_are_set_aside_before_any_crash_can_lose_them`.

## Cost

Such a replica rejoins one write of its store and one tick later.
