package host

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"
)

func emptyDisks(nodes []*Node) {
	for _, node := range nodes {
		must(os.RemoveAll(node.Data))
		must(os.Mkdir(node.Data, 0o700))
	}
}

// corruptDisks changes a byte in about every 4 KiB of half of the files.
func corruptDisks(nodes []*Node) {
	for _, node := range nodes {
		must(filepath.WalkDir(node.Data, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() || rand.N(2) == 0 {
				return err
			}
			bytes, err := os.ReadFile(path)
			must(err)
			for at := rand.N(1 + min(len(bytes), 4096)); at < len(bytes); at += 1 + rand.N(8192) {
				bytes[at] ^= 0x55
			}
			return os.WriteFile(path, bytes, 0o600)
		}))
	}
}

func copyDisks(nodes []*Node) {
	for _, node := range nodes {
		run("cp", "-a", node.Data, node.Data+".old")
	}
}

func putBackDisks(nodes []*Node) {
	for _, node := range nodes {
		must(os.RemoveAll(node.Data))
		must(os.Rename(node.Data+".old", node.Data))
	}
}

// delaySyncs has strace hold every sync that the nodes begin from now on. Their other system calls slow down a little too.
func delaySyncs(nodes []*Node, delay time.Duration) (mend func() bool) {
	const syncs = "fsync,fdatasync"
	var trace bytes.Buffer
	tracer := exec.Command("strace", "-f", "-qq", "--trace="+syncs, fmt.Sprintf("--inject=%s:delay_enter=%d", syncs, delay.Microseconds()))
	for _, node := range nodes {
		tracer.Args = append(tracer.Args, fmt.Sprint("--attach=", node.Pid))
	}
	tracer.Stderr = &trace
	must(tracer.Start())
	isAttached := within(10*time.Second, func() bool { return !slices.ContainsFunc(nodes, hasUntracedThread) })
	// A thread is traced a moment before it has been stopped for the first time.
	time.Sleep(200 * time.Millisecond)
	return func() bool {
		// The kernel lets go of the threads, and their syncs proceed.
		tracer.Process.Kill()
		tracer.Wait()
		return isAttached && bytes.Contains(trace.Bytes(), []byte("sync("))
	}
}

func hasUntracedThread(node *Node) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", node.Pid))
	return slices.ContainsFunc(threads, func(path string) bool {
		status, _ := os.ReadFile(path)
		return bytes.Contains(status, []byte("TracerPid:\t0\n"))
	})
}
