# Stopping `up --workers` killed workers that held other machines' calls

**Mended.** Broken promise.

## How it showed

In an [independent test under load](../finds/storms.md), 5 of 40 checkouts failed as unresolved when a machine was stopped while the gateway restarted.

## Cause

`up` took its workers to be idle once its own nodes had ended, and gave them 5 s.

## Fix

With a cluster file it waits for them as for its nodes, and a second signal cuts that short.

## Test

`replication/stop-kills-calling-workers`.

## Cost

Such a stop lasts as long as the workers' slowest call.
