package judge

import (
	"slices"
	"strings"
	"time"

	"independent/record"
)

// A checkout that shares nothing but ample stock with others can only be rolled back by one of its own shards.
func (s *story) isIndependent() bool {
	items := s.order.Flight + s.order.Hotel + s.order.Car
	return s.order.Points == 0 && !strings.Contains(items, "scarce") && !strings.Contains(items, "repriced")
}

// checkRollbacks holds under any fault, and so must excuse any change of leader.
func (t *trial) checkRollbacks() {
	for _, s := range t.stories {
		if s.outcome.Rollbacks == 0 {
			continue
		}
		t.Counts["rolled back"]++
		hasChangedLeader := func(shard string) bool { return t.mayHaveChangedLeader(shard, s.began, s.ended) }
		if s.isIndependent() && !slices.ContainsFunc(s.outcome.Shards, hasChangedLeader) {
			t.fail(NoBystanders, "%s, from %v to %v, was rolled back though none of %v changed leader", s.ID, s.began, s.ended, s.outcome.Shards)
		}
	}
}

// checkCrash is stricter, since it knows what died and when. An election that the crash causes elsewhere is no excuse.
// It also demands signs that the crash was a test: bystanders in flight, and lost work if whole shards died.
func (t *trial) checkCrash(fault record.Fault) {
	if fault.Crash == nil {
		return
	}
	const fairTrial = 20
	bystanders, rolledBack := 0, 0
	for _, s := range t.stories {
		meets := func(f record.Fault) bool { return s.began < f.Until && f.From < s.ended }
		meetsAnother := slices.ContainsFunc(t.Faults, func(f record.Fault) bool { return f.From != fault.From && meets(f) })
		if !meets(fault) || meetsAnother || !s.isIndependent() {
			continue
		}
		if t.mayHaveUsedLostWork(s, fault) {
			rolledBack += min(s.outcome.Rollbacks, 1)
			continue
		}
		if s.began < fault.Crash.Struck && !s.Abandoned {
			bystanders++
		}
		if s.outcome.Rollbacks > 0 {
			t.fail(NoBystanders, "%s, from %v to %v on %v, was rolled back by %q at %v, whose unsaved work it cannot have used",
				s.ID, s.began, s.ended, s.outcome.Shards, fault.Name, fault.Crash.Struck)
		}
		isStopped := func(shard string) bool { return slices.Contains(fault.Unavailable, shard) }
		if !s.Abandoned && s.began < fault.From+time.Second && s.ended > fault.Until && !slices.ContainsFunc(s.outcome.Shards, isStopped) {
			t.fail(OthersGoOn, "%s, from %v to %v, needed no stopped shard, and outlasted %q", s.ID, s.began, s.ended, fault.Name)
		}
	}
	t.Counts["bystanders in flight at a crash"] += bystanders
	t.Counts["rightly rolled back by a crash"] += rolledBack
	if bystanders < fairTrial || rolledBack == 0 && len(fault.Unavailable) > 0 {
		t.fail(NoBystanders, "%q tested too little: %d bystanders were in flight, and %d others were rolled back", fault.Name, bystanders, rolledBack)
	}
}

func (t *trial) mayHaveUsedLostWork(s *story, fault record.Fault) bool {
	if s.began > fault.From {
		return false
	}
	unsaved := s.outcome.Shards
	// A charge leaves only once the first seven steps are durable, and a confirmed checkout does not go back to them.
	if s.isConfirmed() && t.payment(s.ID).firstCall < fault.Crash.Struck {
		unsaved = slices.Concat(unsaved[:1], unsaved[8:])
	}
	return slices.ContainsFunc(unsaved, func(shard string) bool {
		return slices.Contains(fault.Crash.Led, shard) || slices.Contains(fault.Unavailable, shard)
	})
}

// Views may lag by a second. Where none is early or late enough, the shard's lowest or highest incarnation stands in.
func (t *trial) mayHaveChangedLeader(name string, from, until record.Time) bool {
	const none = int64(record.Never)
	before, after, lowest, highest := -none, none, none, -none
	for _, view := range t.Views {
		for _, shard := range view.Shards {
			if shard.Name != name {
				continue
			}
			lowest, highest = min(lowest, shard.Incarnation), max(highest, shard.Incarnation)
			if view.Answered < from-time.Second {
				before = max(before, shard.Incarnation)
			}
			if view.Sent > until+time.Second && shard.CaughtUp {
				after = min(after, shard.Incarnation)
			}
		}
	}
	if parent, wasSplitOff := t.parents[name]; wasSplitOff && before == -none {
		return !t.isAbsentAfter(name, until+time.Second) || t.mayHaveChangedLeader(parent, from, until)
	}
	return lowest != none && max(before, lowest) != min(after, highest)
}

func (t *trial) isAbsentAfter(name string, at record.Time) bool {
	return slices.ContainsFunc(t.Views, func(view record.View) bool {
		return view.Sent > at && !slices.ContainsFunc(view.Shards, func(shard record.Shard) bool { return shard.Name == name })
	})
}
