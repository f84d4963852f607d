# Large takes from a pool move a leader on a starved host

**Open.** Nothing is lost, and the run ends.

Three nodes share one core, and twenty steps take 50,000 items each. Both peers then find the leader's answers slow, and it hands over. In the one log that we read, that took 66 ms.

It showed in 6 of 12 runs of `3f452633`, and in 1 of 12 of `cf01327a`. Other tests were running on the same cores both times. It also showed once with a core to itself. We have not bisected it.

The test is `tools/stories/run a_pool_of_a_million`.
