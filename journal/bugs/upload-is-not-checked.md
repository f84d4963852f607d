# `backup` trusted every upload, and gave up on errors that pass

**Mended.** Broken promise.

## How it showed

An independent test of backups found it. A bit flipped on its way to the bucket, and the command exited with 0. A `RequestTimeout`, a `ConditionalRequestConflict`, a listing in Google's namespace or a damaged manifest in the base ended it at once.

## Cause

No digest was sent, only the status decided a retry, and the base's manifest was not treated like its other files.

## Fix

Each upload has a `Content-MD5`. Those codes are retried, that namespace is read, and a damaged base is passed over with a warning.

## Test

`tools/cases/run admitted/upload_is_not_checked`, `tools/cases/run reports/bucket_timeout_is_not_retried`, `tools/cases/run reports/bucket_conflict_is_not_retried`, `tools/cases/run reports/bucket_namespace_is_refused`, `tools/cases/run operator/damaged_base_fails_backup`.

## Cost

One MD5 of each upload.
