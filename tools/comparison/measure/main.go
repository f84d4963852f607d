// Measures each system in turn. Start it through ../run, which gives it its namespaces.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"
)

type options struct {
	FlushMs   int `json:"flush_ms"`
	Seconds   int `json:"seconds"`
	FirstRate int `json:"first_rate"`
	MaxRate   int `json:"max_rate"`
	Halvings  int `json:"halvings"`

	only, home, skylark, dataRoot, out string
}

func parseOptions() (options options) {
	flag.IntVar(&options.FlushMs, "flush-ms", 8, "delay before every flush")
	flag.IntVar(&options.Seconds, "seconds", 5, "length of each trial; the idle trial takes twice this")
	flag.IntVar(&options.FirstRate, "first-rate", 500, "checkouts a second at which the search starts")
	flag.IntVar(&options.MaxRate, "max-rate", 256_000, "checkouts a second at which the search stops")
	flag.IntVar(&options.Halvings, "halvings", 3, "trials that narrow down the highest rate")
	flag.StringVar(&options.only, "only", "", "run only the systems whose name contains this, or one of these with commas between")
	flag.StringVar(&options.dataRoot, "data", "/dev/shm", "where the systems keep their data")
	flag.StringVar(&options.out, "out", "", "folder for results and logs (default tools/comparison/results)")
	flag.StringVar(&options.home, "home", "", "the comparison folder (set by run)")
	flag.StringVar(&options.skylark, "skylark", "", "the skylark program (set by run)")
	flag.Parse()
	if options.out == "" {
		options.out = filepath.Join(options.home, "results")
	}
	// The systems run in their data folders.
	options.skylark, _ = filepath.Abs(options.skylark)
	options.out, _ = filepath.Abs(options.out)
	options.dataRoot, _ = filepath.Abs(options.dataRoot)
	return options
}

func versions(options options) map[string]string {
	output := func(program string, arguments ...string) string {
		text, _ := exec.Command(program, arguments...).Output()
		return strings.TrimSpace(string(text))
	}
	return map[string]string{
		"commit":   output("git", "-C", options.home, "describe", "--always", "--dirty"),
		"restate":  output(filepath.Join(options.home, restateServer), "--version"),
		"postgres": output(filepath.Join(options.home, postgresPrograms, "postgres"), "--version"),
		"linux":    output("uname", "-r"),
	}
}

// growFileTable does at once what Linux otherwise does by doubling. Each doubling holds up every new
// connection for tens of milliseconds, which would count as a system's latency.
func growFileTable() {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	if far := int(min(limit.Cur, 1<<16)) - 1; syscall.Dup3(syscall.Stderr, far, syscall.O_CLOEXEC) == nil {
		syscall.Close(far)
	}
}

func main() {
	options := parseOptions()
	if os.Getpid() != 1 {
		log.Fatal("start this through tools/comparison/run: it needs a process namespace of its own")
	}
	if err := os.MkdirAll(options.out, 0o755); err != nil {
		log.Fatal(err)
	}
	// The generator's own collections would count as a system's latency.
	debug.SetGCPercent(800)
	growFileTable()
	report := report{time.Now().UTC().Format(time.RFC3339), runtime.NumCPU(), versions(options), options, nil}
	status := 0
	for _, system := range systems {
		if !slices.ContainsFunc(strings.Split(options.only, ","), func(part string) bool { return strings.Contains(system.name, part) }) {
			continue
		}
		result := result{System: system.name, LimitMs: system.limitMs}
		if err := result.measure(system, options); err != nil {
			log.Printf("%s: %v (its log is in %s)", system.name, err, options.out)
			result.Error, status = err.Error(), 1
		}
		report.Results = append(report.Results, result)
		if err := report.save(options.out); err != nil {
			log.Fatal(err)
		}
	}
	fmt.Print("\n", report.markdown())
	os.Exit(status)
}
