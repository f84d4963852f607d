package host

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"independent/record"
	"independent/traffic"
)

const coordinator = "coordinator/0"

// Saboteur applies faults to a loaded cluster, and logs when each was in force.
type Saboteur struct {
	*Cluster
	Client  *traffic.Client
	Load    *traffic.Load
	Gateway *traffic.Gateway
	Log     []record.Fault
	// NewProgram is what Upgrade starts.
	NewProgram string
	// BackupBegan is zero unless a backup was made.
	BackupBegan record.Time
	shards      []record.Shard // as of the last time that all had caught up
	excused     []*Node        // killed, and to stay dead while the others catch up
	felled      []*Node        // killed by the blow that is being dealt
	stopped     []string       // service shards that an enclosing fault keeps without a quorum
	highest     int            // checkouts a second, once found
	drained     []string       // machines
}

// Apply causes one fault, and says whether the cluster recovered from it.
func (s *Saboteur) Apply(fault Fault) bool {
	// Time for the last fault's backlog to clear, so that this one meets work in full flow.
	time.Sleep(2 * time.Second)
	// Leaders may have moved meanwhile, and victims are chosen by what they lead.
	if !s.awaitCaughtUp() {
		return false
	}
	fault(s)
	return s.AwaitHealth()
}

// AwaitHealth gives every shard the minute that the contract allows it to catch up.
func (s *Saboteur) AwaitHealth() bool {
	// For its first second, a view may not know of a restart.
	time.Sleep(time.Second)
	return s.awaitCaughtUp()
}

func (s *Saboteur) awaitCaughtUp() bool {
	isHealthy := within(59*time.Second, func() bool {
		view, ok := s.Client.View()
		s.shards = view.Shards
		return ok && !slices.ContainsFunc(s.shards, isAiling)
	})
	if !isHealthy {
		ailing := slices.DeleteFunc(s.shards, func(shard record.Shard) bool { return !isAiling(shard) })
		s.Client.Defect("not caught up after 60 s, at %v: %+v", record.Now(), ailing)
	}
	isAccountedFor := func(n *Node) bool { return isAlive(n.Pid) || slices.Contains(s.excused, n) }
	if gone := slices.DeleteFunc(slices.Concat(s.Nodes, s.Workers), isAccountedFor); len(gone) > 0 {
		s.Client.Defect("%v exited unasked, by %v", names(gone), record.Now())
		return false
	}
	return isHealthy
}

func isAiling(shard record.Shard) bool { return !shard.CaughtUp || shard.Leader == "" }

// hold keeps a fault in force for a span. One that must be tolerated lasts until the checkouts
// of its first second have ended, or for 40 s if they do not.
func (s *Saboteur) hold(fault record.Fault, span time.Duration) {
	s.during(fault, func() { time.Sleep(span) })
}

func (s *Saboteur) during(fault record.Fault, act func()) {
	if len(s.stopped) > 0 {
		fault.Tolerated, fault.Unavailable = false, slices.Concat(fault.Unavailable, s.stopped)
	}
	fault.Carried = s.carriedIn(fault)
	fault.From = record.Now()
	act()
	if fault.Tolerated {
		within(40*time.Second, func() bool { return !s.Load.HasShoppersFrom(fault.From + time.Second) })
	}
	fault.Until = record.Now()
	s.note(fault)
}

func (s *Saboteur) carriedIn(fault record.Fault) (shards []string) {
	for _, shard := range s.shards {
		isLed := !slices.Contains(slices.Concat(fault.Dead, fault.Behind), shard.Leader) && !slices.Contains(s.stopped, shard.Name)
		if isLed && slices.Contains(fault.Unavailable, shard.Name) && slices.Contains(s.flags, "--log-once") {
			shards = append(shards, shard.Name)
		}
	}
	return shards
}

func (s *Saboteur) note(fault record.Fault) {
	s.Log = append(s.Log, fault)
	fmt.Printf("%6.1f to %5.1f s  %s\n", fault.From.Seconds(), fault.Until.Seconds(), fault.Name)
}

// crash kills nodes, tampers with their disks if asked to, and starts them again.
func (s *Saboteur) crash(name string, nodes []*Node, isTolerated bool, span time.Duration, tamper func()) {
	kill(nodes)
	if tamper != nil {
		tamper()
	}
	s.hold(record.Fault{Name: name, Dead: names(nodes), Unavailable: s.withoutQuorum(nodes), Tolerated: isTolerated}, span)
	s.start(nodes)
}

func (s *Saboteur) withoutQuorum(absent []*Node) (shards []string) {
	for _, shard := range s.shards {
		left := slices.DeleteFunc(slices.Clone(shard.Replicas), func(name string) bool { return slices.Contains(names(absent), name) })
		if len(left) <= len(shard.Replicas)/2 {
			shards = append(shards, shard.Name)
		}
	}
	return shards
}

// stoppedServices leaves out the coordinator, which no checkout needs.
func (s *Saboteur) stoppedServices(absent []*Node) []string {
	return slices.DeleteFunc(s.withoutQuorum(absent), func(shard string) bool { return shard == coordinator })
}

func (s *Saboteur) shard(name string) record.Shard {
	return s.shards[slices.IndexFunc(s.shards, func(shard record.Shard) bool { return shard.Name == name })]
}

func (s *Saboteur) anyShard(role string) record.Shard {
	shards := slices.DeleteFunc(slices.Clone(s.shards), func(shard record.Shard) bool {
		return !strings.HasPrefix(shard.Name, role+"/") || slices.Contains(s.stopped, shard.Name)
	})
	if len(shards) == 0 {
		panic("no shard has the role " + role)
	}
	return shards[rand.N(len(shards))]
}

func (s *Saboteur) named(wanted ...string) []*Node {
	return s.where(func(n *Node) bool { return slices.Contains(wanted, n.Name) })
}

// coordinatorNodes gives its replicas, and any spare nodes that it has to itself.
func (s *Saboteur) coordinatorNodes() []*Node {
	replicas := s.shard(coordinator).Replicas
	return s.where(func(n *Node) bool { return n.Role == "coordinator" || slices.Contains(replicas, n.Name) })
}

// machineOf gives all the nodes on the same machine as the named one.
func (s *Saboteur) machineOf(name string) []*Node {
	machine := s.named(name)[0].Machine
	return s.where(func(n *Node) bool { return n.Machine == machine })
}

// leadingMachine gives the nodes of a machine that leads a shard of the role.
func (s *Saboteur) leadingMachine(role string) []*Node { return s.machineOf(s.anyShard(role).Leader) }

// copyset gives the machines of a shard, its leader's first.
func (s *Saboteur) copyset(shard record.Shard) [][]*Node {
	machines := [][]*Node{s.machineOf(shard.Leader)}
	for _, replica := range shard.Replicas {
		if replica != shard.Leader {
			machines = append(machines, s.machineOf(replica))
		}
	}
	return machines
}
