// Package judge checks a record against the promises. It sees nothing but the record.
package judge

import (
	"fmt"
	"slices"

	"independent/record"
)

// Rule names a promise, by its number in docs/concepts/guarantees.md where it has one.
type Rule string

const (
	NeverUndone  Rule = "1, 4, 7: nothing shown is undone"
	NeverEarly   Rule = "1, 5: nothing is released before it is durable"
	Ends         Rule = "2: acknowledged checkouts end"
	ChargedOnce  Rule = "2: at most one charge"
	ExactBooks   Rule = "3, 7: books and stock match the outcomes"
	NoBystanders Rule = "6: only dependent work is rolled back"
	RightAnswer  Rule = "8: every answer is right"
	FreshReads   Rule = "contract: reads show all confirmed changes"
	KeepsServing Rule = "contract: service goes on"
	HonestHealth Rule = "contract: caught_up"
	ShortStalls  Rule = "guarantees: what stalls, and for how long"
	OthersGoOn   Rule = "guarantees: one shard's trouble spares the others"
	CalmChanges  Rule = "growing: planned changes lose no work"
	FewInDoubt   Rule = "contract: at most 1% unresolved"
	NobodyLoses  Rule = "overload: no payment is lost unless something dies"
	HasRoom      Rule = "overload: a cluster with room refuses nobody"
	BusyIsWell   Rule = "overload: load alone costs no election or rollback"
	NoCollapse   Rule = "overload: more load never gets less done"
	Recovers     Rule = "overload: the cluster recovers by itself"
	GoesRound    Rule = "guarantees: one bad link keeps nobody waiting"
	Conduct      Rule = "contract: form of replies, and nodes' conduct"
)

type Verdict struct {
	Broken map[Rule][]string
	Counts map[string]int
	Notes  []string
}

type trial struct {
	*record.Record
	Verdict
	stories []*story          // of the checkouts that ended
	parents map[string]string // of the shards that were split off
}

// story is what became of one checkout.
type story struct {
	*record.Checkout
	order   record.Order  // the one that won the id
	outcome *record.Reply // as first seen
	began   record.Time   // the first PUT was sent
	ended   record.Time   // the outcome was first seen
	reached int           // its last step, from 1 to 9
}

func (s *story) isConfirmed() bool { return s.outcome.Status == "confirmed" }

func Judge(r *record.Record) Verdict {
	t := &trial{Record: r, Verdict: Verdict{Broken: map[Rule][]string{}, Counts: map[string]int{}}}
	for _, defect := range r.Defects {
		t.fail(Conduct, "%s", defect)
	}
	t.findSplits()
	t.checkReplies()
	t.checkGateway()
	t.checkBooks()
	t.checkStock()
	t.checkFaults()
	t.checkRollbacks()
	t.checkHarmless()
	t.countRates()
	if t.Counts["confirmed"] == 0 {
		t.fail(KeepsServing, "nothing was confirmed")
	}
	return t.Verdict
}

func (t *trial) fail(rule Rule, format string, arguments ...any) {
	t.Broken[rule] = append(t.Broken[rule], fmt.Sprintf(format, arguments...))
}

func sameSeats(a, b []int) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}
