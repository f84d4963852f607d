# A blocked TypeScript worker that was process 1 did not end itself

**Mended.** Hang.

## How it showed

Found by an independent test of situations that other runtimes' users had met. After 45 s the worker still spun, and said each second that it was ending.

## Cause

Linux drops a signal that a namespace's first process sends itself, and takes no default action on others.

## Fix

The watching thread interrupts the main one through the inspector, and exits there. That cannot interrupt a system call, so the chart also gives workers a shared process namespace. In both SDKs, a second SIGTERM now ends process 1 too.

## Test

`tools/cases/run reports/watchdog_fails_in_a_container`.

## Cost

None.
