package judge

import "independent/record"

// payment sums up the gateway's calls for one checkout.
type payment struct {
	charges     []*record.Charge
	decision    string
	firstCall   record.Time
	hadMischief bool
}

func (t *trial) payment(id string) payment {
	p := payment{firstCall: record.Never}
	for _, call := range t.Gateway[id] {
		if call.Charge != nil {
			p.charges = append(p.charges, call.Charge)
		}
		if p.decision == "" {
			p.decision = call.Decision
		}
		p.firstCall = min(p.firstCall, call.Arrived)
		p.hadMischief = p.hadMischief || call.Mischief != ""
	}
	return p
}

func (t *trial) checkGateway() {
	paid := map[string]bool{}
	for _, s := range t.stories {
		if s.reached >= 8 {
			paid[s.ID] = true
			t.checkPayment(s, t.payment(s.ID))
		}
	}
	for id, calls := range t.Gateway {
		charges := len(t.payment(id).charges)
		t.Counts["charges"] += charges
		t.Counts["resolves"] += len(calls) - charges
		if charges > 1 {
			t.fail(ChargedOnce, "%s was charged %d times: %+v", id, charges, calls)
		}
		if !paid[id] && !t.mayTakeAnotherCourse(id) {
			t.fail(NeverUndone, "the gateway was called for %s, which did not reach payment: %+v", id, calls)
		}
	}
	if inDoubt := t.Counts["unresolved by node faults"]; inDoubt*100 > len(t.Checkouts) {
		t.fail(FewInDoubt, "%d of %d", inDoubt, len(t.Checkouts))
	}
}

func (t *trial) checkPayment(s *story, p payment) {
	if p.decision != paymentStatus(s) {
		t.fail(NeverUndone, "%s is %+v, but the gateway decided %q", s.ID, s.outcome, p.decision)
		return
	}
	// One flush saves the intent before the call, and another the answer before the reply.
	if p.firstCall-s.began < t.Flush || s.ended-p.firstCall < t.Flush {
		t.fail(NeverEarly, "%s began at %v, called at %v and ended at %v", s.ID, s.began, p.firstCall, s.ended)
	}
	for _, charge := range p.charges {
		if t.mayTakeAnotherCourse(s.ID) {
			break
		}
		isSame := charge.Card == s.order.Card && charge.Flight == s.order.Flight && len(charge.Seats) == s.order.Seats
		if !isSame || s.isConfirmed() && (charge.Amount != s.outcome.Amount || !sameSeats(charge.Seats, s.outcome.Seats)) {
			t.fail(NeverUndone, "%s was charged as %+v, but is %+v", s.ID, charge, s.outcome)
		}
	}
	if p.decision == "closed" && len(p.charges) > 0 {
		t.Counts["charges that came to nothing"]++
	}
	if p.decision == "closed" && !p.hadMischief {
		t.Counts["unresolved by node faults"]++
	}
}

// After a restore, a checkout that first called outside after the backup began need not match its charge.
func (t *trial) mayTakeAnotherCourse(id string) bool {
	return t.Backup > 0 && t.payment(id).firstCall > t.Backup
}

func paymentStatus(s *story) string {
	switch s.outcome.Reason {
	case "declined":
		return "declined"
	case "payment_unresolved":
		return "closed"
	}
	return "approved"
}
