package host

import (
	"cmp"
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

// Evenly means that no machine leads more Raft groups than another by over one, and a tenth of an equal share.
func (s *Saboteur) placementFlaw() string {
	led, leaders := map[string]int{}, map[string]string{}
	mayLead := func(n *Node) bool { return s.flag("--leader-zone") == "" || n.Zone == s.flag("--leader-zone") }
	for _, machine := range machinesOf(s.where(mayLead)) {
		if !slices.Contains(s.drained, machine) {
			led[machine] = 0
		}
	}
	for _, shard := range s.shards {
		replicas, count := s.named(shard.Replicas...), s.replicasOf(shard.Name)
		if len(shard.Replicas) != count || len(machinesOf(replicas)) != count {
			return fmt.Sprintf("%s is not on %d machines: %v", shard.Name, count, shard.Replicas)
		} else if hasMajorityInOneZone(replicas) {
			return fmt.Sprintf("%s has most of its replicas in one zone: %v", shard.Name, shard.Replicas)
		} else if !mayLead(s.named(shard.Leader)[0]) {
			return fmt.Sprintf("%s is led by %s, outside the leader zone", shard.Name, shard.Leader)
		}
		leaders[cmp.Or(shard.Group, shard.Name)] = shard.Leader
	}
	for _, leader := range leaders {
		led[s.named(leader)[0].Machine]++
	}
	counts := slices.Collect(maps.Values(led))
	if slices.Max(counts)-slices.Min(counts) > 1+len(leaders)/len(led)/10 {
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
