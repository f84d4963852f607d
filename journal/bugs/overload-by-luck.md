# In a lasting overload some homes kept everyone waiting, or flooded the rest

**Mended.** Broken promise.

## How it showed

Two stories of overload failed after unrelated changes to the protocol. Tried under other seeds, each had been passing by luck.

- `a_lasting_loss_of_capacity_is_an_overload_too` missed its p99 of 80 ms under four seeds of eight.
- `an_overload_of_heavy_steps_costs_only_refusals_…` got 60 to 75% of the capacity done under two seeds of four, where it demands 70%.

## Cause

A line is kept short only after a refusal. Of forty homes, a few had windows that let in just about what their clients asked for.
They refused nobody, and kept their clients waiting for up to 1.5 s.

And when a window was dropped, the crowd at the door filled the whole bound at once: seconds of work, whose clients had gone when it was done.
A window's [new limit of 20 s](shut-window.md) would have made that a regular event.

## Fix

Once a window has lasted 3 s, its line is no longer than one run's time. When a home's window goes while it is refusing, its bound
starts from twice what is under way, and doubles from there.

Other values for the constants that even out the windows were tried first. Each still failed some seeds.

## Test

Those two stories, unchanged. The first now has a p99 of 47 to 52 ms under ten seeds, and the second gets all of the capacity done under eight.

## Cost

From the fourth second of an overload, a request may be refused that would have got in after a wait.
