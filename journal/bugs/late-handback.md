# A shard goes back late to a machine that has returned

**Open.** Nothing is lost, and the shard is served meanwhile.

A machine is cut off for 3 s under load, and then catches up over a narrow link. Within 0.4 s of that link's recovery it leads nine of its ten shards again. The tenth, a home, has not gone back after 3 s.
The test ends there, so we do not know whether it would.

The cause is not known. We first suspected the evening out of leaders, but the trace has no other handover of that shard. The test had failed once before pings got a class of their own, and has failed ever since.

The test is `a_machine_that_is_back_leads_nothing_until_it_has_caught_up_with_both_its_fellows`, in Skylark's simulation. With `TIDEWATER_TRACE=events`, look at shard 10 from 12.4 s on.
