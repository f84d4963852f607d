package judge

import (
	"reflect"
	"slices"

	"independent/record"
)

func (t *trial) book(service string) map[string]record.Line {
	lines := make(map[string]record.Line, len(t.Books[service]))
	for _, line := range t.Books[service] {
		slices.Sort(line.Seats)
		lines[line.Checkout] = line
	}
	return lines
}

func (t *trial) checkBooks() {
	fares, payments := t.book("pricing"), t.book("payment")
	for _, service := range roles[1:] {
		lines := t.book(service)
		t.Counts["lines in the books"] += len(lines)
		if len(lines) != len(t.Books[service]) {
			t.fail(ExactBooks, "%s lists a checkout twice", service)
		}
		for _, s := range t.stories {
			want, isWanted := expectedLine(service, s, fares[s.ID].Fare, payments[s.ID].Amount)
			want.Checkout = s.ID
			if line, isThere := lines[s.ID]; isThere != isWanted || isThere && !reflect.DeepEqual(line, want) {
				t.fail(ExactBooks, "%s has %+v for %+v", service, line, s.outcome)
			}
			delete(lines, s.ID)
		}
		for id := range lines {
			t.fail(ExactBooks, "%s keeps an effect of %s, which never ended", service, id)
		}
	}
	bookings := map[string]string{}
	for _, code := range t.OtherBookings {
		bookings[code] = "another part's checkout"
	}
	for _, s := range t.stories {
		t.checkAmounts(s, fares[s.ID].Fare, payments[s.ID].Amount)
		if other, ok := bookings[s.outcome.Booking]; ok && s.isConfirmed() {
			t.fail(RightAnswer, "%s and %s share a booking code", s.ID, other)
		}
		bookings[s.outcome.Booking] = s.ID
	}
}

// The fare and the amount are taken as listed, and left to checkAmounts.
func expectedLine(service string, s *story, fare, amount int64) (record.Line, bool) {
	order := s.order
	switch service {
	case "cart":
		return record.Line{Traveler: order.Traveler}, true
	case "seat-hold":
		return record.Line{Flight: order.Flight, Seats: slices.Sorted(slices.Values(s.outcome.Seats))}, s.isConfirmed()
	case "pricing":
		return record.Line{Fare: fare}, s.reached > 2
	case "fraud":
		return record.Line{Card: order.Card}, s.reached > 2
	case "loyalty":
		return record.Line{Traveler: order.Traveler, Points: order.Points}, s.isConfirmed() && order.Points > 0
	case "hotel":
		return record.Line{Hotel: order.Hotel}, s.isConfirmed() && order.Hotel != ""
	case "car":
		return record.Line{Car: order.Car}, s.isConfirmed() && order.Car != ""
	case "payment":
		return record.Line{Amount: amount, Status: paymentStatus(s)}, s.reached > 7
	}
	return record.Line{Booking: s.outcome.Booking}, s.isConfirmed()
}

func (t *trial) checkAmounts(s *story, fare, amount int64) {
	prices := func(kind, id string) []int64 {
		if id == "" {
			return []int64{0}
		}
		return pricesInForce(t.Stock[kind+id], s.began, s.ended)
	}
	givesFare := func(price int64) bool { return price*int64(s.order.Seats) == fare }
	if s.reached > 2 && !slices.ContainsFunc(prices("flights/", s.order.Flight), givesFare) {
		t.fail(RightAnswer, "%s: no price in force gives the fare %d", s.ID, fare)
	}
	if s.reached < 8 {
		return
	}
	isPossible, cars := false, prices("cars/", s.order.Car)
	for _, room := range prices("hotels/", s.order.Hotel) {
		for _, car := range cars {
			isPossible = isPossible || amount == max(0, fare+room+car-s.order.Points)
		}
	}
	if !isPossible {
		t.fail(RightAnswer, "%s: no prices in force give the amount %d", s.ID, amount)
	}
	for _, charge := range t.payment(s.ID).charges {
		if charge.Amount != amount && !t.mayTakeAnotherCourse(s.ID) {
			t.fail(ExactBooks, "%s was charged %d, and the books say %d", s.ID, charge.Amount, amount)
		}
	}
}

// pricesInForce leaves out the writes that came too late, and those surely overwritten before `from`.
func pricesInForce(stock *record.Stock, from, until record.Time) (prices []int64) {
	var newestSent record.Time
	for _, write := range stock.Writes {
		if write.Confirmed < from {
			newestSent = max(newestSent, write.Sent)
		}
	}
	for _, write := range stock.Writes {
		if write.Sent <= until && write.Confirmed >= newestSent {
			prices = append(prices, write.Price)
		}
	}
	return prices
}
