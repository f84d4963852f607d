# A folder from an earlier life still replaced two sound replicas, if that life had seen an override

**Mended.** Lost data.

## How it showed

A shard was overridden. Later the cluster was emptied and begun again, and drew a lower first term, as half of all do. One node got its
[folder from before](earlier-life.md), and the shard restarted. The two sound replicas set their data aside and copied the stranger's, and the shard was `ok`.

## Cause

Commits of a term below an override's are taken to have been given up by it. That compared the terms of two lives, which have no order.

## Fix

An override gives up only the commits of logs that begin in the same term as its own. Reports now tell that term. Both the
recovery election and the operator's command look at it. That only takes elections away, and none within one life, unless an override
restarted the shard from no log at all.

## Test

`scenarios/second_lives.rs`: `an_override_in_an_earlier_life_gives_up_nothing_of_the_present_one`.

## Cost

A report is five bytes longer. If an override restarted a shard from no log at all, a disk from before that turns up while it has no leader halts it.
