package host

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// Slow and stuck disks under io_uring, which strace cannot hold. The node links a timeout before each write, in the kernel.

const faultFolder = "TIDEWATER_FAULT_FOLDER"

var SlowRing = Ailment{"takes 500 ms for a write through io_uring", func(m []*Node) func() bool {
	return delayWrites(m, func() time.Duration { return 500 * time.Millisecond })
}}

// StuckRing needs its span beforehand, since a write that is held cannot be let go early.
func StuckRing(span time.Duration) Ailment {
	return Ailment{"finishes no write through io_uring", func(m []*Node) func() bool {
		until := time.Now().Add(span + 2*takesHold)
		return delayWrites(m, func() time.Duration { return max(0, time.Until(until)) })
	}}
}

// AllowInjectedFaults applies to the nodes that are started after it.
func AllowInjectedFaults(parent string) {
	folder, err := filepath.Abs(filepath.Join(parent, "faults"))
	must(err)
	must(os.Mkdir(folder, 0o700))
	must(os.Setenv(faultFolder, folder))
}

// A node reads its file of faults every 10 ms.
const takesHold = 200 * time.Millisecond

func delayWrites(nodes []*Node, delay func() time.Duration) (mend func() bool) {
	inject := func(delay time.Duration) {
		for _, node := range nodes {
			path := filepath.Join(os.Getenv(faultFolder), node.Name)
			must(os.WriteFile(path+".new", fmt.Append(nil, "sync_ms=", delay.Milliseconds()), 0o600))
			must(os.Rename(path+".new", path))
		}
	}
	done := make(chan struct{})
	go func() {
		for {
			inject(delay())
			select {
			case <-done:
				return
			case <-time.After(20 * time.Millisecond):
			}
		}
	}()
	time.Sleep(takesHold)
	return func() bool {
		done <- struct{}{}
		inject(0)
		return !slices.ContainsFunc(nodes, lacksRing)
	}
}

func lacksRing(node *Node) bool {
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", node.Pid))
	return !slices.ContainsFunc(files, func(path string) bool {
		target, _ := os.Readlink(path)
		return target == "anon_inode:[io_uring]"
	})
}
