package judge

import (
	"slices"
	"strings"

	"independent/record"
)

// roles is indexed by step.
var roles = []string{"checkout", "cart", "seat-hold", "pricing", "fraud", "loyalty", "hotel", "car", "payment", "confirmation"}

var stepOfReason = map[string]int{
	"unknown_flight": 2, "sold_out": 2, "seat_taken": 2, "fraud": 4, "not_enough_points": 5,
	"unknown_hotel": 6, "no_room": 6, "unknown_car": 7, "no_car": 7, "declined": 8, "payment_unresolved": 8,
}

func (t *trial) checkReplies() {
	carts := t.book("cart")
	for _, checkout := range t.Checkouts {
		t.Counts["checkouts"]++
		t.Counts["requests"] += len(checkout.Exchanges)
		s := &story{Checkout: checkout, began: record.Never, ended: record.Never}
		known := t.readExchanges(s)
		t.checkOrderOfReplies(s, known)
		if s.outcome == nil {
			if last := s.Exchanges[len(s.Exchanges)-1]; known < record.Never || last.Status != 404 || !s.Abandoned {
				t.fail(Ends, "%s never ended; its last answer was %d", s.ID, last.Status)
			}
			continue
		}
		t.findWinningOrder(s, carts[s.ID].Traveler)
		if t.checkOutcome(s) {
			t.stories = append(t.stories, s)
		}
	}
	t.checkShardsFollowKeys()
}

// readExchanges returns when the checkout was first shown to exist.
func (t *trial) readExchanges(s *story) (known record.Time) {
	known = record.Never
	for _, e := range s.Exchanges {
		if e.Order != record.Poll {
			s.began = min(s.began, e.Sent)
		}
		if e.Reply != nil || e.Status == 409 {
			known = min(known, e.Answered)
		}
		if e.Reply != nil && e.Reply.Status != "running" && e.Answered < s.ended {
			s.outcome, s.ended = e.Reply, e.Answered
		}
		if e.Status == 0 || e.Status == 503 {
			t.Counts["503 or no answer"]++
		} else if !fits(e) || e.Reply != nil && e.Reply.ID != s.ID {
			t.fail(RightAnswer, "%s: %d %+v does not answer its request", s.ID, e.Status, e.Reply)
		}
	}
	return known
}

func fits(e record.Exchange) bool {
	switch e.Status {
	case 200:
		return e.Order == record.Poll || e.Reply.Status != "running"
	case 202:
		return e.Async && e.Reply.Status == "running"
	case 404:
		return e.Order == record.Poll
	}
	return e.Status == 409 && e.Order != record.Poll
}

func (t *trial) checkOrderOfReplies(s *story, known record.Time) {
	if known-s.began < t.Flush {
		t.fail(NeverEarly, "%s was shown after %v, less than a flush", s.ID, known-s.began)
	}
	for _, e := range s.Exchanges {
		switch {
		case e.Status == 404 && e.Sent > known:
			t.fail(NeverUndone, "%s was shown at %v and unknown at %v", s.ID, known, e.Sent)
		case e.Reply == nil:
		case e.Reply.Status == "running":
			if e.Sent > s.ended {
				t.fail(NeverUndone, "%s had ended at %v and was running at %v", s.ID, s.ended, e.Sent)
			}
		case !t.isSameOutcome(*e.Reply, *s.outcome):
			t.fail(NeverUndone, "%s was %+v at %v, and %+v at %v", s.ID, s.outcome, s.ended, e.Reply, e.Answered)
		}
	}
}

// Rival orders differ in their traveler, so the cart says which one ran.
func (t *trial) findWinningOrder(s *story, traveler string) {
	winner := max(0, slices.IndexFunc(s.Orders, func(order record.Order) bool { return order.Traveler == traveler }))
	s.order = s.Orders[winner]
	for _, e := range s.Exchanges {
		if e.Status == 409 && e.Order == winner || e.Reply != nil && e.Order != record.Poll && e.Order != winner {
			t.fail(NeverUndone, "%s: order %d ran, but order %d got %d", s.ID, winner, e.Order, e.Status)
		}
	}
}

func (t *trial) checkOutcome(s *story) (isReadable bool) {
	o := s.outcome
	if s.isConfirmed() {
		s.reached = 9
		t.Counts["confirmed"]++
		if len(o.Seats) != s.order.Seats || s.order.Numbers != nil && !sameSeats(o.Seats, s.order.Numbers) || o.Booking == "" {
			t.fail(RightAnswer, "%s ordered %+v and got %+v", s.ID, s.order, o)
		}
	} else if o.Status == "failed" {
		s.reached = stepOfReason[o.Reason]
		t.Counts[o.Reason]++
	}
	hasRole := func(shard, role string) bool { return strings.HasPrefix(shard, role+"/") }
	if s.reached == 0 || !slices.EqualFunc(o.Shards, roles[:s.reached+1], hasRole) {
		t.fail(RightAnswer, "%s has the outcome %+v", s.ID, o)
		return false
	}
	for reason, applies := range map[string]bool{
		"unknown_flight": t.Stock["flights/"+s.order.Flight] == nil,
		"fraud":          strings.HasPrefix(s.order.Card, "fraud-"),
		"unknown_hotel":  s.order.Hotel != "" && t.Stock["hotels/"+s.order.Hotel] == nil,
		"unknown_car":    s.order.Car != "" && t.Stock["cars/"+s.order.Car] == nil,
	} {
		if s.reached >= stepOfReason[reason] && applies != (o.Reason == reason) {
			t.fail(RightAnswer, "%s ordered %+v and got %+v", s.ID, s.order, o)
			return false
		}
	}
	return true
}

func (t *trial) checkShardsFollowKeys() {
	owners := map[[2]string]string{}
	for _, s := range t.stories {
		keys := []string{1: s.order.Traveler, s.order.Flight, s.order.Flight, s.order.Card, s.order.Traveler, s.order.Hotel, s.order.Car}
		for step := 1; step <= min(s.reached, 7); step++ {
			key, shard := [2]string{roles[step], keys[step]}, s.outcome.Shards[step]
			if owner, ok := owners[key]; ok && !t.isSameLine(owner, shard) && keys[step] != "" {
				t.fail(RightAnswer, "%v is on both %s and %s", key, owner, shard)
			}
			owners[key] = shard
		}
	}
}
