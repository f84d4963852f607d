package traffic

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"independent/record"
)

var services = []string{"cart", "seat-hold", "pricing", "fraud", "loyalty", "hotel", "car", "payment", "confirmation"}

// Stop ends the load. Call it once the last fault is mended: the checkouts then have a minute to end.
func (l *Load) Stop() {
	l.stopped.Store(true)
	l.deadline.Store(int64(record.Now() + time.Minute))
	l.workers.Wait()
}

// Audit reads back every checkout, all stock, balances and books, and returns the whole record.
func (l *Load) Audit(gateway *Gateway) *record.Record {
	r := l.record
	l.watchCluster()
	// A long run takes over the minute to read back, so those go first that have yet to show that they ended in it.
	for _, checkouts := range [][]*record.Checkout{l.checkoutsThatEnded(false), l.checkoutsThatEnded(true)} {
		inParallel(checkouts, 2000, func(checkout *record.Checkout) { (&shopper{load: l, checkout: checkout}).awaitOutcome() })
	}
	inParallel(l.paths, 256, func(path string) {
		l.noteStock(path, l.client.insist(request{method: "GET", path: "/v1/" + path}))
	})
	inParallel(l.spenders(), 1000, func(traveler string) {
		l.noteBalance(traveler, l.client.insist(request{method: "GET", path: "/v1/travelers/" + traveler}))
	})
	l.watchCluster()
	l.client.awaitOtherParts()
	inParallel(services, len(services), l.readBook)
	r.Gateway, r.Defects = gateway.log(), l.client.defects
	return r
}

// SeeEnds waits for all checkouts so far, and looks up those whose clients left. The load goes on meanwhile.
func (l *Load) SeeEnds() {
	l.mutex.Lock()
	earlier := slices.Clone(l.record.Checkouts)
	l.mutex.Unlock()
	began := record.Now()
	for l.HasShoppersFrom(began) {
		if time.Sleep(20 * time.Millisecond); record.Now() > began+time.Minute {
			l.client.Defect("checkouts from before %v had not ended a minute later", began)
			return
		}
	}
	left := slices.DeleteFunc(earlier, func(checkout *record.Checkout) bool { return !checkout.Abandoned })
	inParallel(left, 100, func(checkout *record.Checkout) { (&shopper{load: l, checkout: checkout}).awaitOutcome() })
}

func (l *Load) spenders() (travelers []string) {
	seen := map[string]bool{}
	for _, checkout := range l.record.Checkouts {
		for _, order := range checkout.Orders {
			if order.Points > 0 && !seen[order.Traveler] {
				seen[order.Traveler] = true
				travelers = append(travelers, order.Traveler)
			}
		}
	}
	return travelers
}

func (l *Load) checkoutsThatEnded(hasEnded bool) (checkouts []*record.Checkout) {
	showsEnd := func(e record.Exchange) bool { return e.Reply != nil && e.Reply.Status != "running" }
	for _, checkout := range l.record.Checkouts {
		if slices.ContainsFunc(checkout.Exchanges, showsEnd) == hasEnded {
			checkouts = append(checkouts, checkout)
		}
	}
	return checkouts
}

func (l *Load) readBook(service string) {
	part := l.client.part
	a := l.client.insistWith(request{method: "GET", path: "/v1/records/" + service}, part.bookPatience())
	own, others := part.separate(a.body)
	lines, err := parseBook(own)
	if err != nil {
		l.client.Defect("records of %s: status %d, and %v", service, a.status, err)
	}
	if service == "confirmation" {
		// The last line is among the part's own, so its absence here is no error.
		bookings, _ := parseBook(others)
		for _, line := range bookings {
			l.record.OtherBookings = append(l.record.OtherBookings, line.Booking)
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.record.Books[service] = lines
}

func parseBook(text []byte) (lines []record.Line, err error) {
	for decoder := json.NewDecoder(bytes.NewReader(text)); ; {
		var line struct {
			record.Line
			End bool
		}
		if err := decoder.Decode(&line); err != nil {
			return lines, fmt.Errorf("no last line: %w", err)
		}
		if line.End && !decoder.More() {
			return lines, nil
		}
		lines = append(lines, line.Line)
	}
}
