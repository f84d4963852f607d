package judge

import (
	"fmt"
	"testing"
	"time"

	. "independent/record"
)

const second = time.Second

// crowdedRecord adds two clients a second, from 10 s to 20 s, who all find the flight sold out.
func crowdedRecord(fault Fault) *Record {
	r := honestRecord()
	for at := 10 * second; at < 20*second; at += second / 2 {
		id := fmt.Sprint("k", at.Milliseconds())
		reply := &Reply{ID: id, Status: "failed", Reason: "sold_out", Shards: allShards[:3]}
		exchanges := []Exchange{{Sent: at, Answered: at + 10*ms, Status: 200, Reply: reply}}
		r.Checkouts = append(r.Checkouts, &Checkout{ID: id, Orders: []Order{{Traveler: id, Card: id, Flight: "f", Seats: 1}}, Exchanges: exchanges})
		r.Books["cart"] = append(r.Books["cart"], Line{Checkout: id, Traveler: id})
	}
	fault.From, fault.Until, fault.Harmless = 10*second, 15*second, true
	r.Faults = []Fault{fault, {Until: 30 * second, Unnoted: true}}
	return r
}

func TestEachDoctoredSurgeOrBadLinkBreaksItsRule(t *testing.T) {
	var r *Record
	at := func(seconds int) *Exchange { return &r.Checkouts[2+2*(seconds-10)].Exchanges[0] }
	refuse := func(sent Time) {
		r.Checkouts[2].Exchanges = append(r.Checkouts[2].Exchanges, Exchange{Sent: sent, Answered: sent + ms, Status: 503})
	}
	elect := func() {
		r.Views = append(r.Views, View{Sent: 13 * second, Answered: 13 * second, Shards: []Shard{{Name: "car/0", Incarnation: 2}}})
	}
	room := Fault{Surge: &Surge{Times: 0.5, Span: 5 * second, Highest: 4}}
	overload := Fault{Surge: &Surge{Times: 1, Span: 5 * second, Highest: 2, Goodput: 0.85}}
	for _, doctored := range []struct {
		story  string
		fault  Fault
		rule   Rule
		doctor func()
	}{
		{"a cluster with room refuses", room, HasRoom, func() { refuse(12 * second) }},
		{"the clients fall behind", room, Conduct, func() { r.Faults[0].Surge = &Surge{Times: 3, Span: 5 * second, Highest: 4} }},
		{"an overload deposes a leader", overload, BusyIsWell, elect},
		{"so does the search for the limit", Fault{Calm: true}, BusyIsWell, elect},
		{"an overload rolls work back", overload, BusyIsWell, func() { at(12).Reply.Rollbacks = 1 }},
		{"goodput falls", overload, NoCollapse, func() { at(12).Answered, at(13).Answered = 16*second, 16*second }},
		{"a backlog stays", overload, Recovers, func() { at(14).Answered = 25 * second }},
		{"refusals outlast the backlog", overload, Recovers, func() { refuse(18 * second) }},
		{"a bad link keeps a client", Fault{BadLink: true}, GoesRound, func() { at(13).Answered += second }},
		{"it keeps an early one past its grace", Fault{BadLink: true}, GoesRound, func() { at(10).Answered += 3 * second }},
		{"its mending gets one refused", Fault{BadLink: true}, GoesRound, func() { refuse(16 * second) }},
	} {
		r = crowdedRecord(doctored.fault)
		if broken := Judge(r).Broken; len(broken) > 0 {
			t.Errorf("before %s, the judge found %v", doctored.story, broken)
		}
		doctored.doctor()
		if broken := Judge(r).Broken; len(broken[doctored.rule]) == 0 {
			t.Errorf("%s, and the judge found only %v", doctored.story, broken)
		}
	}
}

func TestOnlyARealHarmMayCloseAPayment(t *testing.T) {
	pause, kill := Fault{From: 2005 * ms, Until: 4 * second, Harmless: true}, Fault{From: second, Until: 1500 * ms}
	for _, story := range []struct {
		faults []Fault
		isFair bool
	}{{[]Fault{pause, {Until: 9 * second, Unnoted: true}}, false}, {[]Fault{kill}, true}, {[]Fault{kill, pause}, true}} {
		r := honestRecord()
		*r.Checkouts[0].Exchanges[0].Reply = Reply{ID: "a", Status: "failed", Reason: "payment_unresolved", Shards: allShards[:9]}
		r.Gateway["a"], r.Faults = []Call{{Arrived: 2010 * ms, Decision: "closed"}}, story.faults
		if objections := Judge(r).Broken[NobodyLoses]; story.isFair != (len(objections) == 0) {
			t.Errorf("with %+v, the judge found %v", story.faults, objections)
		}
	}
}
