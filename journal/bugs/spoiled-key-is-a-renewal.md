# A key that was spoiled alone was logged as a renewal

**Mended.** Broken promise.

It was listed as K185, after [a test had raced](../test-changes.md).

## How it showed

A machine's key beside the cluster file was replaced by another's, and its certificate stayed. The node logged that it used the renewed certificates. The guide promises a warning, and the next `up` would have refused the files.

## Cause

A node copies the issued files only if a certificate has changed. It then judged its own copy, which was sound.

## Fix

After any change the node also loads the issued files, and warns if it cannot. It keeps its sound copy, and can still restart with that.

## Test

`a_key_that_is_spoiled_alone_is_no_renewal_and_the_sound_copy_stays`.

## Cost

While the files are spoiled, the node reads them once more every 2 s.
