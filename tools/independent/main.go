// Command independent checks a Skylark cluster against its documents, from the outside. See README.md.
package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"independent/host"
	"independent/judge"
	"independent/record"
	"independent/traffic"
)

var (
	program  = flag.String("program", "target/release/skylark", "the program under test")
	folder   = flag.String("dir", ".", "where the cluster goes, and the record of a failed run")
	rate     = flag.Int("rate", 0, "checkouts a second, in place of the scenario's")
	core     = flag.String("core", "", "the only core that the cluster may use")
	manifest = flag.String("cluster", "cluster.json", "for `remote`: the cluster's manifest")
	listen   = flag.String("gateway", "127.0.0.1:0", "the address for the gateway")
	duration = flag.Duration("for", time.Minute, "for `remote`: how long the load lasts, unless SIGINT ends it")
	flush    = flag.Duration("flush", 0, "for `remote`: the cluster's flush delay")
	notes    = flag.String("notes", "", "for `remote`: a file that says when each fault was in force")
	highest  = flag.Int("highest", 0, "for `remote`: this process's share of the highest rate that the cluster can take")
	surges   = flag.String("surges", "", "for `remote`: when each surge comes, as in 20s:burst,30s:flood")
	startAt  = flag.Int64("start", 0, "for `remote`: the Unix second from which -surges and -for count, if not from the load's start")
	parts    = flag.String("parts", "", "for `remote`: an address for each process that shares the run, with commas between")
	part     = flag.Int("part", 0, "for `remote`: which of those this is, from 0")
)

func main() {
	flag.Parse()
	// The record only grows, and tracing it takes cores from the cluster under test.
	debug.SetGCPercent(300)
	var err error
	switch name := flag.Arg(0); name {
	case "rules":
		err = checkRules()
	case "remote":
		err = checkRemote()
	case "list":
		cannotRun := func(name string) bool { return strings.HasPrefix(name, "upgrade") && os.Getenv("OLD_SKYLARK") == "" }
		fmt.Println(strings.Join(slices.DeleteFunc(slices.Sorted(maps.Keys(scenarios)), cannotRun), "\n"))
		return
	case "judge":
		err = judgeFile(flag.Arg(1))
	default:
		err = checkScenario(name)
	}
	if err != nil {
		fmt.Println("FAILED:", err)
		os.Exit(1)
	}
	fmt.Println("passed")
}

func checkScenario(name string) error {
	scenario, ok := scenarios[name]
	if !ok {
		return fmt.Errorf("give one of rules, remote, list, judge FILE, or %v", slices.Sorted(maps.Keys(scenarios)))
	}
	// The packet filter must never touch a network that anything else uses.
	if interfaces, _ := net.Interfaces(); slices.ContainsFunc(interfaces, isOutward) {
		return errors.New("a scenario needs a network namespace of its own: start it through ./run")
	}
	gateway, err := traffic.StartGateway(*listen, traffic.Part{})
	if err != nil {
		return err
	}
	// These slow a disk with strace, which cannot hold a write that goes through io_uring.
	if strings.HasPrefix(name, "gray-nodes") || strings.HasPrefix(name, "suspicion") || name == "stuck-disk" {
		os.Setenv("TIDEWATER_NO_IO_URING", "1")
	}
	// This one has the same faults on the default path, so the nodes must inject them.
	if name == "ring-disks" {
		host.AllowInjectedFaults(*folder)
	}
	flags := fmt.Sprintf("%s %s --no-restart --flush-ms %d --gateway %s", scenario.flags, os.Getenv("UP_FLAGS"), scenario.flushMs, gateway.URL)
	newProgram := *program
	if strings.HasPrefix(name, "upgrade") {
		if *program = os.Getenv("OLD_SKYLARK"); *program == "" {
			return errors.New("set OLD_SKYLARK to the program of an earlier release")
		}
	}
	cluster, client, err := start("cluster", strings.Fields(flags)...)
	if err != nil {
		return err
	}
	if strings.Contains(name, "odd") {
		client.BeOdd()
	}
	load := traffic.StartLoad(client, cmp.Or(*rate, scenario.rate), demandIn(name))
	saboteur := &host.Saboteur{Cluster: cluster, Client: client, Load: load, Gateway: gateway, NewProgram: newProgram}
	isHealthy := saboteur.AwaitHealth()
	// Uneven leaders fail the scenario, but its faults are still worth trying.
	wasEven := isHealthy && saboteur.AwaitRest()
	for _, fault := range scenario.faults {
		isHealthy = isHealthy && saboteur.Apply(fault)
	}
	load.Stop()
	if isHealthy && wasEven {
		saboteur.AwaitRest()
	}
	r := load.Audit(gateway)
	client.PrintCounts()
	r.Flush, r.Faults = time.Duration(scenario.flushMs)*time.Millisecond, saboteur.Log
	if err := judgeAndKeep(r); err != nil || saboteur.BackupBegan == 0 {
		return err
	}
	return checkRestore(saboteur, flags, r)
}

