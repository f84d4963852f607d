package judge

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"independent/record"
)

func (t *trial) checkFaults() {
	for _, fault := range t.Faults {
		t.Counts["faults"]++
		for _, s := range t.stories {
			t.checkNothingEscapes(fault, s)
			t.checkNothingIsLost(fault, s)
			if !fault.Tolerated || s.Abandoned || s.began >= fault.From+time.Second {
				continue
			}
			const slowest = "most ms into a tolerated fault that its first checkouts ended"
			t.Counts[slowest] = max(t.Counts[slowest], int((s.ended - fault.From).Milliseconds()))
			if s.ended > fault.Until {
				t.fail(KeepsServing, "%s began at %v and outlasted %q, from %v to %v", s.ID, s.began, fault.Name, fault.From, fault.Until)
			}
		}
		t.checkViews(fault)
		t.checkLaggards(fault)
		t.checkCrash(fault)
		t.checkIngresses(fault)
		t.checkStall(fault)
		t.checkDeadline(fault)
		t.checkOthersGoOn(fault)
		t.checkBadLink(fault)
		t.checkSurge(fault)
		if fault.Calm {
			t.checkCalm(fault, fault.Until)
		}
		t.countCost(fault)
	}
	for _, checkout := range t.Checkouts {
		for _, e := range checkout.Exchanges {
			excuses := func(f record.Fault) bool { return f.Silences && f.From < e.Answered && e.Sent < f.Until }
			if e.TimedOut && !slices.ContainsFunc(t.Faults, excuses) {
				t.fail(KeepsServing, "%s: no answer from %v to %v", checkout.ID, e.Sent, e.Answered)
			}
		}
	}
}

// A checkout that began while one of its shards could save nothing must show nothing until that is over.
//
// Logging once, a step whose leader runs may be saved by the shard of the next barrier instead: the payment's, or for the
// last step the home. Those two must still save whatever passes their own barriers.
func (t *trial) checkNothingEscapes(fault record.Fault, s *story) {
	const home, payment = 0, 8
	if s.began < fault.From || s.began > fault.Until {
		return
	}
	if !slices.ContainsFunc(s.outcome.Shards, func(shard string) bool { return slices.Contains(fault.Unavailable, shard) }) {
		return
	}
	t.Counts["begun on an unavailable shard"]++
	isAcknowledged := slices.ContainsFunc(s.Exchanges, func(e record.Exchange) bool { return e.Reply != nil && e.Answered < fault.Until })
	for step, shard := range s.outcome.Shards {
		isCarried := slices.Contains(fault.Carried, shard) && step != payment && len(s.outcome.Shards) > payment
		hasPassed := s.ended < fault.Until || step <= payment && t.payment(s.ID).firstCall < fault.Until
		if slices.Contains(fault.Unavailable, shard) && (hasPassed && !isCarried || step == home && isAcknowledged) {
			t.fail(NeverEarly, "%s got past %s during %q", s.ID, shard, fault.Name)
			return
		}
	}
}

func (t *trial) checkNothingIsLost(fault record.Fault, s *story) {
	isMeanwhile := fault.Planned && s.ended > fault.From && s.began < fault.Until
	if isMeanwhile && (s.outcome.Rollbacks > 0 || s.outcome.Reason == "payment_unresolved") {
		t.fail(CalmChanges, "%s, from %v to %v, met %q and is %+v", s.ID, s.began, s.ended, fault.Name, s.outcome)
	}
}

// Clients go on to the next ingress, so one that works would hide the rest. Only the faulty machine's may stop serving.
func (t *trial) checkIngresses(fault record.Fault) {
	const fairTrial = 20
	tries, hasServed := map[string]int{}, map[string]bool{}
	for _, checkout := range t.Checkouts {
		for _, e := range checkout.Exchanges {
			if fault.Tolerated && e.Sent > fault.From && e.Answered < fault.Until && !slices.Contains(fault.Gone, e.Machine) {
				tries[e.Machine]++
				hasServed[e.Machine] = hasServed[e.Machine] || e.Reply != nil
			}
		}
	}
	maps.DeleteFunc(tries, func(machine string, count int) bool { return hasServed[machine] || count < fairTrial })
	if len(tries) > 1 {
		t.fail(KeepsServing, "during %q, more than one machine refused every request: %v", fault.Name, tries)
	}
}

func (t *trial) checkViews(fault record.Fault) {
	views := 0
	for _, view := range t.Views {
		if view.Sent < fault.From+time.Second || view.Answered > fault.Until {
			continue
		}
		views++
		for _, shard := range view.Shards {
			if shard.CaughtUp && slices.ContainsFunc(shard.Replicas, func(node string) bool { return slices.Contains(fault.Dead, node) }) {
				t.fail(HonestHealth, "%s was caught_up %v into %q", shard.Name, view.Sent-fault.From, fault.Name)
			}
		}
	}
	if fault.Tolerated && views == 0 {
		t.fail(KeepsServing, "/v1/cluster did not answer during %q", fault.Name)
	}
}

// A checkout that began and ended during the fault was committed on each of its shards, and no node that is behind can
// hold it. From a second later, those of its shards that have a replica on such a node are not caught up.
func (t *trial) checkLaggards(fault record.Fault) {
	if len(fault.Behind) == 0 {
		return
	}
	committed := map[string]record.Time{}
	for _, s := range t.stories {
		if s.began > fault.From && s.isConfirmed() {
			for _, shard := range s.outcome.Shards {
				committed[shard] = min(cmp.Or(committed[shard], record.Never), s.ended)
			}
		}
	}
	isBehind := func(node string) bool { return slices.Contains(fault.Behind, node) }
	for _, view := range t.Views {
		for _, shard := range view.Shards {
			at, hasCommitted := committed[shard.Name]
			if !hasCommitted || view.Sent < at+time.Second || view.Answered > fault.Until || !slices.ContainsFunc(shard.Replicas, isBehind) {
				continue
			}
			t.Counts["sights of a shard with a replica behind"]++
			if shard.CaughtUp {
				t.fail(HonestHealth, "%s was caught_up %v after a commit that a replica had missed, during %q", shard.Name, view.Sent-at, fault.Name)
			}
		}
	}
}
