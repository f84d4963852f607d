package host

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"independent/record"
)

// workersOf gives the workers of the services, or all workers if none is named.
func (c *Cluster) workersOf(services ...string) []*Node {
	workers := slices.DeleteFunc(slices.Clone(c.Workers), func(worker *Node) bool {
		return len(services) > 0 && !slices.Contains(services, worker.Services[0])
	})
	if len(workers) == 0 {
		panic(fmt.Sprint("no worker serves ", services))
	}
	return workers
}

// byService deals the workers into hands, each with at most one worker of a service.
func byService(workers []*Node) (hands [][]*Node) {
	dealt := map[string]int{}
	for _, worker := range workers {
		hand := dealt[worker.Services[0]]
		dealt[worker.Services[0]]++
		if hand == len(hands) {
			hands = append(hands, nil)
		}
		hands[hand] = append(hands[hand], worker)
	}
	return hands
}

// KillWorkersInTurn leaves each service a worker throughout. Each has its turn, since a node may be using only one.
func KillWorkersInTurn(s *Saboteur) {
	for _, workers := range byService(s.workersOf()) {
		kill(workers)
		s.hold(record.Fault{Name: "kill a worker of every service", Tolerated: true}, 2*time.Second)
		s.start(workers)
		time.Sleep(3 * time.Second)
	}
}

// PauseWorkersInTurn lets each worker wake with steps, decisions and charges that others may have taken over.
func PauseWorkersInTurn(span time.Duration) Fault {
	return func(s *Saboteur) {
		for _, workers := range byService(s.workersOf()) {
			signal(workers, syscall.SIGSTOP)
			// A paused worker's charges wait for it, until it counts as killed.
			countsAsKilled := span > 10*time.Second
			s.hold(record.Fault{Name: "pause a worker of every service", Tolerated: countsAsKilled, Harmless: !countsAsKilled}, span)
			signal(workers, syscall.SIGCONT)
			time.Sleep(2 * time.Second)
		}
	}
}

func KillAllWorkers(services ...string) Fault {
	return func(s *Saboteur) {
		workers := s.workersOf(services...)
		kill(workers)
		s.hold(record.Fault{Name: fmt.Sprint("kill all workers ", services)}, outage)
		s.start(workers)
	}
}

// DeployWorkers starts new workers, and sends the old ones SIGTERM.
func DeployWorkers(s *Saboteur) {
	var old []*Node
	for _, worker := range s.workersOf() {
		old = append(old, &Node{Name: worker.Name, Pid: worker.Pid})
	}
	s.during(record.Fault{Name: "replace every worker", Planned: true}, func() {
		s.start(s.Workers)
		signal(old, syscall.SIGTERM)
		for _, worker := range old {
			if !within(35*time.Second, func() bool { return !isAlive(worker.Pid) }) {
				s.Client.Defect("%s ignored SIGTERM", worker.Name)
			}
		}
	})
}

func KillNodesAndWorkers(s *Saboteur) {
	signal(s.Workers, syscall.SIGSTOP)
	s.crash("kill every node and worker", s.Nodes, false, outage, func() { kill(s.Workers) })
	s.start(s.Workers)
}
