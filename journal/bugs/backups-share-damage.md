# Damage to one backup spoiled those built on it

**Mended.** Lost data.

## How it showed

The manual admitted it. One flipped bit in the oldest of three made all three unusable.

## Cause

`--base` took files by hard links.

## Fix

The command writes the bytes that it has checked. `--hard-links` asks for links. The system's own copy was not used, since XFS and Btrfs would share the blocks.

## Test

`tools/cases/run admitted/backups_share_damage`.

## Cost

Each backup takes its full size.
