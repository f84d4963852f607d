package host

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"independent/record"
)

const outage = 1500 * time.Millisecond

// Fault does some harm and mends it.
type Fault func(*Saboteur)

func KillLeader(role string) Fault {
	return func(s *Saboteur) {
		shard := s.anyShard(role)
		s.crash("kill the leader of "+shard.Name, s.named(shard.Leader), true, 2*time.Second, nil)
	}
}

func KillShard(role string) Fault {
	return func(s *Saboteur) {
		shard := s.anyShard(role)
		s.crash("kill all of "+shard.Name, s.named(shard.Replicas...), role == "coordinator", 2*time.Second, nil)
	}
}

// KillDuringRollback kills a second shard, and the first again, while the first is recovering.
func KillDuringRollback(first, second string) Fault {
	return func(s *Saboteur) {
		a, b := s.anyShard(first), s.anyShard(second)
		for _, shard := range []record.Shard{a, b, a} {
			s.crash("kill all of "+shard.Name+", overlapping", s.named(shard.Replicas...), false, 100*time.Millisecond, nil)
			time.Sleep(200*time.Millisecond + rand.N(600*time.Millisecond))
		}
	}
}

func KillMachine(s *Saboteur) {
	s.crash("kill a machine", s.machines("payment")[0], true, 2*time.Second, nil)
}

func KillEverything(s *Saboteur) { s.crash("kill everything", s.Nodes, false, outage, nil) }

func EmptyMachine(s *Saboteur) {
	machine := s.machines("seat-hold")[0]
	s.crash("kill a machine and empty its disks", machine, true, 2*time.Second, func() { emptyDisks(machine) })
}

func CorruptMachine(s *Saboteur) {
	machine := s.machines("payment")[0]
	hasMetDamage := s.watchLogs(machine, `(?i)(WARN|ERROR).*(checksum|damaged|corrupt\b|corrupted)`)
	s.crash("kill a machine and corrupt its disks", machine, true, 2*time.Second, func() { corruptDisks(machine) })
	if !within(10*time.Second, hasMetDamage) {
		s.Client.Defect("no node of %s logged the damage to its disk", machine[0].Machine)
	}
}

func KillEverythingAndEmptyMachine(s *Saboteur) {
	machine := s.machines("payment")[0]
	s.crash("kill everything and empty a machine's disks", s.Nodes, false, outage, func() { emptyDisks(machine) })
}

func KillEverythingAndAgeMachine(s *Saboteur) {
	if machine, ok := s.copyMachine(); ok {
		s.crash("kill everything and give a machine old disks", s.Nodes, false, outage, func() { putBackDisks(machine) })
	}
}

func (s *Saboteur) copyMachine() ([]*Node, bool) {
	machine := s.machines("checkout")[0]
	s.crash("kill a machine and copy its disks", machine, false, 0, func() { copyDisks(machine) })
	return machine, s.AwaitHealth()
}

// Amnesia lets two of three machines save work, then takes one away and gives the other old or empty disks.
// The forgetful one and the one that missed the work are a majority, and must not act as one.
func Amnesia(hasOldDisks bool) Fault {
	return func(s *Saboteur) {
		forgetful, forget, disks := s.machines("payment")[0], emptyDisks, "empty"
		if hasOldDisks {
			var ok bool
			if forgetful, ok = s.copyMachine(); !ok {
				return
			}
			forget, disks = putBackDisks, "old"
		}
		others := slices.DeleteFunc(s.machines("payment"), func(machine []*Node) bool { return machine[0] == forgetful[0] })
		behind, witness := others[0], others[1]
		mend := cut(behind, true)
		s.hold(record.Fault{Name: "cut a machine off, so that it falls behind"}, 2*time.Second)
		kill(slices.Concat(forgetful, witness))
		forget(forgetful)
		s.start(forgetful)
		mend()
		name := "keep the only witness dead, beside a machine with " + disks + " disks"
		s.hold(record.Fault{Name: name, Dead: names(witness), Unavailable: s.withoutQuorum(s.Nodes)}, 3*time.Second)
		s.start(witness)
	}
}

func PauseLeader(role string, span time.Duration) Fault {
	return func(s *Saboteur) {
		shard := s.anyShard(role)
		s.pause("pause the leader of "+shard.Name, s.named(shard.Leader), span)
	}
}

// PauseFollowers leaves a leader running that can make nothing durable.
func PauseFollowers(role string) Fault {
	return func(s *Saboteur) {
		shard := s.anyShard(role)
		followers := slices.DeleteFunc(s.named(shard.Replicas...), func(n *Node) bool { return n.Name == shard.Leader })
		s.pause("pause the followers of "+shard.Name, followers, outage)
	}
}

func PauseMachine(s *Saboteur) { s.pause("pause a machine", s.machines("payment")[0], 4*time.Second) }

func (s *Saboteur) pause(name string, nodes []*Node, span time.Duration) {
	signal(nodes, syscall.SIGSTOP)
	time.Sleep(50 * time.Millisecond)
	s.hold(record.Fault{Name: name, Unavailable: s.withoutQuorum(nodes), Silences: true}, span)
	signal(nodes, syscall.SIGCONT)
}

func CutMachine(s *Saboteur) {
	defer cut(s.machines("seat-hold")[0], true)()
	s.hold(record.Fault{Name: "cut a machine off", Tolerated: true}, 3*time.Second)
}

func DeafenMachine(s *Saboteur) {
	defer cut(s.machines("payment")[0], false)()
	s.hold(record.Fault{Name: "cut a machine off, inbound only", Tolerated: true}, 3*time.Second)
}

// WithBadGateway has a fifth of the gateway's calls go wrong, before and during another fault.
func WithBadGateway(fault Fault) Fault {
	return func(s *Saboteur) {
		s.Gateway.MischiefPercent.Store(20)
		s.hold(record.Fault{Name: "make the gateway slow, fail and hang up"}, 2*time.Second)
		fault(s)
		s.Gateway.MischiefPercent.Store(0)
	}
}

// BehindSlowGateway lets charges queue up before another fault. The gateway takes each at once, so it leaves none in doubt.
func BehindSlowGateway(fault Fault) Fault {
	return func(s *Saboteur) {
		s.Gateway.DelayMs.Store(1000)
		s.hold(record.Fault{Name: "make the gateway take a second to answer"}, 4*time.Second)
		fault(s)
		s.Gateway.DelayMs.Store(0)
	}
}

// WithoutCoordinator applies another fault while all of the coordinator is dead.
func WithoutCoordinator(fault Fault) Fault {
	return func(s *Saboteur) {
		coordinator := s.where(func(n *Node) bool { return n.Role == "coordinator" })
		kill(coordinator)
		s.hold(record.Fault{Name: "kill the coordinator, for the next fault too", Dead: names(coordinator), Tolerated: true}, 2*time.Second)
		fault(s)
		s.start(coordinator)
	}
}
