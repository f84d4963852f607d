package host

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"independent/record"
)

type counts struct {
	Sent         int64 `json:"messages_sent"`
	Received     int64 `json:"messages_received"`
	Relayed      int64 `json:"messages_relayed"`
	RemoteWrites int64 `json:"remote_writes"`
}

// measure gives what each node counted in about a span, and a time that is surely no shorter.
func (s *Saboteur) measure(span time.Duration) (map[string]counts, time.Duration) {
	read := func() map[string]counts {
		var counters struct{ Nodes map[string]counts }
		output, err := s.command("counters --json").Output()
		must(err)
		must(json.Unmarshal(output, &counters))
		return counters.Nodes
	}
	began, before := time.Now(), read()
	time.Sleep(span)
	after := read()
	for name, first := range before {
		last := after[name]
		after[name] = counts{
			last.Sent - first.Sent, last.Received - first.Received, last.Relayed - first.Relayed, last.RemoteWrites - first.RemoteWrites,
		}
	}
	return after, time.Since(began)
}

// porters gives the nodes that pass most messages on for others, all on one machine and none of them an ingress.
func (s *Saboteur) porters(count int) []*Node {
	counted, _ := s.measure(500 * time.Millisecond)
	nodes := s.where(func(n *Node) bool { return n.Role != "checkout" })
	slices.SortFunc(nodes, func(a, b *Node) int { return cmp.Compare(counted[b.Name].Relayed, counted[a.Name].Relayed) })
	busiest := nodes[0]
	if counted[busiest.Name].Relayed <= 0 {
		s.Client.Defect("no node passes messages on, though trunks were asked for")
	}
	return slices.DeleteFunc(nodes, func(n *Node) bool { return n.Machine != busiest.Machine })[:count]
}

func KillPorter(s *Saboteur) {
	porter := s.porters(1)
	kill(porter)
	s.hold(record.Fault{Name: "kill the porter " + porter[0].Name, Dead: names(porter), Tolerated: true, Stall: silentStall}, silentStall)
	s.start(porter)
}

func PausePorters(count int) Fault {
	return func(s *Saboteur) {
		porters := s.porters(count)
		s.pauseUnnoticed(fmt.Sprint("pause the porters ", names(porters)), porters)
	}
}
