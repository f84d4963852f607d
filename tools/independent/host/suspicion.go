package host

import (
	"fmt"
	"slices"
	"time"

	"independent/record"
)

// In these nothing dies, and no machine is out of reach for over three seconds.

var (
	Frozen = Ailment{"is frozen", freeze}
	CutOff = Ailment{"is cut off", func(m []*Node) func() bool { return cut(m, true) }}
)

// Briefly afflicts a machine that leads a payment shard, and cures it on time whatever its checkouts do.
func Briefly(ailment Ailment, span time.Duration) Fault {
	return func(s *Saboteur) {
		machine := s.leadingMachine("payment")
		fault := record.Fault{Name: fmt.Sprint(machine[0].Machine, " ", ailment.name, " for ", span), Harmless: true}
		s.ail(machine, ailment, func() { s.hold(fault, span) })
	}
}

// Flaw gives the packets between two addresses that are lost.
type Flaw struct {
	name    string
	matches func(there, back string) []string
}

var (
	Severed = Flaw{"is cut", func(there, back string) []string { return []string{there, back} }}
	OneWay  = Flaw{"is cut one way", func(there, _ string) []string { return []string{there} }}
	Lossy   = Flaw{"loses 30% of its packets", func(there, back string) []string { return []string{there + byChance(30), back + byChance(30)} }}
)

// BadLink harms the link between the leaders of two shards, of services that a checkout visits in turn.
func BadLink(first, next string, flaw Flaw) Fault {
	return func(s *Saboteur) {
		for range 1000 {
			if a, b := s.leadingMachine(first), s.leadingMachine(next); !slices.Equal(a, b) {
				s.harmLink(a, b, flaw)
				return
			}
		}
		s.Client.Defect("one machine leads all of %s and %s", first, next)
	}
}

// BadLinkToFollower harms the link between a shard's leader and one of its followers.
func BadLinkToFollower(role string, flaw Flaw) Fault {
	return func(s *Saboteur) {
		machines := s.copyset(s.anyShard(role))
		s.harmLink(machines[0], machines[1], flaw)
	}
}

func (s *Saboteur) harmLink(a, b []*Node, flaw Flaw) {
	name := "to " + b[0].Machine + " " + flaw.name
	ailment := Ailment{name, func([]*Node) func() bool { return drop(flaw.matches(between(a, b), between(b, a))...) }}
	s.ail(a, ailment, func() {
		s.hold(record.Fault{Name: "the link from " + a[0].Machine + " " + name, Harmless: true, BadLink: true}, graySpan)
	})
}
