# One machine with a short retention still cut that of a cluster which had only ever had the default

**Mended.** Lost data.

## How it showed

In the simulator, a cluster had run with the default retention. All its nodes were restarted, and one machine was given a short one. That machine led again, and
forgot the older outcomes in its first tick, so their ids could run again. It took no other fault, and happened in half of the orders and timings that were tried.

## Cause

A shorter retention [needs every voter's consent](retention-in-stale-file.md), but only if it is shorter than the one in the log, and the default was never logged.
The leader learnt of it only from answers to its pings. It could be elected before the first of those.

## Fix

A new leader logs its retention whenever that is longer than the shard's, given or not. So the log holds one before any ending does, and a condition has gone.

## Test

`features/time.rs`: `nor_in_the_moment_before_it_has_heard_from_them`. `nor_do_two_that_go_on_without_the_third_after_an_override` shows the same loss where the third voter is never heard at all.

## Cost

One more entry in each new shard's log.
