package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"tidewater/comparison/checkout"
)

// A ledger is the gateway, and the judge of every charge and reply of one system.
type ledger struct {
	lock     sync.Mutex
	entries  map[string]*entry
	seats    map[seat]bool
	bookings map[string]bool
	// wrong is the first wrong answer. It voids the system's figures.
	wrong error
}

type entry struct {
	order     checkout.Order
	charge    checkout.Charge
	chargedAt time.Time
}

type seat struct {
	flight string
	number int
}

func newLedger() *ledger {
	return &ledger{entries: map[string]*entry{}, seats: map[seat]bool{}, bookings: map[string]bool{}}
}

// inventorySize is the number of flights, of hotels and of cars. Orders go round them evenly, since
// a peer holds a key's lock across a flush, and one popular flight would set its whole rate.
const inventorySize = 2000

// open makes the next order.
func (ledger *ledger) open() (id string, order checkout.Order) {
	ledger.lock.Lock()
	defer ledger.lock.Unlock()
	number := len(ledger.entries)
	id = fmt.Sprint("k", number)
	order = checkout.Order{
		Traveler: fmt.Sprint("t", number),
		Card:     fmt.Sprint("c", number),
		Flight:   fmt.Sprint("f", number%inventorySize),
		Seats:    1 + number%3,
		Hotel:    fmt.Sprint("h", number%inventorySize),
		Car:      fmt.Sprint("d", number%inventorySize),
		Points:   number % 7 * 50,
	}
	ledger.entries[id] = &entry{order: order}
	return id, order
}

func (ledger *ledger) ServeHTTP(reply http.ResponseWriter, request *http.Request) {
	var charge checkout.Charge
	if request.URL.Path != "/charges" || json.NewDecoder(request.Body).Decode(&charge) != nil {
		http.Error(reply, "this gateway only takes charges", http.StatusBadRequest)
		return
	}
	ledger.charged(charge, time.Now())
	reply.Header().Set("Content-Type", "application/json")
	io.WriteString(reply, `{"status":"approved"}`)
}

func (ledger *ledger) charged(charge checkout.Charge, at time.Time) {
	ledger.lock.Lock()
	defer ledger.lock.Unlock()
	entry := ledger.entries[charge.Checkout]
	switch {
	case entry == nil:
		ledger.reject("a charge for no order: %+v", charge)
	case !entry.chargedAt.IsZero():
		ledger.reject("a second charge: %+v", charge)
	case !fits(charge, entry.order):
		ledger.reject("charge %+v does not fit order %+v", charge, entry.order)
	default:
		entry.charge, entry.chargedAt = charge, at
		for _, number := range charge.Seats {
			if ledger.seats[seat{charge.Flight, number}] {
				ledger.reject("seat %d sold twice: %+v", number, charge)
			}
			ledger.seats[seat{charge.Flight, number}] = true
		}
	}
}

func fits(charge checkout.Charge, order checkout.Order) bool {
	return charge.Amount == order.Amount() && charge.Card == order.Card &&
		charge.Flight == order.Flight && len(charge.Seats) == order.Seats
}

// replied checks a reply against the order's charge, and returns when that charge arrived.
func (ledger *ledger) replied(id string, outcome checkout.Outcome) time.Time {
	ledger.lock.Lock()
	defer ledger.lock.Unlock()
	entry := ledger.entries[id]
	switch {
	case outcome.ID != id || outcome.Status != "confirmed":
		ledger.reject("%s was not confirmed: %+v", id, outcome)
	case entry.chargedAt.IsZero():
		ledger.reject("%s was confirmed with no charge", id)
	case outcome.Amount != entry.charge.Amount || !slices.Equal(outcome.Seats, entry.charge.Seats):
		ledger.reject("reply %+v does not fit charge %+v", outcome, entry.charge)
	case outcome.Booking == "" || ledger.bookings[outcome.Booking]:
		ledger.reject("%s has no booking code of its own: %+v", id, outcome)
	}
	ledger.bookings[outcome.Booking] = true
	return entry.chargedAt
}

func (ledger *ledger) reject(format string, arguments ...any) {
	if ledger.wrong == nil {
		ledger.wrong = fmt.Errorf("wrong answer: "+format, arguments...)
	}
}

func (ledger *ledger) verdict() error {
	ledger.lock.Lock()
	defer ledger.lock.Unlock()
	return ledger.wrong
}
