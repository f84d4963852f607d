package main

import (
	"testing"
	"time"

	"tidewater/comparison/checkout"
)

// sell opens an order, and gives the charge and the reply that would be right for it.
func sell(ledger *ledger) (checkout.Charge, checkout.Outcome) {
	id, order := ledger.open()
	seats := []int{1, 2, 3}[:order.Seats]
	return checkout.Charge{Checkout: id, Card: order.Card, Amount: order.Amount(), Flight: order.Flight, Seats: seats},
		checkout.Outcome{ID: id, Status: "confirmed", Seats: seats, Amount: order.Amount(), Booking: id}
}

func TestOneChargeAndItsReplyPass(t *testing.T) {
	ledger, arrival := newLedger(), time.Now()
	charge, outcome := sell(ledger)
	ledger.charged(charge, arrival)
	if at := ledger.replied(outcome.ID, outcome); at != arrival || ledger.verdict() != nil {
		t.Fatalf("charged at %v, with verdict %v", at, ledger.verdict())
	}
}

func TestWrongAnswersAreCaught(t *testing.T) {
	for name, story := range map[string]func(*ledger, checkout.Charge, checkout.Outcome){
		"a second charge": func(ledger *ledger, charge checkout.Charge, _ checkout.Outcome) {
			ledger.charged(charge, time.Now())
			charge.Seats = []int{9}
			ledger.charged(charge, time.Now())
		},
		"a wrong amount": func(ledger *ledger, charge checkout.Charge, _ checkout.Outcome) {
			charge.Amount++
			ledger.charged(charge, time.Now())
		},
		"a reply with no charge": func(ledger *ledger, _ checkout.Charge, outcome checkout.Outcome) {
			ledger.replied(outcome.ID, outcome)
		},
		"a reply with other seats": func(ledger *ledger, charge checkout.Charge, outcome checkout.Outcome) {
			ledger.charged(charge, time.Now())
			outcome.Seats = []int{9}
			ledger.replied(outcome.ID, outcome)
		},
		"a seat sold twice": func(ledger *ledger, charge checkout.Charge, _ checkout.Outcome) {
			ledger.charged(charge, time.Now())
			for range inventorySize {
				charge, _ = sell(ledger)
			}
			ledger.charged(charge, time.Now())
		},
	} {
		ledger := newLedger()
		charge, outcome := sell(ledger)
		story(ledger, charge, outcome)
		if ledger.verdict() == nil {
			t.Errorf("%s went unnoticed", name)
		}
	}
}
