# Signals reached the code out of the journal's order

**Mended.** Wrong answer.

Found by independent tests of Rust applications, of the Python SDK and of clients' records.

## How it showed

- Two joins gave back signals 1 and 2, which were then read as 2 and 1.
- Five bids came before a deadline while no worker ran. The auction closed on two.
- A cancelled run in a worker took an approval that was sent after the cancellation, and succeeded.

## Cause

A returned signal went to the front of the inbox. An activation had one signal and all the results that had come, even a second result for the same wait.

## Fix

Signals are numbered as they come, and go back to their places. The proxy notes how many signals preceded each result. An activation begins with the oldest thing that the code awaits, and ends before any result that came after an unread signal. A cancellation takes its place in that order.

## Test

`tools/cases/run rust/signals_change_order`, `tools/cases/run python/signals_come_back_reversed`, `tools/cases/run python/timer_overtakes_signals`, `tools/cases/run record/cancelled_run_takes_signals` and the generator.

## Cost

While a worker's run leaves a signal unread, each later result takes an activation of its own. A run that meets this gets the runtime's patch, which is one line in its journal.
