# `up` on a folder without its plan replaced the secret, and advised emptying the data

**Mended.** Lost data.

## How it showed

`plan.json` was moved out of a stopped cluster on one host. `up` made a new cluster there, over the old `secret`. Each node then refused its
own data as another cluster's, and said to give it an empty folder.

## Cause

Only the plan said that a folder held a cluster.

## Fix

`up` refuses a folder in which [a node has had data](own-folders-away.md), says what is missing, and changes nothing. With a cluster file the
plan and the secret come from that, as before.

## Test

`processes/mistakes.rs`: `a_folder_that_has_lost_its_plan_is_refused_and_left_as_it_is`.

## Cost

None.
