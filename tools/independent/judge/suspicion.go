package judge

import (
	"fmt"
	"slices"
	"time"

	"independent/record"
)

const (
	onset     = time.Second     // a fault may be felt this long before it is wholly in force
	aftermath = 5 * time.Second // and this long after it is mended
)

// meetsHarm says whether anything that may cost a customer was felt between two times.
func (t *trial) meetsHarm(from, until record.Time) bool {
	return slices.ContainsFunc(t.Faults, func(f record.Fault) bool {
		return !f.Harmless && !f.Unnoted && f.From-onset < until && from < f.Until+aftermath
	})
}

// checkHarmless demands that no payment is closed unless something died, or the gateway misbehaved.
// Each is laid to the last fault that began before the gateway heard of it.
func (t *trial) checkHarmless() {
	closed := map[int]int{}
	for _, s := range t.stories {
		if s.outcome.Reason != "payment_unresolved" {
			continue
		}
		p, last := t.payment(s.ID), -1
		for index, f := range t.Faults {
			if !f.Unnoted && f.From <= p.firstCall && (last < 0 || f.From > t.Faults[last].From) {
				last = index
			}
		}
		if last >= 0 && t.Faults[last].Harmless && !p.hadMischief && !t.meetsHarm(s.began, p.firstCall) {
			closed[last]++
		}
	}
	for index, f := range t.Faults {
		if closed[index] > 0 {
			t.fail(NobodyLoses, "%d payments were closed after %q, from %v to %v", closed[index], f.Name, f.From, f.Until)
		}
	}
}

// checkBadLink gives the cluster two seconds to go round the link. From then on, and through the mending, no request at
// any ingress may be refused or kept for a second. Those that came sooner must be answered by the end of that second.
func (t *trial) checkBadLink(fault record.Fault) {
	if !fault.BadLink {
		return
	}
	const grace, patience = 2 * time.Second, time.Second
	var waits []record.Time
	kept := 0
	t.eachExchange(fault.From, min(fault.Until+grace, t.nextFault(fault.Until)), func(e record.Exchange) {
		isPastGrace := e.Sent > fault.From+grace
		if isPastGrace {
			waits = append(waits, e.Answered-e.Sent)
		}
		if isPastGrace && e.Status == 503 || e.Answered > max(e.Sent, fault.From+grace)+patience {
			kept++
		}
	})
	account := fmt.Sprintf("while %s, %d requests were refused or kept; after 2 s, %d had a p99 of %v", fault.Name, kept, len(waits), p99(waits))
	if t.Notes = append(t.Notes, account); kept > 0 || len(waits) == 0 {
		t.fail(GoesRound, "%s", account)
	}
}
