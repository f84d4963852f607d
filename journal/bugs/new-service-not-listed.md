# A restore refused the list of a service that workers had added

**Mended.** Wrong answer.

## How it showed

An independent test of backups found it. The only restore left was one without that list, and the run was charged again.

## Cause

Only services that are linked into the build were added to a restored layout.

## Fix

With `--new-workflows`, each listed service that the backup lacks is added, with a manifest that declares nothing.

## Test

`tools/cases/run operator/new_service_cannot_be_listed`.

## Cost

Such a service begins with three shards, whatever its workers ask for.
