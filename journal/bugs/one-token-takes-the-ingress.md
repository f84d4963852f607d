# One token could use up an ingress's memory, and get other clients refused or closed

**Partly mended.** Security.

Found by reading the manual, which admitted it.

## How it showed

In a test of the ingress, one token opened over a thousand small connections. Another token's only connection was the largest, and was closed first. Its next request got a 503.

## Cause

The budgets for open requests, for large requests that wait for a shard, and for large answers were each one sum.

## Fix

Each also counts what every token holds. Beyond its bound it has a reserve, which is divided evenly among the tokens in use. One that is within its part is served, and its connections are closed last.

## Test

`a_token_that_has_used_up_the_budget_gets_no_other_tokens_client_refused_or_closed`, and `large_requests_count_until_they_are_answered_though_their_clients_have_hung_up`.

## Cost

A request's token is checked once more. With several tokens, large requests and answers in transit can take another twentieth of the memory.

## What is left

Shards do not count by token. So one client can still fill a home's room for runs, or use up its reads of large results. A connection that a proxy shares counts for the last token that it showed.
`a_token_that_fills_a_home_with_runs_leaves_room_for_another_tokens_first` is expected to fail.
