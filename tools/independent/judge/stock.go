package judge

import (
	"slices"

	"independent/record"
)

const startingPoints = 1000

// hold is seats, a room, a car or points that a checkout had, for good if it was confirmed.
type hold struct {
	*story
	units int64
}

func (h hold) mayOverlap(from, until record.Time) bool {
	return h.began <= until && (h.isConfirmed() || h.ended >= from)
}

// wants names the stock that a checkout takes at a step, and how much.
func wants(order record.Order, step int) (path string, units int64) {
	switch {
	case step == 2:
		return "flights/" + order.Flight, int64(order.Seats)
	case step == 5:
		return "travelers/" + order.Traveler, order.Points
	case step == 6 && order.Hotel != "":
		return "hotels/" + order.Hotel, 1
	case step == 7 && order.Car != "":
		return "cars/" + order.Car, 1
	}
	return "", 0
}

// heldBetween bounds what was held at some instant between two times.
func heldBetween(holds []hold, from, until record.Time) (least, most int64) {
	for _, h := range holds {
		if h.isConfirmed() && h.ended <= from {
			least += h.units
		}
		if h.mayOverlap(from, until) {
			most += h.units
		}
	}
	return least, most
}

func (t *trial) checkStock() {
	holds := map[string][]hold{}
	for _, s := range t.stories {
		for step := 2; step < s.reached; step++ {
			if path, units := wants(s.order, step); units > 0 {
				holds[path] = append(holds[path], hold{s, units})
			}
		}
	}
	for path, stock := range t.Stock {
		t.checkReads(path, stock, holds[path])
	}
	for traveler, reads := range t.Balances {
		t.checkBalance(traveler, reads, holds["travelers/"+traveler])
	}
	for _, s := range t.stories {
		path, units := wants(s.order, s.reached)
		if !t.isRefusalPossible(s, t.Stock[path], holds[path], units) {
			t.fail(RightAnswer, "%s failed with %s, though %s had enough for %+v", s.ID, s.outcome.Reason, path, s.order)
		}
	}
	t.checkSeatsAreSoldOnce()
}

func (t *trial) checkReads(path string, stock *record.Stock, holds []hold) {
	t.Counts["stock reads"] += len(stock.Reads)
	t.Counts["price writes"] += len(stock.Writes)
	for _, read := range stock.Reads {
		least, most := heldBetween(holds, read.Sent, read.Answered)
		if read.Held < least || read.Held > min(most, stock.Capacity) || read.Capacity != stock.Capacity {
			t.fail(FreshReads, "%s read as %+v, with %d to %d held", path, read, least, most)
		}
		if !slices.Contains(pricesInForce(stock, read.Sent, read.Answered), read.Price) {
			t.fail(FreshReads, "%s read as %+v, a price not in force", path, read)
		}
	}
	sold, _ := heldBetween(holds, record.Never, record.Never)
	if len(stock.Reads) == 0 || stock.Reads[len(stock.Reads)-1].Held != sold || sold > stock.Capacity {
		t.fail(ExactBooks, "%s has %d of %d in live bookings, which is not what it holds", path, sold, stock.Capacity)
	}
}

func (t *trial) checkBalance(traveler string, reads []record.BalanceRead, holds []hold) {
	t.Counts["balance reads"] += len(reads)
	for _, read := range reads {
		least, most := heldBetween(holds, read.Sent, read.Answered)
		if spent := startingPoints - read.Points; spent < least || spent > min(most, startingPoints) {
			t.fail(FreshReads, "%s read as %+v, with %d to %d spent", traveler, read, least, most)
		}
	}
	spent, _ := heldBetween(holds, record.Never, record.Never)
	if left := reads[len(reads)-1].Points; left != startingPoints-spent {
		t.fail(ExactBooks, "%s spent %d points and has %d", traveler, spent, left)
	}
}

func (t *trial) isRefusalPossible(s *story, stock *record.Stock, holds []hold, units int64) bool {
	switch s.outcome.Reason {
	case "sold_out", "no_room", "no_car":
		_, most := heldBetween(holds, s.began, s.ended)
		return stock != nil && most+units > stock.Capacity && (s.reached > 2 || s.order.Numbers == nil)
	case "not_enough_points":
		_, most := heldBetween(holds, s.began, s.ended)
		return most+units > startingPoints
	case "seat_taken":
		return slices.ContainsFunc(s.order.Numbers, func(seat int) bool {
			return int64(seat) > stock.Capacity || slices.ContainsFunc(holds, func(h hold) bool {
				return h.mayOverlap(s.began, s.ended) && h.mayHaveHadSeat(seat)
			})
		})
	}
	return true
}

func (h hold) mayHaveHadSeat(seat int) bool {
	if h.isConfirmed() {
		return slices.Contains(h.outcome.Seats, seat)
	}
	return h.order.Numbers == nil || slices.Contains(h.order.Numbers, seat)
}

func (t *trial) checkSeatsAreSoldOnce() {
	type place struct {
		flight string
		seat   int
	}
	owners := map[place]string{}
	for _, s := range t.stories {
		for _, seat := range s.outcome.Seats {
			p := place{s.order.Flight, seat}
			if owners[p] != "" || seat < 1 || int64(seat) > t.Stock["flights/"+p.flight].Capacity {
				t.fail(ExactBooks, "%s has %v, which is not on board or belongs to %q", s.ID, p, owners[p])
			}
			owners[p] = s.ID
		}
	}
}
