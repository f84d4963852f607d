# A passing read error of shared storage could condemn all three replicas

**Mended.** Hang.

## How it showed

It was suspected from reading, as K82. After the first fix, [an independent test](../finds/large-values.md) (find 5) had the storage under three machines refuse reads for three seconds.
Each node stepped down, started again 100 ms later, and set its sound WAL aside. Every shard was halted until the files were put back.

## Cause

One `EIO` from a table or a manifest [counted as damage](bad-sector.md). The first fix left out the WAL, which is read at the very start that stepping down causes.

## Fix

After an `EIO` the node writes a small file beside it, and reads that back. If that fails too, the node steps down and keeps its data. Otherwise it reads once more, and only a second error is damage. The WAL's segments go through the same function, `read_saved`. Tables of format 13 are judged as before.

## Test

`only_a_file_that_stays_unreadable…` in `crates/storage/src/reading.rs`, and `crates/storage/tests/disk/read_errors.rs`.

## Cost

One sync before a bad sector is believed.
