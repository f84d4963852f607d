# `helm install --wait` never began the cluster

**Mended.** Hang.

## How it showed

In an [independent test](../finds/reports.md) with `init=true`, no pod got ready, and the installation timed out.

## Cause

`init` was a `post-install` hook. Under `--wait` Helm runs those once the pods are ready, and they are ready only after `init`.

## Fix

It is a plain Job, [made once](chart-begins-second-cluster.md).

## Test

`tools/cases/run reports/chart_deadlocks_with_wait`.

## Cost

Without `--wait`, `helm install` returns before the cluster has begun.
