# `init` began an empty cluster under a restore's id

**Mended.** Wrong answer.

## How it showed

An independent test of backups found it. No machine had been restored, a worker had gained a service, and an order in the backup got 404.

## Cause

The id guards shards by their numbers, and a draft's numbers need not be the backup's.

## Fix

A node whose plan is a draft with a restore's mark refuses `init`.

## Test

`tools/cases/run operator/unrestored_shard_starts_empty`.

## Cost

A refusal. To begin empty, the mark must be taken off the id.