// checkRestore restores the scenario's backup, sends the checkouts again, and judges both lives as one.
func checkRestore(s *host.Saboteur, flags string, before *record.Record) error {
	called := slices.Collect(maps.Keys(before.Gateway))
	if err := s.Restore(filepath.Join(*folder, "restored"), called); err != nil {
		return err
	}
	_, client, err := start("restored", strings.Fields(flags)...)
	if err != nil {
		return err
	}
	s.Load.Resend(client, s.BackupBegan)
	return judgeAndKeep(s.Load.Audit(s.Gateway))
}

func isOutward(i net.Interface) bool { return i.Flags&net.FlagUp != 0 && i.Flags&net.FlagLoopback == 0 }

func start(name string, flags ...string) (*host.Cluster, *traffic.Client, error) {
	cluster, err := host.Up(*program, filepath.Join(*folder, name), *core, flags...)
	if err != nil {
		return nil, nil, err
	}
	client, err := traffic.NewClient(cluster.Access, traffic.Part{})
	return cluster, client, err
}

func checkRules() error {
	flags := []string{"--shards", "1", "--flush-ms", "500"}
	cluster, client, err := start("cluster", flags...)
	if err != nil {
		return err
	}
	tried, broken := traffic.CheckRules(client)
	broken = append(broken, cluster.CheckRunning()...)
	if err := errors.Join(cluster.CheckRestart(), cluster.Down()); err != nil {
		return err
	}
	broken = append(broken, cluster.CheckStopped()...)
	// Settings may change from one start to the next.
	if cluster, client, err = start("cluster", append(flags, "--threads", "2", "--election-ms", "400", "--tls")...); err != nil {
		return err
	}
	broken = append(broken, traffic.CheckResumed(client)...)
	fmt.Println(tried, "rules, a restart by `up`, SIGTERM and resuming")
	if len(broken) > 0 {
		return errors.New(strings.Join(broken[:min(len(broken), 30)], "\n"))
	}
	return cluster.Down()
}

func judgeAndKeep(r *record.Record) error {
	if err := report(r); err != nil {
		path := filepath.Join(*folder, "record.json.gz")
		return errors.Join(fmt.Errorf("%w; the record is %s", err, path), r.Save(path))
	}
	return nil
}

func judgeFile(path string) error {
	r, err := record.Load(path)
	if err != nil {
		return err
	}
	return report(r)
}

func report(r *record.Record) error {
	verdict := judge.Judge(r)
	counts, _ := json.Marshal(verdict.Counts)
	fmt.Println(string(counts))
	for _, note := range verdict.Notes {
		fmt.Println(note)
	}
	for rule, cases := range verdict.Broken {
		fmt.Printf("BROKEN %d times: %s\n    %s\n", len(cases), rule, strings.Join(cases[:min(len(cases), 5)], "\n    "))
	}
	if len(verdict.Broken) > 0 {
		return errors.New("promises were broken")
	}
	return nil
}
