package traffic

import (
	"encoding/json"
	"math/rand/v2"
	"sync"
	"time"

	"independent/record"
)

// shopper is the client, or the two clients, of one checkout.
type shopper struct {
	load     *Load
	mutex    sync.Mutex
	checkout *record.Checkout
}

func (s *shopper) shop() {
	switch roll := rand.N(100); {
	case roll < 2:
		s.checkout.Abandoned = true
		s.try(rand.Int(), 0, false, rand.N(20*time.Millisecond))
	case roll < 7:
		s.checkout.Abandoned = true
		s.insist(0, true)
	case roll < 17:
		s.insist(0, true)
		s.awaitOutcome()
	case roll < 22:
		together(func() { s.insist(0, false) }, func() { s.insist(0, chance(50)) })
	case roll < 25:
		rival := s.checkout.Orders[0]
		rival.Traveler, rival.Card = "rival-"+rival.Traveler, rival.Card+"-rival"
		s.checkout.Orders = append(s.checkout.Orders, rival)
		together(func() { s.insist(0, false) }, func() { s.insist(1, false) })
	case roll < 30:
		together(func() { s.insist(0, false) }, func() { s.insist(record.Poll, false) })
		s.insist(pick([]int{0, record.Poll}), false)
	case roll < 45:
		// Looking again a little later puts some faults between an outcome and a second sight of it.
		s.insist(0, false)
		time.Sleep(rand.N(500 * time.Millisecond))
		if chance(50) {
			s.insist(0, true)
		} else {
			s.insist(record.Poll, false)
		}
	default:
		s.insist(0, false)
	}
}

func (s *shopper) try(ingress, order int, async bool, patience time.Duration) record.Exchange {
	r := request{method: "GET", path: "/v1/checkouts/" + s.checkout.ID, async: async}
	if order != record.Poll {
		r.method, r.body = "PUT", encode(s.checkout.Orders[order])
	}
	a := s.load.client.sendTo(ingress, r, patience)
	exchange := record.Exchange{Sent: a.sent, Answered: a.answered, Machine: a.machine, Order: order, Async: async, Status: a.status, TimedOut: a.timedOut}
	if a.status/100 == 2 {
		exchange.Reply = new(record.Reply)
		if err := json.Unmarshal(a.body, exchange.Reply); err != nil {
			s.load.client.Defect("%s: unreadable reply %q", r.path, a.body)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.checkout.Exchanges = append(s.checkout.Exchanges, exchange)
	return exchange
}

// insist goes on to the next ingress after each failure.
func (s *shopper) insist(order int, async bool) record.Exchange {
	for ingress := rand.N(1000); ; backOff() {
		ingress++
		exchange := s.try(ingress, order, async, requestPatience)
		if exchange.Status != 0 && exchange.Status != 503 || s.load.isOverdue() {
			return exchange
		}
	}
}

func (s *shopper) awaitOutcome() {
	for pause := 20 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		reply := s.insist(record.Poll, false).Reply
		if reply == nil || reply.Status != "running" || s.load.isOverdue() {
			return
		}
		time.Sleep(pause)
	}
}

func together(first, second func()) {
	var group sync.WaitGroup
	group.Go(first)
	second()
	group.Wait()
}
