package host

import (
	"slices"
	"time"

	"independent/record"
)

// CrashMachine kills a machine that leads a shard of the role, and has the judge account for every rollback.
func CrashMachine(role string) Fault {
	return func(s *Saboteur) {
		if s.awaitStillLeaders() {
			machine := s.leadingMachine(role)
			s.crashAlone("kill "+machine[0].Machine, machine)
		}
	}
}

// CrashCopyset does the same with all three machines of a shard, so that its unsaved work survives nowhere.
func CrashCopyset(role string) Fault {
	return func(s *Saboteur) {
		if s.awaitStillLeaders() {
			shard := s.anyShard(role)
			s.crashAlone("kill the three machines of "+shard.Name, slices.Concat(s.copyset(shard)...))
		}
	}
}

// The judge must know who led what at the instant of the crash, so no handover may be under way.
func (s *Saboteur) awaitStillLeaders() bool {
	hasSameLeader := func(a, b record.Shard) bool { return a.Incarnation == b.Incarnation && a.Leader == b.Leader }
	isStill := within(time.Minute, func() bool {
		before := slices.Clone(s.shards)
		time.Sleep(3 * time.Second)
		return s.awaitCaughtUp() && slices.EqualFunc(before, s.shards, hasSameLeader)
	})
	if !isStill {
		s.Client.Defect("leaders kept changing for a minute without faults, until %v", record.Now())
	}
	return isStill
}

func (s *Saboteur) crashAlone(name string, nodes []*Node) {
	// Long enough for a bystander's client to get past three dead ingresses, twice.
	const span = 10 * time.Second
	crash := &record.Crash{Struck: record.Now()}
	kill(nodes)
	for _, shard := range s.shards {
		if slices.Contains(names(nodes), shard.Leader) {
			crash.Led = append(crash.Led, shard.Name)
		}
	}
	stopped := s.withoutQuorum(nodes)
	s.hold(record.Fault{Name: name, Dead: names(nodes), Unavailable: stopped, Tolerated: len(stopped) == 0, Crash: crash}, span)
	s.start(nodes)
}
