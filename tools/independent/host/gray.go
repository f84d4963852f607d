package host

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"independent/record"
)

// Gray faults leave a machine alive but unwell. Each shows that it took hold, or the scenario fails.

const graySpan = 8 * time.Second

// Ailment afflicts a machine until it is cured. The cure says whether the machine ever felt it.
type Ailment struct {
	name    string
	afflict func(machine []*Node) (cure func() (wasFelt bool))
}

var (
	SlowNode   = Ailment{"runs a fifth of the time", func(m []*Node) func() bool { return stutter(m, 10*time.Millisecond, 40*time.Millisecond) }}
	SlowDisk   = Ailment{"takes 500 ms for a sync", func(m []*Node) func() bool { return delaySyncs(m, 500*time.Millisecond) }}
	StuckDisk  = Ailment{"finishes no sync", func(m []*Node) func() bool { return delaySyncs(m, time.Hour) }}
	SlowLinks  = Ailment{"sends its packets 100 ms late", func(m []*Node) func() bool { return delayPackets(m, 100*time.Millisecond) }}
	LossyLinks = Ailment{"loses 5% of its packets", func(m []*Node) func() bool { return losePackets(m, 5) }}
	BadLinks   = Ailment{"loses 30% of its packets", func(m []*Node) func() bool { return losePackets(m, 30) }}
	Mute       = Ailment{"hears the others, and is not heard", func(m []*Node) func() bool { return drop(from(m)) }}
	Deaf       = Ailment{"is heard, and hears no other", func(m []*Node) func() bool { return drop(to(m)) }}
)

// Afflict makes a machine that leads a shard of the role unwell. It is only one machine, so service must go on.
func Afflict(role string, ailment Ailment) Fault {
	return func(s *Saboteur) {
		machine := s.leadingMachine(role)
		fault := record.Fault{Name: machine[0].Machine + " " + ailment.name, Unwell: machine[0].Machine, Tolerated: true}
		s.ail(machine, ailment, func() { s.hold(fault, graySpan) })
	}
}

// CrashBeside kills a shard's leader while a follower is unwell, so that the follower's vote and disk must do.
func CrashBeside(role string, ailment Ailment) Fault {
	return func(s *Saboteur) {
		machines := s.copyset(s.anyShard(role))
		leader, unwell := machines[0], machines[1]
		s.ail(unwell, ailment, func() {
			s.hold(record.Fault{Name: unwell[0].Machine + " " + ailment.name}, 2*time.Second)
			s.crash("kill "+leader[0].Machine+" beside it", leader, false, 3*time.Second, nil)
		})
	}
}

// StickTwoDisks leaves all three of a shard's machines running and talking, and only one able to save anything.
func StickTwoDisks(role string, isLeaderSound bool, ailment Ailment) Fault {
	return func(s *Saboteur) {
		shard := s.anyShard(role)
		machines := s.copyset(shard)
		stuck := slices.Concat(machines[:2]...)
		if isLeaderSound {
			stuck = slices.Concat(machines[1:]...)
		}
		s.ail(stuck, ailment, func() {
			s.hold(record.Fault{Name: fmt.Sprint("no sync finishes on ", machinesOf(stuck)), Unavailable: s.withoutQuorum(stuck)}, 3*time.Second)
		})
	}
}

// CutOneLink drops what a shard's leader sends to one follower. Nothing is promised of service meanwhile.
func CutOneLink(role string) Fault {
	return func(s *Saboteur) {
		machines := s.copyset(s.anyShard(role))
		leader, follower := machines[0], machines[1]
		unheard := Ailment{"is not heard by " + follower[0].Machine, func(m []*Node) func() bool { return drop(between(m, follower)) }}
		s.ail(leader, unheard, func() {
			s.hold(record.Fault{Name: leader[0].Machine + " " + unheard.name, Unwell: leader[0].Machine}, 4*time.Second)
		})
	}
}

func (s *Saboteur) ail(nodes []*Node, ailment Ailment, meanwhile func()) {
	cure := ailment.afflict(nodes)
	meanwhile()
	if !cure() {
		s.Client.Defect("nothing shows that %s %s", nodes[0].Machine, ailment.name)
	}
}

func freeze(nodes []*Node) (cure func() bool) {
	signal(nodes, syscall.SIGSTOP)
	return func() bool {
		signal(nodes, syscall.SIGCONT)
		return isAlive(nodes[0].Pid)
	}
}

// stutter lets nodes run and stops them, in turn.
func stutter(nodes []*Node, running, stopped time.Duration) (cure func() bool) {
	done := make(chan struct{})
	go func() {
		for {
			signal(nodes, syscall.SIGSTOP)
			time.Sleep(stopped)
			signal(nodes, syscall.SIGCONT)
			select {
			case <-done:
				return
			case <-time.After(running):
			}
		}
	}()
	return func() bool {
		done <- struct{}{}
		return isAlive(nodes[0].Pid)
	}
}
