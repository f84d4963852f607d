package host

import (
	"slices"
	"strconv"
	"syscall"
	"time"

	"independent/record"
)

// The documents promise service within two seconds of a zone's loss, and within ten of a power cut.
const (
	zoneStall     = 2 * time.Second
	powerCutStall = 10 * time.Second
)

// KillZone kills a zone that leads shards. Ten seconds later it restarts a machine that has taken some of them over.
func KillZone(s *Saboteur) {
	s.killAndRestartAnother("kill a zone", s.leadingZone("payment"))
}

// PauseZone freezes a zone that leads shards, so that no socket tells of its loss.
func PauseZone(s *Saboteur) {
	zone := s.leadingZone("seat-hold")
	signal(zone, syscall.SIGSTOP)
	s.hold(record.Fault{Name: "pause a zone", Behind: names(zone), Silences: true, Stall: silentStall}, silentStall+time.Second)
	signal(zone, syscall.SIGCONT)
}

// KillTwoMachines does as KillZone to two of a shard's five machines, its leader's among them.
func KillTwoMachines(s *Saboteur) {
	machines := s.copyset(s.anyShard("payment"))
	s.killAndRestartAnother("kill two machines", slices.Concat(machines[:2]...))
}

func (s *Saboteur) killAndRestartAnother(name string, dead []*Node) {
	fault := record.Fault{Name: name, Dead: names(dead), Gone: machinesOf(dead), Tolerated: true, Stall: zoneStall}
	kill(dead)
	s.hold(fault, 10*time.Second)
	survivors := slices.DeleteFunc(s.named(s.anyShard("payment").Replicas...), func(n *Node) bool { return slices.Contains(dead, n) })
	restarted := s.machineOf(survivors[0].Name)
	kill(restarted)
	s.start(restarted)
	// How long the process takes to start is up to the host.
	fault.Name, fault.Stall = "restart "+restarted[0].Machine+" as well", 0
	s.hold(fault, 3*time.Second)
	s.start(dead)
}

// KillEverythingAndLoseMachine is a power cut for five replicas, after which one machine stays away and one has old disks.
func KillEverythingAndLoseMachine(s *Saboteur) {
	machines := s.copyset(s.anyShard("payment"))
	lost, aged := machines[0], machines[1]
	if !s.copyMachine(aged) {
		return
	}
	kill(s.Nodes)
	putBackDisks(aged)
	s.start(s.where(func(n *Node) bool { return !slices.Contains(lost, n) }))
	name := "kill everything, keep a machine dead and give another old disks"
	s.hold(record.Fault{Name: name, Dead: names(lost)}, 3*time.Second)
	s.hold(record.Fault{Name: "keep it dead", Dead: names(lost), Tolerated: true, Stall: powerCutStall - 3*time.Second}, 2*time.Second)
	s.start(lost)
}

// AmnesiaOfFive lets three of five machines save work, then takes two of them away and empties the third. That one and
// the two that missed the work are a majority, and must not act as one.
func AmnesiaOfFive(s *Saboteur) {
	shard := s.anyShard("payment")
	machines := s.copyset(shard)
	forgetful, witnesses, behind := machines[0], slices.Concat(machines[1:3]...), slices.Concat(machines[3:]...)
	kill(behind)
	s.hold(record.Fault{Name: "kill two machines, so that they fall behind", Dead: names(behind)}, 2*time.Second)
	kill(slices.Concat(forgetful, witnesses))
	emptyDisks(forgetful)
	s.start(slices.Concat(forgetful, behind))
	name := "keep both witnesses dead, beside a machine with empty disks"
	s.hold(record.Fault{Name: name, Dead: names(witnesses), Unavailable: []string{shard.Name}}, 3*time.Second)
	s.start(witnesses)
}

func (s *Saboteur) leadingZone(role string) []*Node {
	zone := s.leadingMachine(role)[0].Zone
	return s.where(func(n *Node) bool { return n.Zone == zone })
}

// flag gives the value that `up` was given for it, if any.
func (c *Cluster) flag(name string) string {
	if at := slices.Index(c.flags, name); at >= 0 {
		return c.flags[at+1]
	}
	return ""
}

// replicasOf gives the number that the flags of `up` ask for.
func (c *Cluster) replicasOf(shard string) int {
	number := func(flag string, otherwise int) int {
		if given, err := strconv.Atoi(c.flag(flag)); err == nil {
			return given
		}
		return otherwise
	}
	replicas := number("--replicas", 3)
	if shard != coordinator {
		return replicas
	} else if number("--machines", replicas) >= 5 {
		replicas = 5
	}
	return number("--coordinator-replicas", replicas)
}

// hasMajorityInOneZone says whether the loss of a zone would stop a shard with these replicas.
func hasMajorityInOneZone(replicas []*Node) bool {
	held := map[string]int{}
	return slices.ContainsFunc(replicas, func(n *Node) bool {
		held[n.Zone]++
		return n.Zone != "" && held[n.Zone] > len(replicas)/2
	})
}
