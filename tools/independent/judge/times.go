package judge

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"independent/record"
)

// checkStall demands that each shard is on the way of a checkout that both began and ended early in the fault.
func (t *trial) checkStall(fault record.Fault) {
	if fault.Stall == 0 {
		return
	}
	if len(t.Views) == 0 {
		t.fail(ShortStalls, "no view names the shards that must serve during %q", fault.Name)
		return
	}
	served := map[string]bool{}
	for _, s := range t.stories {
		if s.began >= fault.From && s.ended <= fault.From+fault.Stall {
			for _, shard := range s.outcome.Shards {
				served[shard] = true
			}
		}
	}
	for _, shard := range t.Views[0].Shards {
		if !served[shard.Name] && !strings.HasPrefix(shard.Name, "coordinator/") {
			t.fail(ShortStalls, "%s served nothing in the first %v of %q", shard.Name, fault.Stall, fault.Name)
		}
	}
}

func (t *trial) checkDeadline(fault record.Fault) {
	if fault.Deadline == 0 {
		return
	}
	tried := 0
	for _, checkout := range t.Checkouts {
		for _, e := range checkout.Exchanges {
			if e.Sent < fault.From || e.Sent+fault.Deadline > fault.Until || fault.Ingress != "" && e.Machine != fault.Ingress {
				continue
			}
			tried++
			if e.Answered-e.Sent > fault.Deadline {
				t.fail(ShortStalls, "%s got %d after %v, %v into %q", checkout.ID, e.Status, e.Answered-e.Sent, e.Sent-fault.From, fault.Name)
			}
		}
	}
	if t.Counts["requests with a deadline"] += tried; tried == 0 {
		t.fail(ShortStalls, "no request tried the deadline of %q", fault.Name)
	}
}

// checkOthersGoOn demands that a checkout which went all the way without the swamped shard was neither refused nor kept
// for the five seconds that those which need it wait. It also demands signs that the shard was swamped.
func (t *trial) checkOthersGoOn(fault record.Fault) {
	if fault.Swamped == "" {
		return
	}
	const patience, atOnce, fairTrial = 5 * time.Second, time.Second, 500
	isRefusal := func(e record.Exchange) bool {
		return e.Status == 503 && e.Order != record.Poll && e.Sent > fault.From && e.Answered < fault.Until
	}
	others, refusals := 0, 0
	for _, s := range t.stories {
		if s.Abandoned || !s.isConfirmed() || slices.Contains(s.outcome.Shards, fault.Swamped) || s.began < fault.From || s.began+patience > fault.Until {
			continue
		}
		others++
		if slices.ContainsFunc(s.Exchanges, isRefusal) || s.ended-s.began > patience {
			t.fail(OthersGoOn, "%s did not need %s, yet was refused or kept: from %v to %v, in %d requests", s.ID, fault.Swamped, s.began, s.ended, len(s.Exchanges))
		}
		t.Counts["longest ms beside a swamped shard"] = max(t.Counts["longest ms beside a swamped shard"], int((s.ended - s.began).Milliseconds()))
	}
	for _, checkout := range t.Checkouts {
		if slices.ContainsFunc(checkout.Exchanges, func(e record.Exchange) bool { return isRefusal(e) && e.Answered-e.Sent < atOnce }) {
			refusals++
		}
	}
	t.Counts["begun beside a swamped shard"] += others
	t.Counts["refused at once"] += refusals
	if others < fairTrial || refusals < fairTrial {
		t.fail(ShortStalls, "during %q, only %d checkouts did without the shard, and %d were refused at once", fault.Name, others, refusals)
	}
}

// countCost shows what an unwell machine cost the clients that never asked it anything.
func (t *trial) countCost(fault record.Fault) {
	if fault.Unwell == "" {
		return
	}
	var waits []record.Time
	refused := 0
	for _, s := range t.stories {
		hasAskedIt := slices.ContainsFunc(s.Exchanges, func(e record.Exchange) bool { return e.Machine == fault.Unwell && e.Sent < s.ended })
		if s.Abandoned || hasAskedIt || s.reached < 8 || s.began < fault.From || s.began > fault.Until {
			continue
		}
		waits = append(waits, t.payment(s.ID).firstCall-s.began)
		if slices.ContainsFunc(s.Exchanges, func(e record.Exchange) bool { return e.Status == 503 }) {
			refused++
		}
	}
	if slices.Sort(waits); len(waits) > 0 {
		percentile := func(p int) record.Time { return waits[len(waits)*p/100].Round(time.Millisecond) }
		t.Notes = append(t.Notes, fmt.Sprintf("%s: of %d checkouts at other ingresses %d were refused; to the gateway, median %v and p99 %v",
			fault.Name, len(waits), refused, percentile(50), percentile(99)))
	}
}

// countRates shows what rate a run really reached.
func (t *trial) countRates() {
	const name = "most begun and ended in one second"
	begun, ended := map[record.Time]int{}, map[record.Time]int{}
	for _, s := range t.stories {
		second := s.began.Truncate(time.Second)
		begun[second]++
		if second == s.ended.Truncate(time.Second) {
			ended[second]++
			t.Counts[name] = max(t.Counts[name], ended[second])
		}
	}
	if counts := slices.Sorted(maps.Values(begun)); len(counts) > 0 {
		t.Counts["begun in the median second"] = counts[len(counts)/2]
	}
}
