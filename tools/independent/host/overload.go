package host

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"independent/record"
)

// FindHighest must come before any surge. The search ends a little past the limit, and that may cost nothing either.
func FindHighest(s *Saboteur) {
	defer s.watchCore()()
	s.during(record.Fault{Name: "raise the load until it is too much", Harmless: true, Calm: true}, func() { s.highest = s.Load.FindHighest() })
	if s.highest == 0 {
		s.Client.Defect("the cluster could not take twice the ordinary load")
	}
}

// Surge sends one of record.Surges. Other faults strike four seconds into it, one after another.
func Surge(name string, meanwhile ...Fault) Fault {
	return func(s *Saboteur) {
		if len(meanwhile) == 0 {
			defer s.watchCore()()
		}
		surge := make(chan record.Fault)
		go func() { surge <- s.Load.Surge(name, s.highest) }()
		for _, fault := range meanwhile {
			time.Sleep(4 * time.Second)
			fault(s)
		}
		s.note(<-surge)
		within(time.Minute, func() bool { return !s.Load.HasCrowd() })
		// The judge looks at what comes after the backlog too.
		time.Sleep(5 * time.Second)
	}
}

// CrashBriefly is KillMachine for an overload, in which no checkout can be promised an end while the fault lasts.
func CrashBriefly(s *Saboteur) {
	s.crash("kill a machine", s.leadingMachine("payment"), false, 3*time.Second, nil)
}

// watchCore tells afterwards if other programs used the cluster's core, since its highest rate then did not hold.
func (c *Cluster) watchCore() (tell func()) {
	const ticksInASecond = 100
	othersTicks := func() int {
		ticks := sumFields("/proc/stat", "\ncpu"+c.core+" ", 0, 1, 2, 5, 6, 7)
		for _, node := range c.Nodes {
			ticks -= sumFields(fmt.Sprintf("/proc/%d/stat", node.Pid), ") ", 11, 12)
		}
		return ticks
	}
	began, before := time.Now(), othersTicks()
	return func() {
		if share := float64(othersTicks()-before) / ticksInASecond / time.Since(began).Seconds(); share > 0.1 {
			fmt.Printf("%19s NOISY HOST: others had %.0f%% of the cluster's core meanwhile\n", "", 100*share)
		}
	}
}

func sumFields(path, after string, indexes ...int) (sum int) {
	text, _ := os.ReadFile(path)
	_, rest, _ := strings.Cut(string(text), after)
	fields := strings.Fields(rest)
	for _, index := range indexes {
		if index < len(fields) {
			value, _ := strconv.Atoi(fields[index])
			sum += value
		}
	}
	return sum
}
