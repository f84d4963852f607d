package host

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"independent/record"
)

// FormerMembers turns {A, B, C} into {A, D, E} while B and C are dead. The first three then come back alone,
// A with a disk from before. They look like a whole shard after a power loss, and must not act as one.
func FormerMembers(role string, isCoordinatorDead bool) Fault {
	return func(s *Saboteur) {
		shard := s.anyShard(role)
		first := s.named(shard.Replicas...)
		stayer, leavers := first[:1], first[1:]
		s.crash("kill a replica of "+shard.Name+" and copy its disk", stayer, false, 0, func() { copyDisks(stayer) })
		var gone []string
		for _, leaver := range leavers {
			if !s.AwaitHealth() {
				return
			}
			kill([]*Node{leaver})
			s.excused = append(s.excused, leaver)
			s.hold(record.Fault{Name: "kill " + leaver.Name + " until it is replaced", Dead: []string{leaver.Name}, Gone: gone, Tolerated: true}, 2*time.Second)
			if leaver.isIngress() {
				gone = append(gone, leaver.Machine)
			}
		}
		if !s.AwaitHealth() {
			return
		}
		name, members := "bring back the former members of "+shard.Name+" alone", s.shard(shard.Name).Replicas
		if isCoordinatorDead {
			name, members = name+", with the coordinator dead", slices.Concat(members, names(s.coordinatorNodes()))
		}
		absent := slices.DeleteFunc(s.named(members...), func(n *Node) bool { return n == stayer[0] })
		victims := slices.Concat(stayer, absent)
		kill(victims)
		putBackDisks(stayer)
		s.start(first)
		s.hold(record.Fault{Name: name, Dead: names(absent), Unavailable: s.withoutQuorum(victims)}, 4*time.Second)
		s.start(absent)
		s.excused = nil
	}
}

// WithoutFounders decommissions and switches off the machines on which the coordinator began, and then restarts all the rest.
func WithoutFounders(s *Saboteur) {
	var retired []*Node
	for _, founder := range s.named(s.shard(coordinator).Replicas...) {
		Operate("decommission " + founder.Machine)(s)
		s.drained = append(s.drained, founder.Machine)
		retired = append(retired, s.machineOf(founder.Name)...)
	}
	kill(retired)
	s.excused = retired
	if s.AwaitHealth() {
		rest := s.where(func(n *Node) bool { return !slices.Contains(retired, n) })
		s.crash("switch the drained machines off, and kill all the rest", rest, false, outage, nil)
		if s.AwaitHealth() {
			s.Load.Hush(func() { s.restartInSilence(rest) })
			s.AwaitHealth()
		}
	}
	s.start(retired)
	s.excused = nil
}

// Requests carry word of where the coordinator is, so only a restart without any shows that nodes find it by themselves.
// That may add "a few seconds".
func (s *Saboteur) restartInSilence(nodes []*Node) {
	const patience = 15 * time.Second
	s.crash("kill them again, with no client about", nodes, false, 0, nil)
	time.Sleep(patience)
	if view, ok := s.Client.ViewAny(); !ok || slices.ContainsFunc(view.Shards, isAiling) {
		s.Client.Defect("not caught up %v after a restart with no requests: %+v", patience, view.Shards)
	}
}

// StopLeader sends a leader SIGTERM, on which it hands over.
func StopLeader(role string) Fault {
	return func(s *Saboteur) {
		shard := s.anyShard(role)
		leader := s.named(shard.Leader)
		s.during(record.Fault{Name: "stop the leader of " + shard.Name, Planned: true}, func() {
			signal(leader, syscall.SIGTERM)
			if !within(10*time.Second, func() bool { return !isAlive(leader[0].Pid) }) {
				s.Client.Defect("%s ignored SIGTERM", shard.Leader)
				kill(leader)
			}
		})
		s.start(leader)
	}
}

// Operate runs one of the operator's commands.
func Operate(command string) Fault {
	return func(s *Saboteur) {
		s.during(record.Fault{Name: command, Planned: true}, func() { s.operate(command) })
	}
}

// ThenPlanned follows a fault with a planned change, as soon as the cluster has caught up. A checkout whose client left
// is otherwise seen to end only in the audit, and the judge would blame the change for what the fault did to it.
func ThenPlanned(fault, change Fault) Fault {
	return func(s *Saboteur) {
		if fault(s); s.AwaitHealth() {
			if s.Load.SeeEnds(); s.awaitCaughtUp() {
				change(s)
			}
		}
	}
}

// WhileSplitting applies another fault just after every service was told to grow. The command may be run again.
func WhileSplitting(shards int, fault Fault) Fault {
	return func(s *Saboteur) {
		grow := fmt.Sprint("grow --shards ", shards)
		interrupted := s.command(grow)
		must(interrupted.Start())
		within(10*time.Second, func() bool {
			view, _ := s.Client.View()
			s.adoptNewNodes()
			return len(view.Shards) > len(s.shards) && !slices.ContainsFunc(view.Shards, s.hasUnknownReplica)
		})
		time.Sleep(rand.N(300 * time.Millisecond))
		interrupted.Process.Kill()
		interrupted.Wait()
		fault(s)
		s.awaitIngress()
		s.during(record.Fault{Name: grow + ", again"}, func() { s.operate(grow) })
		s.demandLeaders()
	}
}

// awaitIngress is for before a command, which takes a cluster that does not answer at all for stopped.
func (s *Saboteur) awaitIngress() {
	s.demandView("answered", func(record.Shard) bool { return false })
}

// The shards that a split has only begun may have no leader yet.
func (s *Saboteur) demandLeaders() {
	s.demandView("knew the leaders", func(shard record.Shard) bool { return shard.Leader == "" && shard.SplitFrom == "" })
}

func (s *Saboteur) demandView(what string, isAmiss func(record.Shard) bool) {
	const patience = 15 * time.Second
	isSeen := within(patience, func() bool {
		view, ok := s.Client.ViewAny()
		return ok && !slices.ContainsFunc(view.Shards, isAmiss)
	})
	if !isSeen {
		s.Client.Defect("no ingress %s within %v, at %v", what, patience, record.Now())
	}
}

func (s *Saboteur) hasUnknownReplica(shard record.Shard) bool {
	return len(s.named(shard.Replicas...)) < len(shard.Replicas)
}

// The pids of the other nodes stay as they are, since `up` does not know of those that were started here.
func (c *Cluster) adoptNewNodes() {
	listed := &Cluster{folder: c.folder}
	must(listed.read())
	known := names(c.Nodes)
	c.Nodes = append(c.Nodes, listed.where(func(n *Node) bool { return n.Pid > 0 && !slices.Contains(known, n.Name) })...)
}

func (c *Cluster) command(words string) *exec.Cmd {
	return exec.Command(c.program, append(strings.Fields(words), "--dir", c.folder)...)
}

func (s *Saboteur) operate(command string) {
	if output, err := s.command(command).CombinedOutput(); err != nil {
		s.Client.Defect("%s: %v: %s", command, err, output[max(0, len(output)-300):])
	}
	s.adoptNewNodes()
}
