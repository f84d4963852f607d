package traffic

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"slices"

	"independent/record"
)

const historiesAtATime = 300

// ended is a checkout whose client has its outcome.
type ended struct {
	checkout *record.Checkout
	outcome  record.Reply
}

// history is an answer of `GET /v1/runs/…`, which may not change once the run has ended.
type history struct {
	State, Status string
	Started       int64 `json:"started_unix_micros"`
	Ended         int64 `json:"ended_unix_micros"`
	Labels        map[string]string
	History       struct {
		Input, Output any
		Steps, Events []any
	}
}

// noteEnd keeps the checkouts of one order, once their shoppers have left.
func (l *Load) noteEnd(checkout *record.Checkout) {
	at := slices.IndexFunc(checkout.Exchanges, func(e record.Exchange) bool { return e.Reply != nil && e.Reply.Status != "running" })
	if at >= 0 && len(checkout.Orders) == 1 {
		l.ended = append(l.ended, ended{checkout, *checkout.Exchanges[at].Reply})
	}
}

// ReadHistories reads the histories that it has read before, which must be the same, and those of some newer checkouts.
// It also sends their orders again, and the judge compares the outcomes.
func (l *Load) ReadHistories() {
	l.mutex.Lock()
	for range min(historiesAtATime, len(l.ended)) {
		at := rand.N(len(l.ended))
		l.watched = append(l.watched, &watched{ended: l.ended[at]})
		l.ended[at], l.ended = l.ended[len(l.ended)-1], l.ended[:len(l.ended)-1]
	}
	l.mutex.Unlock()
	inParallel(l.watched, 100, l.readHistory)
}

type watched struct {
	ended
	first *history
}

func (l *Load) readHistory(w *watched) {
	(&shopper{load: l, checkout: w.checkout}).insist(0, false)
	a, now := l.client.insist(request{method: "GET", path: "/v1/runs/checkout/checkout/" + w.checkout.ID}), new(history)
	decoder := json.NewDecoder(bytes.NewReader(a.body))
	decoder.UseNumber()
	switch {
	case a.status != 200 || decoder.Decode(now) != nil:
		l.client.Defect("the history of %s: %d %s", w.checkout.ID, a.status, a.body)
	case w.first == nil:
		if w.first = now; !now.fits(w.checkout.Orders[0], w.outcome) {
			l.client.Defect("%+v ended as %+v, but its history is %s", w.checkout.Orders[0], w.outcome, a.body)
		}
		l.client.count("histories read")
	default:
		if !reflect.DeepEqual(now, w.first) {
			l.client.Defect("the history of %s was %+v, and is %+v", w.checkout.ID, w.first, now)
		}
		l.client.count("histories read again")
	}
}

func (h *history) fits(order record.Order, outcome record.Reply) bool {
	var input struct {
		Traveler, Card, Flight, Hotel, Car string
		Points                             int64
	}
	text, _ := json.Marshal(h.History.Input)
	output, _ := json.Marshal(h.History.Output)
	return json.Unmarshal(text, &input) == nil && input.Traveler == order.Traveler && input.Card == order.Card &&
		input.Flight == order.Flight && input.Hotel == order.Hotel && input.Car == order.Car && input.Points == order.Points &&
		h.Labels["traveler"] == order.Traveler && len(h.History.Steps) >= len(outcome.Shards)-1 &&
		bytes.Contains(output, text) && bytes.Contains(output, []byte(`"`+outcome.Booking+outcome.Reason+`"`))
}
