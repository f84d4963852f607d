# The first rolling upgrade between two releases

`6fd6bd7e` promises an upgrade with no stop, and a way back until `finish-upgrade`. Only a made-up next release had tested that. Reading found two ways in which the fixes of its bugs would break it.

## A mended SDK would pause runs in flight

The node compared a replay's `drop` and `lost` commands with the journal's by position. The SDK chooses when to send those, and the fixes change that choice.

| option | why not |
|---|---|
| Put every change of an SDK behind a patch. | Each SDK would keep its wrong rules, and runs in flight would keep their bugs. |
| Do not compare `drop` at all. | Code could then read a result whose steps have been undone. |
| **Demand only that each journaled `drop` recurs somewhere, and journal new ones with the next decision.** | Chosen. |

It was not enough by itself. Where a fix changes what the code sees, the SDKs needed patches after all: [an independent test](finds/sdk-fixes.md) showed a run that changed its answer.

## A runtime patch would break going back

A node pauses a run whose journal has a patch that it does not know, and `patched` took no notice of the runtime version. So all of version 23's rules share one patch, which is granted only after `finish-upgrade`.
A run asks for it only where the two versions differ. The cost is that a run which asks before `finish-upgrade` keeps the old rules, and their bugs, for life.

## The tests

`tools/old-folders` keeps eleven folders and backups of `6fd6bd7e`, all with linked code. For workers there are no archives: `tools/upgrade` builds the release, and has its own nodes, SDKs and clients write the runs each time.
Twelve kinds of run wait through each stage: new nodes, the way back, `finish-upgrade`, new workers, and a restore. It runs linked and in all three SDKs, under load, in about 150 s.

Its first version failed in Python on the release's own bug: a second try in the same turn as a cancellation overtook the first try's undo. That run now sleeps for a millisecond between the two.
