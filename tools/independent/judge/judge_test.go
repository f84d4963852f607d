package judge

import (
	"slices"
	"strings"
	"testing"
	"time"

	. "independent/record"
)

const ms = time.Millisecond

var allShards = []string{
	"checkout/0", "cart/0", "seat-hold/0", "pricing/0", "fraud/0", "loyalty/0", "hotel/0", "car/0", "payment/0", "confirmation/0",
}

// honestRecord has Ada book both seats of a flight, and Bob find it sold out.
func honestRecord() *Record {
	booked := func() *Reply {
		return &Reply{ID: "a", Status: "confirmed", Seats: []int{1, 2}, Amount: 190, Booking: "X", Shards: allShards}
	}
	refused := &Reply{ID: "b", Status: "failed", Reason: "sold_out", Shards: allShards[:3]}
	view := func(at Time) View {
		view := View{Sent: at, Answered: at}
		for _, name := range allShards {
			view.Shards = append(view.Shards, Shard{Name: name, Incarnation: 1, Replicas: []string{"n"}, CaughtUp: true})
		}
		return view
	}
	return &Record{
		Flush: 8 * ms,
		Checkouts: []*Checkout{
			{ID: "a", Orders: []Order{{Traveler: "ada", Card: "visa", Flight: "f", Seats: 2, Points: 10}}, Exchanges: []Exchange{
				{Sent: 2000 * ms, Answered: 2020 * ms, Status: 200, Reply: booked()},
				{Sent: 5000 * ms, Answered: 5010 * ms, Order: Poll, Status: 200, Reply: booked()},
			}},
			{ID: "b", Orders: []Order{{Traveler: "bob", Card: "amex", Flight: "f", Seats: 1}}, Exchanges: []Exchange{
				{Sent: 3000 * ms, Answered: 3010 * ms, Async: true, Status: 202, Reply: &Reply{ID: "b", Status: "running"}},
				{Sent: 3020 * ms, Answered: 3030 * ms, Order: Poll, Status: 200, Reply: refused},
			}},
		},
		Stock: map[string]*Stock{"flights/f": {
			Capacity: 2,
			Writes:   []PriceWrite{{Sent: 0, Confirmed: 10 * ms, Price: 70}, {Sent: 20 * ms, Confirmed: 30 * ms, Price: 100}},
			Reads:    []StockRead{{Sent: 2500 * ms, Answered: 2510 * ms, Capacity: 2, Price: 100, Held: 2}, {Sent: 6000 * ms, Answered: 6010 * ms, Capacity: 2, Price: 100, Held: 2}},
		}},
		Balances: map[string][]BalanceRead{"ada": {{Sent: 2500 * ms, Answered: 2510 * ms, Points: 990}, {Sent: 6000 * ms, Answered: 6010 * ms, Points: 990}}},
		Gateway: map[string][]Call{"a": {
			{Arrived: 2010 * ms, Decision: "approved", Charge: &Charge{Checkout: "a", Card: "visa", Flight: "f", Amount: 190, Seats: []int{1, 2}}},
		}},
		Books: map[string][]Line{
			"cart":         {{Checkout: "a", Traveler: "ada"}, {Checkout: "b", Traveler: "bob"}},
			"seat-hold":    {{Checkout: "a", Flight: "f", Seats: []int{1, 2}}},
			"pricing":      {{Checkout: "a", Fare: 200}},
			"fraud":        {{Checkout: "a", Card: "visa"}},
			"loyalty":      {{Checkout: "a", Traveler: "ada", Points: 10}},
			"payment":      {{Checkout: "a", Amount: 190, Status: "approved"}},
			"confirmation": {{Checkout: "a", Booking: "X"}},
		},
		Views: []View{view(0), view(9000 * ms)},
	}
}

func TestAnHonestRecordPasses(t *testing.T) {
	if broken := Judge(honestRecord()).Broken; len(broken) > 0 {
		t.Fatal(broken)
	}
}

// carried has these shards lose their followers, in a cluster that logs once.
func carried(until Time, shards ...string) []Fault {
	return []Fault{{Until: until, Unavailable: shards, Carried: shards}}
}

func TestACarriedStepNeedsNoQuorumOfItsOwnShard(t *testing.T) {
	r := honestRecord()
	r.Faults = carried(2500*ms, "fraud/0", "confirmation/0")
	if broken := Judge(r).Broken; len(broken) > 0 {
		t.Fatal(broken)
	}
}

