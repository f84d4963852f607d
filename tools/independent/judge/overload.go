package judge

import (
	"fmt"
	"slices"
	"time"

	"independent/record"
)

const (
	// A client that gave up after 2 s comes back within 2 s more, and the usual waits may take 2 s to return.
	recoverySlack = 6 * time.Second
	// A backlog keeps the cluster overloaded, so no more is asked of it than under a flood.
	backlogGoodput = 0.7
)

func (t *trial) checkSurge(fault record.Fault) {
	if fault.Surge == nil {
		return
	}
	t.checkOffered(fault)
	mended, isAlone := fault.Until, true
	for _, other := range t.Faults {
		if other.Surge == nil && !other.Unnoted && other.From < fault.Until && fault.From < other.Until {
			mended, isAlone = max(mended, other.Until), false
		}
	}
	cleared := t.checkBacklog(fault, mended)
	t.checkNoRefusal(Recovers, fault, cleared+2*time.Second, min(cleared+5*time.Second, t.nextFault(mended)))
	if !isAlone {
		return
	}
	t.checkCalm(fault, min(cleared, t.nextFault(mended)))
	if fault.Surge.Goodput == 0 {
		t.checkNoRefusal(HasRoom, fault, fault.From, min(cleared, t.nextFault(mended)))
	} else {
		t.checkGoodput(fault)
	}
}

// checkOffered demands that the clients kept up, or the surge was no test.
func (t *trial) checkOffered(fault record.Fault) {
	sent, due := 0, int(float64(fault.Surge.Rate())*fault.Surge.Span.Seconds())
	t.eachExchange(fault.From, fault.Until, func(e record.Exchange) {
		if e.Order != record.Poll {
			sent++
		}
	})
	if sent < due*8/10 || due == 0 {
		t.fail(Conduct, "%q tested too little: the clients sent %d orders of %d", fault.Name, sent, due)
	}
}

// checkBacklog demands that those who still wait are served as fast as the ordinary load leaves room for.
func (t *trial) checkBacklog(fault record.Fault, mended record.Time) (cleared record.Time) {
	waiting, cleared := 0, mended
	for _, s := range t.stories {
		if !s.Abandoned && s.began < mended && s.ended > mended {
			waiting, cleared = waiting+1, max(cleared, s.ended)
		}
	}
	spare := max(1, backlogGoodput*float64(fault.Surge.Highest)-float64(fault.Surge.Ordinary))
	allowed := record.Time(float64(waiting)/spare*float64(time.Second)) + recoverySlack
	account := fmt.Sprintf("after %q at %.0f s, %d waited, for %.1f s of the %.1f allowed",
		fault.Name, fault.From.Seconds(), waiting, (cleared - mended).Seconds(), allowed.Seconds())
	if t.Notes = append(t.Notes, account); cleared-mended > allowed {
		t.fail(Recovers, "%s", account)
	}
	return cleared
}

// Goodput counts the outcomes that reached a client, so work for one who had left is not in it.
func (t *trial) checkGoodput(fault record.Fault) {
	from := fault.From + time.Second
	answered := 0
	for _, s := range t.stories {
		if s.ended > from && s.ended <= fault.Until && s.outcome.Reason != "payment_unresolved" {
			answered++
		}
	}
	var waits []record.Time
	t.eachExchange(from, fault.Until, func(e record.Exchange) {
		if e.Status == 200 && e.Order != record.Poll {
			waits = append(waits, e.Answered-e.Sent)
		}
	})
	share := float64(answered) / (fault.Until - from).Seconds() / float64(fault.Surge.Highest)
	account := fmt.Sprintf("in %q, goodput was %.0f%% of %d, and the admitted had a p99 of %v", fault.Name, 100*share, fault.Surge.Highest, p99(waits))
	if t.Notes = append(t.Notes, account); share < fault.Surge.Goodput {
		t.fail(NoCollapse, "%s", account)
	}
}

// checkCalm demands that load alone moved no leader and undid no work.
func (t *trial) checkCalm(fault record.Fault, until record.Time) {
	for _, s := range t.stories {
		if s.began >= fault.From && s.began < until && s.outcome.Rollbacks > 0 && !t.meetsHarm(s.began, min(s.ended, until)) {
			t.fail(BusyIsWell, "%s, begun at %v, was rolled back in %q", s.ID, s.began, fault.Name)
		}
	}
	// Views may lag by a second. Each ingress has its own, so only a rise past all that were seen before counts.
	highest, changes := map[string]int64{}, 0
	for _, view := range t.Views {
		for _, shard := range view.Shards {
			known := highest[shard.Name]
			if view.Answered < min(until+time.Second, t.nextFault(fault.Until)) && shard.Incarnation > known {
				if highest[shard.Name] = shard.Incarnation; known > 0 && view.Answered > fault.From {
					changes++
				}
			}
		}
	}
	if changes > 0 {
		t.fail(BusyIsWell, "at least %d leaders changed in %q, from %v to %v", changes, fault.Name, fault.From, until)
	}
}

// checkNoRefusal counts a request that got no answer in its client's time as refused, unless that client left at once.
func (t *trial) checkNoRefusal(rule Rule, fault record.Fault, from, until record.Time) {
	sent, refused := 0, 0
	t.eachExchange(from, until, func(e record.Exchange) {
		if sent++; isTurnedAway(e) {
			refused++
		}
	})
	if refused > 0 {
		t.fail(rule, "%d of %d requests from %v to %v were refused, in or after %q", refused, sent, from, until, fault.Name)
	}
}

func isTurnedAway(e record.Exchange) bool {
	return e.Status == 503 || e.Status == 0 && e.Answered-e.Sent > time.Second
}

func (t *trial) eachExchange(from, until record.Time, visit func(e record.Exchange)) {
	for _, checkout := range t.Checkouts {
		for _, e := range checkout.Exchanges {
			if e.Sent >= from && e.Sent < until {
				visit(e)
			}
		}
	}
}

// nextFault gives a time just before the next fault was wholly in force.
func (t *trial) nextFault(after record.Time) record.Time {
	next := record.Never
	for _, fault := range t.Faults {
		if fault.From >= after {
			next = min(next, fault.From-onset)
		}
	}
	return max(next, after)
}

func p99(waits []record.Time) record.Time {
	if slices.Sort(waits); len(waits) == 0 {
		return 0
	}
	return waits[len(waits)*99/100].Round(time.Millisecond)
}
