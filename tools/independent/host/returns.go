package host

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"independent/record"
)

// In these a second fault strikes while a machine is returning from the first.

// ReadHistories is no fault. Put it between faults, to see that they change no ended checkout's history.
func ReadHistories(s *Saboteur) { s.Load.ReadHistories() }

// DuringHandback restarts a machine, and strikes as soon as an ingress shows it leading again.
func DuringHandback(strike func(s *Saboteur, returning []*Node)) Fault {
	return func(s *Saboteur) {
		machine := s.leadingMachine("payment")
		s.crash("kill "+machine[0].Machine, machine, false, 500*time.Millisecond, nil)
		hasLostAll := false
		leadsAgain := within(20*time.Second, func() bool {
			view, ok := s.Client.View()
			leads := slices.ContainsFunc(view.Shards, func(shard record.Shard) bool { return slices.Contains(names(machine), shard.Leader) })
			hasLostAll = hasLostAll || ok && !leads
			return hasLostAll && leads
		})
		if !leadsAgain {
			s.Client.Defect("%s got no leader back in 20 s", machine[0].Machine)
		}
		strike(s, machine)
	}
}

// DuringRebuild empties a machine, and strikes within a second of its start.
func DuringRebuild(strike func(s *Saboteur, returning []*Node)) Fault {
	return func(s *Saboteur) {
		machine := s.leadingMachine("checkout")
		s.crash("kill and empty "+machine[0].Machine, machine, false, 500*time.Millisecond, func() { emptyDisks(machine) })
		time.Sleep(100*time.Millisecond + rand.N(700*time.Millisecond))
		strike(s, machine)
	}
}

func KillIt(s *Saboteur, returning []*Node) {
	s.crash("kill it again", returning, false, rand.N(time.Second), nil)
}

func PauseIt(s *Saboteur, returning []*Node) { s.pause("pause it", returning, rand.N(2*time.Second)) }

func KillAnother(s *Saboteur, returning []*Node) {
	others := s.where(func(n *Node) bool { return !slices.Contains(returning, n) })
	other := s.machineOf(others[rand.N(len(others))].Name)
	s.crash("kill "+other[0].Machine+" meanwhile", other, false, rand.N(time.Second), nil)
}

func KillAll(s *Saboteur, _ []*Node) { KillEverything(s) }

// Upgrade kills the whole cluster, `up` included, and starts its folder with the program under test.
func Upgrade(s *Saboteur) {
	signal(s.Workers, syscall.SIGSTOP)
	up := &Node{Pid: s.up.Process.Pid}
	kill(slices.Concat(s.Nodes, s.Workers, []*Node{up}))
	s.hold(record.Fault{Name: "kill everything, to upgrade it", Dead: names(s.Nodes), Unavailable: s.withoutQuorum(s.Nodes)}, outage)
	upgraded, err := Up(s.NewProgram, s.folder, s.core, s.flags...)
	must(err)
	if !slices.Equal(upgraded.Ingress, s.Ingress) || upgraded.Token != s.Token {
		panic(fmt.Sprint("the upgrade changed the token, or the ingresses to ", upgraded.Ingress))
	}
	s.Cluster = upgraded
}
