# Where machines were far apart, every leader stopped and went, and clients timed out with nothing wrong

**Mended.** Hang.

## How it showed

`a_long_distance_gets_no_workflow_refused_that_awaits_five_steps` failed after an unrelated change to the protocol. With 100 ms of
round trip, thousands of runs of 0.7 s took over 2 s. It had been so under every seed, and the story had passed by a small margin.

## Cause

A leader takes no more work once its oldest unsaved entry is 25 ms old. A commit took 108 ms, so it worked for a fifth of the time.

## Fix

The limit is a flush and one and a half of the measured round trip, if that is more.

## Test

That story. Under six seeds it now answers all 8,000 a second with a p99 of 713 ms, where four gave 7,000 to 8,600 and 1,500 to 1,700.

## Cost

Beyond 11 ms of round trip, a leader has more unsaved work to lose in a crash. Nearer than that, nothing changes.
