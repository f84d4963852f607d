# A listing missed a run that ended between two pages, and showed a replaced child twice

**Partly mended.** Wrong answer.

## How it showed

The manual admitted the first, and an independent test found the second. A run was in neither page of `state=any`. A child that ran again was also listed as succeeded.

## Cause

A run is ordered by its start, and then by its end. And stored and live runs were merged by position.

## Fix

A page also looks through the runs that have ended since the page before, and adds those that the listing had not reached. A run in memory hides the stored one with its key. Ordering by start alone was rejected, since it changes the index and the meaning of `since`.

The first fix still missed runs, as a second test showed, because shards answer at different moments. So the newest end is found first, and the look stops there. It is bounded, and a page says so if it reached the bound.

That still missed a run whose home's clock was behind. So the position at which a look begins is now a fence: a leader that has been searched from it stamps later actions after it. It ignores a fence over a minute ahead, so that one wrong clock cannot misdate every run. At first it kept such a fence until it came near, as [an independent test](../finds/split-fixes.md) showed with `workflows/listing_spreads_wrong_clock`. A front for each shard was rejected, since the cursor would grow with the cluster. From runtime version 23 a fence is logged before its page is answered, so the next leader keeps to it.

A shard that was split off knew no fence. Its parent's release now brings the parent's. Sending it with the last rows would have missed a fence that came after them. One that comes after the release is set in the child by the listing itself.

A home that cannot believe a fence now says so, and that page and all later ones are `incomplete`. At first [two clients hid that](client-hides-incomplete-listing.md).

## What is left

A home whose clock is over a minute behind cannot tell that from a fence that is over a minute ahead. So its runs can still be missed, though no longer in silence.
A front of its own for each such home was worked out and not built: one fast clock makes every other home slow, the cursor then names them all, and a leader that moves to a slow machine between two pages is still missed.
`a_listings_fence_holds_in_a_home_whose_clock_is_over_a_minute_behind` is expected to fail.

## Test

`tools/cases/run speculation/listing_misses_runs`, `tools/cases/run workflows/search_lists_replaced_child`.

Also `tools/cases/run operator/listing_misses_with_one_clock`, and the tests of fences in `features/history`.

## Cost

Up to three more requests to each shard for each page, and a small log entry for each fence, if a listing of all states has several. One new response and one new message of a split, from runtime version 23.
