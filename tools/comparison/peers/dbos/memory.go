package main

import "sync"

var (
	memoryLock sync.Mutex
	seatsHeld  = map[string]int{}
)

// addInMemory is the cheapest step that still gives a right answer. It only numbers seats, and a
// restart would forget them. With it, DBOS pays for its own checkpoints and for nothing else.
func addInMemory(service, key string, count int) int {
	if service != "seat-hold" {
		return count
	}
	memoryLock.Lock()
	defer memoryLock.Unlock()
	seatsHeld[key] += count
	return seatsHeld[key]
}
