# The test of hundreds of links failed on a busy machine

**Mended.** Unsteady test.

## How it showed

`hundreds_of_links_open_at_the_first_dial_and_hundreds_of_refusals_are_all_losses` failed in one whole run of ten, and
every time with two spinning processes on its core.

## Cause

The test stops the links' clock, so that a failed dial is never made again. The lobby has a clock of its own, the real one,
and gave each handshake 2 s. The test plays 201 machines on one, and their handshakes take 1.6 s of an idle core.

## Fix

The test stops the lobby's clock too. It still dials all 400 at once, still allows each one dial, and still must end within
20 s. The product keeps its 2 s, and a second test holds a burst of twenty dials to that.

## Test

That test, with two spinning processes on its core.

## Cost

None.
