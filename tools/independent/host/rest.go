package host

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"independent/record"
)

// AwaitRest gives a cluster whose faults are all mended a minute to spread its leaders evenly, unasked.
func (s *Saboteur) AwaitRest() bool {
	var flaw string
	isAtRest := within(time.Minute, func() bool {
		flaw = "not every shard has caught up"
		if view, ok := s.Client.View(); ok && !slices.ContainsFunc(view.Shards, isAiling) {
			s.shards = view.Shards
			flaw = s.placementFlaw()
		}
		return flaw == ""
	})
	if !isAtRest {
		s.Client.Defect("after a minute without faults, at %v, %s", record.Now(), flaw)
	}
	return isAtRest
}

// Evenly means that no machine leads more shards than another by over one, and a tenth of an equal share.
func (s *Saboteur) placementFlaw() string {
	led := map[string]int{}
	for _, machine := range machinesOf(s.Nodes) {
		if !slices.Contains(s.drained, machine) {
			led[machine] = 0
		}
	}
	for _, shard := range s.shards {
		if len(shard.Replicas) != 3 || len(machinesOf(s.named(shard.Replicas...))) != 3 {
			return fmt.Sprintf("%s is not on three machines: %v", shard.Name, shard.Replicas)
		}
		led[s.named(shard.Leader)[0].Machine]++
	}
	counts := slices.Collect(maps.Values(led))
	if slices.Max(counts)-slices.Min(counts) > 1+len(s.shards)/len(led)/10 {
		return fmt.Sprint("the leaders are not spread evenly: ", led)
	}
	return ""
}

func machinesOf(nodes []*Node) (machines []string) {
	for _, node := range nodes {
		if !slices.Contains(machines, node.Machine) {
			machines = append(machines, node.Machine)
		}
	}
	return machines
}
