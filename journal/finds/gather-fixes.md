# A test of the fixes of gathers and views

## Renaming labels paused a run

Hang, and a regression. `history.md` lets labels change without a patch. A deploy renamed four of five, `Shown::changes` added the new names beside the old, and the fifth had no room.
It showed in 2 of 2 tries, and neither in the control nor before the fixes. It is [mended](../bugs/renamed-labels-pause-run.md), and [a search by the new name](../bugs/renamed-label-is-not-found.md) is open.

## What held

- A run began on the server and SDK of release 6fd6bd7e, gathered finished tasks, and ended on this build after three replays, with each step done once. That held on Python 3.11, 3.12, 3.14 and 3.15, where it also stopped a group.
- On 3.12, the release's SDK paused such a run that this SDK had begun, as the changelog warns. The run went on when this SDK returned.

## Leads

- A finished `asyncio.Future()` that the code made itself is not the run's, so `gather` may still differ between Pythons.
- A large view that a replay adds may take a nearly full journal over its limit.
- A run that the release began with an empty id can no longer be signalled or cancelled by a client.
- Nothing was tried under load or faults.
