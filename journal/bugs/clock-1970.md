# With TLS, a machine whose clock said 1970 was locked out

**Mended.** Hang.

## How it showed

After a power cut, one machine came back with its clock at zero. It refused every peer's certificate as not yet valid, and no
shard restarted, since each waits for all three of its replicas.

## Cause

Certificates kept the library's default first day, in 1975.

## Fix

They begin on the first of January 1970, before which Linux's clock cannot be set. Certificates that were made earlier stay as
they are until their folder is deleted and `certificates` is run again.

## Test

`certificates_are_valid_by_a_clock_that_has_just_started_from_zero`, in `crates/tidewater/src/cluster/certificates.rs`.

## Cost

None.
