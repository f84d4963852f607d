# A stuck first HTTP thread kept the other threads' clients waiting for their refusals

**Mended.** Hang.

## How it showed

An ingress [asks a saturated home](seniority.md) before it refuses. With its first HTTP thread stuck, a start on another thread got no answer at all.

## Cause

All threads shared a batch, and the first thread sent it. The limit of a second was timed there too.

## Fix

Each HTTP thread gathers and sends its own batches. Requests from an application's own threads, which may have no timers, still go with the first's.

## Test

`crates/node/src/handle.rs`: `a_stuck_thread_holds_up_no_other_threads_refusals`.

## Cost

A saturated home gets up to 50 messages a second from each HTTP thread, and not from each ingress. They name the same ids.
