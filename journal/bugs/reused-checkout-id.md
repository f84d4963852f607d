# After the retention, a checkout with an old id gave away that booking's room and points

**Mended.** Wrong answer.

## How it showed

Bob's declined order, under an id that Ada's booking had had a week before, freed her room and refunded her points. The room was sold again.

## Cause

Skylark's services keep records for good, under the checkout's id, and an id is free again after its retention. A new checkout
overwrote the old records, and its undos released whatever they found.

## Fix

A record's key is the id and the run. The listings show the id alone.

The gateway has the same trouble: `resolve` names only the id, so a new charge that never arrived was confirmed on the old one's
approval. `payment` now looks for an earlier charge with the id. If there is one, an answer to `resolve` other than `closed`
proves nothing, and the checkout ends `in_doubt`, having given back what it held.

Refusing a used id would need a tenth step in every checkout, since no step before the charge is sharded by the id.

## Test

Skylark's `tests/reused_ids.rs`.

## Cost

About eight more bytes in each key, and one more read for each charge. A checkout that is under way in an upgrade from a build with
the old keys would not find its records to undo them; the formats have changed too, so no folder has both.