func TestEachDoctoredRecordBreaksItsRule(t *testing.T) {
	var r *Record
	var ada, bob []Exchange
	var flight *Stock
	for _, doctored := range []struct {
		story  string
		rule   Rule
		doctor func()
	}{
		{"an outcome changes", NeverUndone, func() { ada[1].Reply.Booking = "Y" }},
		{"an ended checkout runs again", NeverUndone, func() { ada[1].Reply = &Reply{ID: "a", Status: "running"} }},
		{"an ended checkout vanishes", NeverUndone, func() { ada[1].Status, ada[1].Reply = 404, nil }},
		{"the order that ran gets a conflict", NeverUndone, func() { ada[1] = Exchange{Sent: 5000 * ms, Answered: 5010 * ms, Status: 409} }},
		{"a charge names other seats", NeverUndone, func() { r.Gateway["a"][0].Charge.Seats = []int{2, 3} }},
		{"a charge has no checkout", NeverUndone, func() { r.Gateway["ghost"] = r.Gateway["a"] }},
		{"a booking has no charge", NeverUndone, func() { delete(r.Gateway, "a") }},
		{"a closed charge is booked", NeverUndone, func() { r.Gateway["a"][0].Decision = "closed" }},
		{"a charge beats the flush", NeverEarly, func() { r.Gateway["a"][0].Arrived = 2003 * ms }},
		{"a reply beats the flush of the gateway's answer", NeverEarly, func() { r.Gateway["a"][0].Arrived = 2017 * ms }},
		{"an acknowledgement beats the flush", NeverEarly, func() { bob[0].Answered = 3002 * ms }},
		{"a charge passes a dead shard", NeverEarly, func() { r.Faults = []Fault{{Until: 2015 * ms, Unavailable: []string{"fraud/0"}}} }},
		{"a charge passes the shard that should carry its steps", NeverEarly, func() { r.Faults = carried(2015*ms, "fraud/0", "payment/0") }},
		{"a reply passes the home that should carry its steps", NeverEarly, func() { r.Faults = carried(2500*ms, "checkout/0") }},
		{"a failure passes a shard whose step nothing carries", NeverEarly, func() { r.Faults = carried(3500*ms, "cart/0") }},
		{"a charge passes a dead shard behind a carried one", NeverEarly, func() {
			r.Faults = carried(2015*ms, "cart/0")
			r.Faults[0].Unavailable = []string{"cart/0", "fraud/0"}
		}},
		{"an acknowledged checkout never ends", Ends, func() { bob[1].Reply = bob[0].Reply }},
		{"a card is charged twice", ChargedOnce, func() { r.Gateway["a"] = append(r.Gateway["a"], r.Gateway["a"][0]) }},
		{"a failed checkout keeps a room", ExactBooks, func() { r.Books["hotel"] = []Line{{Checkout: "b", Hotel: "h"}} }},
		{"a rolled-back checkout leaves a trace", ExactBooks, func() { r.Books["car"] = []Line{{Checkout: "ghost", Car: "c"}} }},
		{"a service forgets a checkout", ExactBooks, func() { r.Books["fraud"] = nil }},
		{"a step is done twice", ExactBooks, func() { r.Books["fraud"] = append(r.Books["fraud"], r.Books["fraud"]...) }},
		{"a booked seat is not held", ExactBooks, func() { flight.Reads[1].Held = 1 }},
		{"points are taken twice", ExactBooks, func() { r.Balances["ada"][1].Points = 980 }},
		{"a seat is sold twice", ExactBooks, func() { ada[0].Reply.Seats[1], r.Books["seat-hold"][0].Seats[1] = 1, 1 }},
		{"a bystander is rolled back", NoBystanders, func() { bob[1].Reply.Rollbacks = 1 }},
		{"a bystander is rolled back before any view", NoBystanders, func() { bob[1].Reply.Rollbacks, r.Views = 1, r.Views[1:] }},
		{"a bystander is rolled back after every view", NoBystanders, func() { bob[1].Reply.Rollbacks, r.Views = 1, r.Views[:1] }},
		{"a crash meets no bystander", NoBystanders, func() { r.Faults = []Fault{{From: 7000 * ms, Until: 8000 * ms, Crash: &Crash{}}} }},
		{"a bystander waits for a dead shard", OthersGoOn, func() {
			r.Faults = []Fault{{From: 2900 * ms, Until: 3015 * ms, Unavailable: []string{"cart/1"}, Crash: &Crash{}}}
		}},
		{"no view shows which shards stalled", ShortStalls, func() { r.Faults, r.Views = []Fault{{Until: 4000 * ms, Stall: 3000 * ms}}, nil }},
		{"a flight with room is sold out", RightAnswer, func() { flight.Capacity = 3 }},
		{"a free seat is taken", RightAnswer, func() { bob[1].Reply.Reason = "seat_taken" }},
		{"a fraudulent card passes", RightAnswer, func() { r.Checkouts[0].Orders[0].Card = "fraud-1" }},
		{"an old price is charged", RightAnswer, func() { flight.Writes[0].Price, flight.Writes[1].Price = 100, 70 }},
		{"a read misses a booking", FreshReads, func() { flight.Reads[0].Held = 0 }},
		{"a read misses spent points", FreshReads, func() { r.Balances["ada"][0].Points = 1000 }},
		{"a read shows an old price", FreshReads, func() { flight.Reads[0].Price = 70 }},
		{"a checkout waits for a dead machine", KeepsServing, func() {
			r.Faults, r.Views[0].Sent = []Fault{{From: 1500 * ms, Until: 2015 * ms, Tolerated: true}}, 2500*ms
		}},
		{"a healthy machine's ingress only refuses", KeepsServing, func() {
			r.Faults = []Fault{{From: 7000 * ms, Until: 9500 * ms, Tolerated: true}}
			for _, machine := range slices.Repeat([]string{"faulty", "healthy"}, 20) {
				refusal := Exchange{Sent: 8000 * ms, Answered: 8010 * ms, Machine: machine, Order: Poll, Status: 503}
				r.Checkouts[0].Exchanges = append(r.Checkouts[0].Exchanges, refusal)
			}
		}},
		{"a drain rolls work back", CalmChanges, func() {
			r.Faults = []Fault{{From: 2005 * ms, Until: 2500 * ms, Planned: true}}
			ada[0].Reply.Rollbacks, ada[1].Reply.Rollbacks = 1, 1
		}},
		{"a key moves to another shard's child", NeverUndone, func() {
			r.Views[1].Shards = append(r.Views[1].Shards, Shard{Name: "cart/3", SplitFrom: "cart/1"})
			ada[1].Reply.Shards = slices.Concat(allShards[:1], []string{"cart/3"}, allShards[2:])
		}},
		{"a shard stops for too long", ShortStalls, func() { r.Faults = []Fault{{From: 1700 * ms, Until: 4000 * ms, Stall: 300 * ms}} }},
		{"a refusal comes late", ShortStalls, func() { r.Faults = []Fault{{From: 1700 * ms, Until: 4000 * ms, Deadline: 15 * ms}} }},
		{"another shard's overload gets a checkout refused", OthersGoOn, func() {
			r.Faults = []Fault{{From: 1000 * ms, Until: 8000 * ms, Swamped: "hotel/1"}}
			r.Checkouts[0].Exchanges = append(ada, Exchange{Sent: 1500 * ms, Answered: 1501 * ms, Status: 503})
		}},
		{"a swamped shard refuses nothing", ShortStalls, func() { r.Faults = []Fault{{From: 1000 * ms, Until: 8000 * ms, Swamped: "hotel/1"}} }},
		{"a booking code is another part's", RightAnswer, func() { r.OtherBookings = []string{"X"} }},
		{"a restore sends a charge again", ChargedOnce, func() { r.Backup, r.Gateway["a"] = ms, append(r.Gateway["a"], r.Gateway["a"][0]) }},
		{"a restore forgets a charge from before the backup", NeverUndone, func() { r.Backup, r.Gateway["ghost"] = 4000*ms, r.Gateway["a"] }},
		{"a request hangs", KeepsServing, func() { ada[1] = Exchange{TimedOut: true} }},
		{"a dead replica counts as caught up", HonestHealth, func() { r.Faults = []Fault{{From: 7000 * ms, Until: 9500 * ms, Dead: []string{"n"}}} }},
		{"a replica that is cut off counts as caught up", HonestHealth, func() {
			r.Faults = []Fault{{From: 1000 * ms, Until: 9500 * ms, Behind: []string{"n"}}}
		}},
		{"half of the checkouts are in doubt", FewInDoubt, func() {
			*ada[0].Reply = Reply{ID: "a", Status: "failed", Reason: "payment_unresolved", Shards: allShards[:9]}
			r.Gateway["a"] = []Call{{Arrived: 2010 * ms, Decision: "closed"}}
		}},
		{"a node exits", Conduct, func() { r.Defects = []string{"n exited unasked"} }},
	} {
		r = honestRecord()
		ada, bob, flight = r.Checkouts[0].Exchanges, r.Checkouts[1].Exchanges, r.Stock["flights/f"]
		doctored.doctor()
		if broken := Judge(r).Broken; len(broken[doctored.rule]) == 0 {
			t.Errorf("%s, and the judge found only %v", doctored.story, broken)
		}
	}
}

