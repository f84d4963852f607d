# A passing read error of shared storage could condemn all three replicas

**Mended.** Hang.

## How it showed

It was suspected from reading, as K82, and has not been seen on real storage.

## Cause

One `EIO` from a table or a manifest [counted as damage](bad-sector.md).

## Fix

After an `EIO` the node writes a small file beside it, and reads that back. If that fails too, the node steps down and keeps its data. Otherwise it reads once more, and only a second error is damage. Tables of format 13 and the WAL are judged as before.

## Test

`only_a_file_that_stays_unreadable…` in `crates/storage/src/reading.rs`.

## Cost

One sync before a bad sector is believed.
