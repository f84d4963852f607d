package host

import (
	"net/url"
	"syscall"
	"time"

	"independent/record"
)

// These time the table "What stalls" in docs/concepts/guarantees.md. Each limit has room for a checkout, and for a busy host.
const (
	killedStall  = 300 * time.Millisecond  // "a few flushes", so sooner than a silence would be noticed
	silentStall  = 3500 * time.Millisecond // six times 500 ms
	stoppedWait  = 7500 * time.Millisecond // "about five seconds"
	cutOffNotice = 2500 * time.Millisecond
	cutOffWait   = 1200 * time.Millisecond // "after 0.6 s"
)

func TimeKilledLeader(role string) Fault {
	return func(s *Saboteur) {
		leader := s.named(s.anyShard(role).Leader)
		kill(leader)
		s.hold(record.Fault{Name: "kill " + leader[0].Name + ", a leader", Dead: names(leader), Tolerated: true, Stall: killedStall}, 2*time.Second)
		s.start(leader)
	}
}

// TimePausedLeader excuses the clients of the paused node, if it has any. Everything else must soon go on.
func TimePausedLeader(role string) Fault {
	return func(s *Saboteur) {
		leader := s.named(s.anyShard(role).Leader)
		hasClients := leader[0].isIngress()
		signal(leader, syscall.SIGSTOP)
		name := "pause " + leader[0].Name + ", a leader"
		s.hold(record.Fault{Name: name, Behind: names(leader), Tolerated: !hasClients, Silences: hasClients, Stall: silentStall}, silentStall+time.Second)
		signal(leader, syscall.SIGCONT)
	}
}

func TimeStoppedShard(role string) Fault {
	return func(s *Saboteur) {
		shard := s.anyShard(role)
		nodes := s.named(shard.Replicas...)
		kill(nodes)
		fault := record.Fault{Name: "keep all of " + shard.Name + " dead", Dead: names(nodes), Unavailable: s.withoutQuorum(nodes), Deadline: stoppedWait}
		s.hold(fault, stoppedWait+2*time.Second)
		s.start(nodes)
	}
}

func TimeCutMachine(s *Saboteur) {
	machine := s.leadingMachine("checkout")
	defer cut(machine, true)()
	s.hold(record.Fault{Name: "cut a machine off", Behind: names(machine), Stall: silentStall}, cutOffNotice)
	s.hold(record.Fault{Name: "keep it cut off", Behind: names(machine), Tolerated: true, Deadline: cutOffWait, Ingress: machine[0].Machine}, 4*time.Second)
}

// RefuseConnections shuts the gateway's door for less than the 20 s that Skylark tries it, so no charge may be in doubt.
func RefuseConnections(s *Saboteur) {
	gateway, err := url.Parse(s.Gateway.URL)
	must(err)
	s.Gateway.ClosesLinks.Store(true)
	run("nft", "table ip door { chain input { type filter hook input priority 0; ip daddr "+gateway.Hostname()+
		" tcp dport "+gateway.Port()+" tcp flags == syn reject with tcp reset; }; }")
	s.hold(record.Fault{Name: "make the gateway refuse connections", Planned: true}, 12*time.Second)
	s.Gateway.ClosesLinks.Store(false)
	run("nft", "delete table ip door")
}
