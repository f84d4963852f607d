# A restore brought revoked tokens back

**Mended.** Security.

## How it showed

The manual admitted it. A token that was revoked after the backup got 200.

## Cause

Tokens are in the layout, and a backup cannot know what was revoked later.

## Fix

A restore leaves them out, and says so. `--keep-tokens` keeps them. The shared token follows from the secret, so it returns if the old secret is used again.

## Test

`tools/cases/run http/k40-restore-revives-token`.

## Cost

Clients need new tokens after a restore.
