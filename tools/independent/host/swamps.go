package host

import (
	"time"

	"independent/record"
)

// SwampStoppedShard sends a dead shard 100,000 checkouts, twice as many as a workflow shard will hold.
func SwampStoppedShard(s *Saboteur) {
	shard := s.shard(s.Load.FloodedShard())
	nodes := s.named(shard.Replicas...)
	kill(nodes)
	fault := record.Fault{Name: "keep all of " + shard.Name + " dead, and flood it", Dead: names(nodes), Unavailable: []string{shard.Name}, Swamped: shard.Name}
	s.during(fault, func() { s.Load.Flood(4000, 25*time.Second) })
	s.start(nodes)
}

// SwampSlowShard lets a leader run for about a fortieth of the time, and floods it. Only slow elections keep it leading.
func SwampSlowShard(s *Saboteur) {
	const rate = 10_000
	shard := s.shard(s.Load.FloodedShard())
	defer stutter(s.named(shard.Leader), time.Millisecond, 40*time.Millisecond)()
	// The documents allow "about a second" to find the shard that is at fault.
	s.during(record.Fault{Name: "slow the leader of " + shard.Name + ", and flood it"}, func() { s.Load.Flood(rate, 2*time.Second) })
	s.during(record.Fault{Name: "go on flooding it", Swamped: shard.Name}, func() { s.Load.Flood(rate, 15*time.Second) })
}
