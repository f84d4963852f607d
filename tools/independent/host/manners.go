package host

import (
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// CheckRunning tries what docs/operating/runbook.md and docs/operating/security.md say of a healthy cluster's commands, files and ports.
func (c *Cluster) CheckRunning() (broken []string) {
	for command, code := range map[string]int{"status": 0, "recoveries": 0, "workflows list": 0, "status --nonsense": 2} {
		broken = append(broken, c.checkExit(command, code)...)
	}
	for name, mode := range map[string]fs.FileMode{"secret": 0o600, "plan.json": 0o600, "cluster.json": 0o600, "nodes": 0o700, "logs": 0o700} {
		if file, err := os.Stat(filepath.Join(c.folder, name)); err != nil || file.Mode().Perm() != mode {
			broken = append(broken, fmt.Sprintf("%s does not have mode %o", name, mode))
		}
	}
	if mixed := c.where(func(n *Node) bool { return n.Role == "mixed" }); len(c.Nodes) != 3 || len(machinesOf(mixed)) != 3 {
		broken = append(broken, fmt.Sprintf("the default is not one mixed node on each of three machines: %v", names(c.Nodes)))
	}
	if !isStrangerDropped(c.Nodes[0].Listen) {
		broken = append(broken, "a node kept a link that had no handshake for 4 s")
	}
	return append(broken, c.checkSecrecy()...)
}

// CheckStopped tries what they say of a cluster whose `up` has stopped.
func (c *Cluster) CheckStopped() (broken []string) {
	if _, err := os.Stat(c.manifest()); err == nil {
		broken = append(broken, "cluster.json outlived `up`")
	}
	return append(broken, c.checkExit("status", 4)...)
}

func (c *Cluster) checkExit(words string, code int) []string {
	command := c.command(words)
	if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != code {
		return []string{fmt.Sprintf("`%s` gave %v and not %d: %.200s", words, command.ProcessState, code, output)}
	}
	return nil
}

func isStrangerDropped(address string) bool {
	link, err := net.Dial("tcp", address)
	must(err)
	defer link.Close()
	link.SetDeadline(time.Now().Add(4 * time.Second))
	_, err = io.Copy(io.Discard, link)
	return !os.IsTimeout(err)
}

func (c *Cluster) checkSecrecy() (broken []string) {
	secret, err := os.ReadFile(filepath.Join(c.folder, "secret"))
	must(err)
	places, _ := filepath.Glob(filepath.Join(c.folder, "logs", "*"))
	for _, node := range c.Nodes {
		places = append(places, fmt.Sprintf("/proc/%d/cmdline", node.Pid))
	}
	for _, place := range append(places, filepath.Join(c.folder, "up.out")) {
		text, _ := os.ReadFile(place)
		for _, hidden := range []string{strings.TrimSpace(string(secret)), c.Token, c.ClientToken} {
			if strings.Contains(string(text), hidden) {
				broken = append(broken, place+" shows the secret or a token")
			}
		}
	}
	return broken
}
