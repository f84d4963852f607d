package host

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"independent/record"
)

// FillDisk moves a leader to a small disk, and fills that under it.
func FillDisk(role string) Fault {
	return func(s *Saboteur) {
		node := s.named(s.anyShard(role).Leader)
		s.crash("move "+node[0].Name+" to a small disk", node, false, 0, func() {
			copyDisks(node)
			run("mount", "-t", "tmpfs", "-o", "size=512m,mode=700", "small", node[0].Data)
			run("cp", "-aT", node[0].Data+".old", node[0].Data)
		})
		if !s.AwaitHealth() {
			return
		}
		s.operate("rebalance")
		ballast := filepath.Join(node[0].Data, "ballast")
		hasMetDamage := s.watchLogs(node, "(?i)no space left")
		exec.Command("cp", "/dev/zero", ballast).Run()
		s.hold(record.Fault{Name: "fill the disk of " + node[0].Name, Tolerated: true, Stall: silentStall}, 6*time.Second)
		if !hasMetDamage() {
			s.Client.Defect("%s did not log that its disk was full", node[0].Name)
		}
		must(os.Remove(ballast))
	}
}

// stall kills a shard's leader and restarts a follower, after which every shard on those two must wait.
func (s *Saboteur) stall(shard record.Shard) (missing []*Node, stalled []string) {
	missing = s.named(shard.Leader)
	restarted := slices.DeleteFunc(s.named(shard.Replicas...), func(n *Node) bool { return n == missing[0] })[:1]
	victims := slices.Concat(missing, restarted)
	stalled = s.withoutQuorum(victims)
	kill(victims)
	s.start(restarted)
	name := "kill one replica of " + shard.Name + " and restart a second"
	s.hold(record.Fault{Name: name, Dead: names(missing), Unavailable: stalled}, 3*time.Second)
	return missing, stalled
}

// ReturnEmpty ends a stall by bringing the missing replica back with an empty disk.
func ReturnEmpty(role string) Fault {
	return func(s *Saboteur) {
		missing, _ := s.stall(s.anyShard(role))
		emptyDisks(missing)
		s.start(missing)
	}
}

// Override ends a stall without the missing replica. The other two disks are sound, so nothing may be lost.
func Override(role string) Fault {
	return func(s *Saboteur) {
		missing, stalled := s.stall(s.anyShard(role))
		// The others need the coordinator, so it goes first.
		if index := slices.Index(stalled, coordinator); index > 0 {
			stalled[0], stalled[index] = stalled[index], stalled[0]
		}
		for _, shard := range stalled {
			s.operate("override --accept-data-loss " + shard)
		}
		s.hold(record.Fault{Name: fmt.Sprint("override ", stalled), Dead: names(missing), Tolerated: true}, 2*time.Second)
		s.start(missing)
	}
}

// RestartBesideDead restarts one of a shard's replicas when another has been dead for ten seconds. The shard must serve.
func RestartBesideDead(role string) Fault {
	return func(s *Saboteur) {
		shard := s.anyShard(role)
		machines := s.copyset(shard)
		dead, restarted := machines[0], machines[1]
		kill(dead)
		s.hold(record.Fault{Name: "kill " + dead[0].Machine, Dead: names(dead), Tolerated: true}, 10*time.Second)
		s.during(record.Fault{Name: "restart " + restarted[0].Machine + " beside it", Dead: names(dead), Tolerated: true}, func() {
			kill(restarted)
			s.start(restarted)
			time.Sleep(3 * time.Second)
		})
		s.start(dead)
	}
}

// Backup makes one, which is restored once the scenario has been judged.
func Backup(s *Saboteur) {
	s.BackupBegan = record.Now()
	s.during(record.Fault{Name: "backup", Planned: true}, func() { s.operate("backup --out " + s.folder + ".backup") })
}

// Restore kills the cluster and makes a new one from that backup, with the checkouts that called the gateway in doubt.
func (c *Cluster) Restore(folder string, called []string) error {
	kill(c.Nodes)
	kill(c.Workers)
	list := c.folder + ".called"
	var lines strings.Builder
	for _, id := range called {
		fmt.Fprintf(&lines, "{\"id\": %q}\n", id)
	}
	must(os.WriteFile(list, []byte(lines.String()), 0o600))
	restore := exec.Command(c.program, "restore", "--from", c.folder+".backup", "--dir", folder, "--in-doubt", "checkout/checkout="+list, "--trust-bare-ids")
	if output, err := restore.CombinedOutput(); err != nil {
		return fmt.Errorf("restore: %w: %s", err, output)
	}
	return nil
}
