package judge

import (
	"reflect"
	"slices"

	"independent/record"
)

func (t *trial) findSplits() {
	t.parents = map[string]string{}
	for _, view := range t.Views {
		for _, shard := range view.Shards {
			if shard.SplitFrom != "" {
				t.parents[shard.Name] = shard.SplitFrom
			}
		}
	}
	if len(t.parents) > 0 {
		t.Counts["shards split off"] = len(t.parents)
	}
}

// An outcome names the shards that have its keys now, so a split may change those, and nothing else.
func (t *trial) isSameOutcome(a, b record.Reply) bool {
	hasSameShards := slices.EqualFunc(a.Shards, b.Shards, t.isSameLine)
	a.Shards, b.Shards = nil, nil
	return hasSameShards && reflect.DeepEqual(a, b)
}

func (t *trial) isSameLine(a, b string) bool { return t.descends(a, b) || t.descends(b, a) }

func (t *trial) descends(shard, ancestor string) bool {
	parent, hasParent := t.parents[shard]
	return shard == ancestor || hasParent && t.descends(parent, ancestor)
}
