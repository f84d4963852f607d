# Installing the chart again began a second, empty cluster

**Partly mended.** Wrong answer.

## How it showed

The manual had [admitted it](../finds/known.md): with `init=true` in a values file, an installation after the loss of every volume began an empty cluster, which could repeat charges.

## Cause

Every installation ran `init`, which cannot tell lost volumes from new ones.

## Fix

`init-cluster` writes `created_at` in the cluster file. The chart makes its Job only if the file is under an hour old and no Job exists for that cluster's id. The Job outlasts an uninstall. It runs `init --unattended`, which checks the file's age again.

## Cost

An installation over an hour after `init-cluster` needs `init` by hand. One finished Job stays in the namespace. Release `6fd6bd7e` refuses a file that has `created_at`.

## What is left

A plain `init` on machines that have all lost their folders still begins an empty cluster. So does the chart within that first hour, if the Job is gone too.

## Test

`tools/kubernetes/run`, which renders the chart with an old file, and again after the installation.
