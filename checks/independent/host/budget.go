package host

import (
	"fmt"
	"slices"
	"time"
)

// WithinBudget does no harm. It holds each node to its writes a second apart from replication, and a tenth more
// for what it had saved up and for the two readings.
func WithinBudget(budget float64) Fault {
	return func(s *Saboteur) {
		var counted map[string]counts
		var span time.Duration
		// An operator's questions are outside the budget too, and each view is one to every node.
		s.Load.WithoutViews(func() { counted, span = s.measure(5 * time.Second) })
		var mostWrites, mostMessages float64
		for name, node := range counted {
			excused := s.mostReplication(name, counted)
			writes := float64(node.RemoteWrites-excused) / span.Seconds()
			if writes > 1.1*budget {
				s.Client.Defect("%s made at least %.0f writes a second besides replication, on a budget of %.0f", name, writes, budget)
			}
			mostWrites = max(mostWrites, writes)
			mostMessages = max(mostMessages, float64(node.Sent-excused)/span.Seconds())
		}
		if mostMessages < 2*budget {
			s.Client.Defect("the budget of %.0f was not tested: no node is known to have sent twice as many messages", budget)
		}
		fmt.Printf("besides replication, up to %.0f writes and %.0f messages a second, on a budget of %.0f\n", mostWrites, mostMessages, budget)
	}
}

// No counter tells replication apart, but each such write brings a message to a node that shares a shard with the writer.
// The bound is exact for a node with no replica, and close for a leader whose followers do nothing else.
func (s *Saboteur) mostReplication(name string, counted map[string]counts) (writes int64) {
	fellows := map[string]bool{}
	for _, shard := range s.shards {
		if slices.Contains(shard.Replicas, name) {
			for _, replica := range shard.Replicas {
				fellows[replica] = true
			}
		}
	}
	delete(fellows, name)
	for fellow := range fellows {
		writes += counted[fellow].Received
	}
	return writes
}
