package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// A site is where one system runs: a fresh data folder, a log, and the processes started there.
type site struct {
	options
	data string
	log  *os.File
}

func newSite(options options, name string) (*site, error) {
	log, err := os.Create(filepath.Join(options.out, name+".log"))
	if err != nil {
		return nil, err
	}
	data, err := os.MkdirTemp(options.dataRoot, "comparison-")
	return &site{options, data, log}, err
}

func (site *site) command(words ...string) *exec.Cmd {
	command := exec.Command(words[0], words[1:]...)
	command.Dir, command.Stdout, command.Stderr = site.data, site.log, site.log
	return command
}

func (site *site) path(relative string) string { return filepath.Join(site.home, relative) }

// withSlowSyncs puts the flush delay in front of a command.
func (site *site) withSlowSyncs(words ...string) []string {
	return append([]string{site.path("bin/slowsync"), strconv.Itoa(site.FlushMs * 1000)}, words...)
}

// clear ends the system. This program is process 1 of its own namespace (main checks that), so
// every other process there is one that it started, and orphans come back to it.
func (site *site) clear() {
	for left := processes(); len(left) > 0; left = processes() {
		for pid := range left {
			syscall.Kill(pid, syscall.SIGKILL)
			syscall.Wait4(pid, nil, 0, nil)
		}
	}
	site.log.Close()
	os.RemoveAll(site.data)
}

type process struct {
	name string
	cpu  time.Duration
}

// processes lists the namespace's other processes, each with the CPU time, user and system, of
// itself and its ended children.
func processes() map[int]process {
	const tick = 10 * time.Millisecond
	found := map[int]process{}
	files, _ := filepath.Glob("/proc/[0-9]*/stat")
	for _, file := range files {
		content, err := os.ReadFile(file)
		if err != nil {
			continue // It has just ended.
		}
		number, rest, _ := strings.Cut(string(content), " (")
		name, rest, _ := strings.Cut(rest, ") ")
		pid, _ := strconv.Atoi(number)
		entry := process{name: name}
		for _, field := range strings.Fields(rest)[11:15] {
			ticks, _ := strconv.Atoi(field)
			entry.cpu += time.Duration(ticks) * tick
		}
		if pid != os.Getpid() {
			found[pid] = entry
		}
	}
	return found
}

// systemCPU is the CPU time used so far by the system under test, by program. The generator and
// the gateway are left out, and so is slowsync, which stands for the disk.
func systemCPU() map[string]time.Duration {
	used := map[string]time.Duration{}
	for _, process := range processes() {
		if process.name != "slowsync" {
			used[process.name] += process.cpu
		}
	}
	return used
}

// waitFor repeats an attempt until it succeeds, for a minute at most.
func waitFor(what string, attempt func() error) error {
	deadline := time.Now().Add(time.Minute)
	for {
		err := attempt()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("waiting for %s: %w", what, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}