// Every shard changes leader in these stories, so only the rule for a lone crash can object.
func TestACrashMayRollBackOnlyWhatUsedItsUnsavedWork(t *testing.T) {
	for _, crash := range []struct {
		story          string
		at             Time
		led            string
		isRollbackFair bool
	}{
		{"the dead node led one of the checkout's shards", 2005 * ms, "fraud/0", true},
		{"it led only another shard", 2005 * ms, "fraud/1", false},
		{"it was dead before the checkout began", 1900 * ms, "fraud/0", false},
		{"the charge had left, so its step was durable", 2015 * ms, "fraud/0", false},
		{"the charge had left, and its step came after that", 2015 * ms, "confirmation/0", true},
	} {
		r := honestRecord()
		r.Checkouts[0].Orders[0].Points = 0
		for _, e := range r.Checkouts[0].Exchanges {
			e.Reply.Rollbacks = 1
		}
		for index := range r.Views[1].Shards {
			r.Views[1].Shards[index].Incarnation++
		}
		r.Faults = []Fault{{From: crash.at, Until: 4000 * ms, Crash: &Crash{Struck: crash.at, Led: []string{crash.led}}}}
		objections := Judge(r).Broken[NoBystanders]
		if slices.ContainsFunc(objections, func(text string) bool { return strings.HasPrefix(text, "a, ") }) == crash.isRollbackFair {
			t.Errorf("%s, and the judge found %v", crash.story, objections)
		}
	}
}
