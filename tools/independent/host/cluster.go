// Package host runs a cluster on this host and does it harm, using only what cluster.json offers.
package host

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"independent/traffic"
)

type Node struct {
	Name, Role, Machine, Listen, Data string
	Zone                              string
	Pid                               int
	Command                           []string
	Services                          []string // only a worker has any
}

func (n *Node) isIngress() bool { return n.Role == "mixed" || n.Role == "checkout" }

type Cluster struct {
	traffic.Access
	Nodes, Workers  []*Node
	program, folder string
	core            string // the only one that it may use, if any
	flags           []string
	up              *exec.Cmd
}

// Up starts or resumes the cluster in a folder.
func Up(program, folder, core string, flags ...string) (*Cluster, error) {
	c := &Cluster{program: program, folder: folder, core: core, flags: flags}
	os.Remove(c.manifest())
	c.up = c.spawn("up", append([]string{program, "up", "--dir", folder}, flags...))
	if !within(time.Minute, func() bool { return c.read() == nil }) {
		return nil, errors.New("no cluster.json after a minute; see " + folder + "/up.out")
	}
	return c, c.locateIngresses()
}

// On one host every ingress has the same address, so only the process behind its port tells which machine it is on.
func (c *Cluster) locateIngresses() error {
	c.Machines = map[string]string{}
	for _, ingress := range c.Ingress {
		sockets, err := exec.Command("ss", "-Hltnp", "sport = "+ingress[strings.LastIndex(ingress, ":"):]).Output()
		owners := c.where(func(n *Node) bool { return strings.Contains(string(sockets), fmt.Sprintf("pid=%d,", n.Pid)) })
		if len(owners) != 1 {
			return errors.Join(fmt.Errorf("no one node listens on %s", ingress), err)
		}
		c.Machines[ingress] = owners[0].Machine
	}
	return nil
}

func (c *Cluster) manifest() string { return filepath.Join(c.folder, "cluster.json") }

func (c *Cluster) read() error {
	text, err := os.ReadFile(c.manifest())
	if err != nil {
		return err
	}
	return json.Unmarshal(text, c)
}

func (c *Cluster) spawn(name string, command []string) *exec.Cmd {
	must(os.MkdirAll(c.folder, 0o700))
	log, err := os.OpenFile(filepath.Join(c.folder, name+".out"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	must(err)
	if c.core != "" {
		command = append([]string{"taskset", "--cpu-list", c.core}, command...)
	}
	process := exec.Command(command[0], command[1:]...)
	process.Stdout, process.Stderr = log, log
	must(process.Start())
	go func() {
		defer log.Close()
		process.Wait()
		fmt.Fprintln(log, time.Now().UTC().Format(time.RFC3339Nano), name, "ended:", process.ProcessState)
	}()
	return process
}

// Down sends `up` a SIGTERM, and reports the nodes that outlive it.
func (c *Cluster) Down() error {
	must(c.up.Process.Signal(syscall.SIGTERM))
	if !within(20*time.Second, func() bool { return !isAlive(c.up.Process.Pid) }) {
		return errors.New("`up` ignored SIGTERM")
	}
	if left := c.where(func(n *Node) bool { return isAlive(n.Pid) }); len(left) > 0 {
		return fmt.Errorf("%v outlived `up`", names(left))
	}
	return nil
}

// CheckRestart kills a node of a cluster that restarts its own, and waits for its new pid.
func (c *Cluster) CheckRestart() error {
	old := c.Nodes[0].Pid
	kill(c.Nodes[:1])
	if !within(10*time.Second, func() bool { return c.read() == nil && c.Nodes[0].Pid != old && isAlive(c.Nodes[0].Pid) }) {
		return errors.New("`up` did not restart a node and rewrite its pid")
	}
	return nil
}

func (c *Cluster) where(matches func(*Node) bool) (nodes []*Node) {
	for _, node := range c.Nodes {
		if matches(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (c *Cluster) start(nodes []*Node) {
	for _, node := range nodes {
		node.Pid = c.spawn(node.Name, node.Command).Process.Pid
	}
}

// watchLogs gives a test of whether any of the nodes, once started by the check, has logged the pattern from now on.
func (c *Cluster) watchLogs(nodes []*Node, pattern string) func() bool {
	read := func(node *Node) []byte {
		text, _ := os.ReadFile(filepath.Join(c.folder, node.Name+".out"))
		return text
	}
	wanted, seen := regexp.MustCompile(pattern), map[*Node]int{}
	for _, node := range nodes {
		seen[node] = len(read(node))
	}
	return func() bool {
		return slices.ContainsFunc(nodes, func(node *Node) bool { return wanted.Match(read(node)[seen[node]:]) })
	}
}

func signal(nodes []*Node, signal syscall.Signal) {
	for _, node := range nodes {
		syscall.Kill(node.Pid, signal)
	}
}

// kill stops all the nodes first, so that none outlives another for long enough to save its work.
func kill(nodes []*Node) {
	signal(nodes, syscall.SIGSTOP)
	signal(nodes, syscall.SIGKILL)
	for _, node := range nodes {
		within(10*time.Second, func() bool { return !isAlive(node.Pid) })
	}
}

// A zombie still holds its ports until its last thread has gone.
func isAlive(pid int) bool {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	return err == nil && !(strings.Contains(string(status), "State:\tZ") && strings.Contains(string(status), "Threads:\t1\n"))
}

func names(nodes []*Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}

func within(patience time.Duration, isDone func() bool) bool {
	for giveUp := time.Now().Add(patience); !isDone(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(giveUp) {
			return false
		}
	}
	return true
}

func run(command ...string) []byte {
	output, err := exec.Command(command[0], command[1:]...).CombinedOutput()
	if err != nil {
		panic(fmt.Sprintf("%v: %v: %s", command, err, output))
	}
	return output
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
