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

// KillShard kills the nodes of all its replicas, and so every other shard that they host.
func KillShard(role string) Fault {
	return func(s *Saboteur) {
		shard := s.anyShard(role)
		nodes := s.named(shard.Replicas...)
		s.crash("kill all of "+shard.Name, nodes, len(s.stoppedServices(nodes)) == 0, 2*time.Second, nil)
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
	s.crash("kill a machine", s.leadingMachine("payment"), true, 2*time.Second, nil)
}

func KillEverything(s *Saboteur) { s.crash("kill everything", s.Nodes, false, outage, nil) }

func EmptyMachine(s *Saboteur) {
	machine := s.leadingMachine("seat-hold")
	s.crash("kill a machine and empty its disks", machine, true, 2*time.Second, func() { emptyDisks(machine) })
}

func CorruptMachine(s *Saboteur) {
	machine := s.leadingMachine("payment")
	hasMetDamage := s.watchLogs(machine, `(?i)(WARN|ERROR).*(checksum|damaged|corrupt\b|corrupted)`)
	s.crash("kill a machine and corrupt its disks", machine, true, 2*time.Second, func() { corruptDisks(machine) })
	if !within(10*time.Second, hasMetDamage) {
		s.Client.Defect("no node of %s logged the damage to its disk", machine[0].Machine)
	}
}

func KillEverythingAndEmptyMachine(s *Saboteur) {
	machine := s.leadingMachine("payment")
	s.crash("kill everything and empty a machine's disks", s.Nodes, false, outage, func() { emptyDisks(machine) })
}

func KillEverythingAndAgeMachine(s *Saboteur) {
	if machine := s.leadingMachine("checkout"); s.copyMachine(machine) {
		s.crash("kill everything and give a machine old disks", s.Nodes, false, outage, func() { putBackDisks(machine) })
	}
}

func (s *Saboteur) copyMachine(machine []*Node) bool {
	s.crash("kill a machine and copy its disks", machine, false, 0, func() { copyDisks(machine) })
	return s.AwaitHealth()
}

// EmptyInTurn takes `caught_up` at its word: it empties each of a shard's machines as soon as the last is said to have
// caught up. If that one cannot vote yet, service stops. If it does not hold everything, work is lost.
func EmptyInTurn(s *Saboteur) {
	for _, machine := range s.copyset(s.anyShard("payment")) {
		s.crash("empty "+machine[0].Machine+" as soon as all have caught up", machine, true, 2*time.Second, func() { emptyDisks(machine) })
		if !s.awaitCaughtUp() {
			return
		}
	}
}

// Amnesia lets two of a shard's three machines save work, then takes one away and gives the other old or empty disks.
// The forgetful one and the one that missed the work are a majority, and must not act as one.
func Amnesia(hasOldDisks bool) Fault {
	return func(s *Saboteur) {
		machines := s.copyset(s.anyShard("payment"))
		forgetful, behind, witness := machines[0], machines[1], machines[2]
		forget, disks := emptyDisks, "empty"
		if hasOldDisks {
			if !s.copyMachine(forgetful) {
				return
			}
			forget, disks = putBackDisks, "old"
		}
		mend := cut(behind, true)
		s.hold(record.Fault{Name: "cut a machine off, so that it falls behind", Behind: names(behind)}, 2*time.Second)
		victims := slices.Concat(forgetful, witness)
		kill(victims)
		forget(forgetful)
		s.start(forgetful)
		mend()
		name := "keep the only witness dead, beside a machine with " + disks + " disks"
		s.hold(record.Fault{Name: name, Dead: names(witness), Unavailable: s.withoutQuorum(victims)}, 3*time.Second)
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

func PauseMachine(s *Saboteur) {
	s.pause("pause a machine", s.leadingMachine("payment"), 4*time.Second)
}

func (s *Saboteur) pause(name string, nodes []*Node, span time.Duration) {
	signal(nodes, syscall.SIGSTOP)
	time.Sleep(50 * time.Millisecond)
	s.hold(record.Fault{Name: name, Behind: names(nodes), Unavailable: s.withoutQuorum(nodes), Silences: true}, span)
	signal(nodes, syscall.SIGCONT)
}

func CutMachine(s *Saboteur) {
	machine := s.leadingMachine("seat-hold")
	defer cut(machine, true)()
	s.hold(record.Fault{Name: "cut a machine off", Behind: names(machine), Tolerated: true}, 3*time.Second)
}

func DeafenMachine(s *Saboteur) {
	machine := s.leadingMachine("payment")
	defer cut(machine, false)()
	s.hold(record.Fault{Name: "cut a machine off, inbound only", Behind: names(machine), Tolerated: true}, 3*time.Second)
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

// WithoutCoordinator applies another fault while all of the coordinator is dead. Shards that share its nodes stop with
// it, and the other fault then strikes one that does not.
func WithoutCoordinator(fault Fault) Fault {
	return func(s *Saboteur) {
		nodes := s.coordinatorNodes()
		kill(nodes)
		s.stopped = s.stoppedServices(nodes)
		s.hold(record.Fault{Name: "kill the coordinator, for the next fault too", Dead: names(nodes), Tolerated: true}, 2*time.Second)
		fault(s)
		s.stopped = nil
		s.start(nodes)
	}
}
