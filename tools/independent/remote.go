package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strings"
	"time"

	"independent/host"
	"independent/record"
	"independent/traffic"
)

// checkRemote loads a cluster that someone else runs and harms. They mend it before the load ends.
func checkRemote() error {
	share := traffic.Part{Index: *part, Peers: strings.Split(*parts, ",")}
	plan, err := readSurges()
	if err != nil {
		return err
	}
	gateway, err := traffic.StartGateway(*listen, share)
	if err != nil {
		return err
	}
	var access traffic.Access
	text, err := os.ReadFile(*manifest)
	if err := errors.Join(err, json.Unmarshal(text, &access)); err != nil {
		return err
	}
	client, err := traffic.NewClient(access, share)
	if err != nil {
		return err
	}
	load := traffic.StartLoad(client, cmp.Or(*rate, 1000), traffic.Usual)
	start := time.Now()
	if *startAt != 0 {
		start = time.Unix(*startAt, 0)
	}
	running, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	running, cancel := context.WithDeadline(running, start.Add(*duration))
	go showProgress(running, load)
	sent := sendSurges(running, load, start, plan)
	<-running.Done()
	cancel()
	stop()
	unknown := record.Fault{Name: "unknown", Until: record.Now(), Silences: true, Unnoted: true}
	load.Stop()
	(&host.Saboteur{Cluster: new(host.Cluster), Client: client}).AwaitHealth()
	r := load.Audit(gateway)
	noted, err := readNotes(r.Views)
	r.Flush, r.Faults = *flush, slices.Concat(noted, sent, []record.Fault{unknown})
	return errors.Join(err, judgeAndKeep(r))
}

type plannedSurge struct {
	at   time.Duration
	name string
}

func readSurges() (plan []plannedSurge, err error) {
	for word := range strings.FieldsFuncSeq(*surges, func(r rune) bool { return r == ',' }) {
		offset, name, _ := strings.Cut(word, ":")
		at, err := time.ParseDuration(offset)
		if _, isKnown := record.Surges[name]; err != nil || !isKnown || *highest < 2*cmp.Or(*rate, 1000) {
			return nil, fmt.Errorf("the surge %q needs a time, one of %v, and a -highest of twice -rate or more", word, slices.Sorted(maps.Keys(record.Surges)))
		}
		plan = append(plan, plannedSurge{at, name})
	}
	return plan, nil
}

func sendSurges(running context.Context, load *traffic.Load, start time.Time, plan []plannedSurge) (sent []record.Fault) {
	for _, surge := range plan {
		select {
		case <-time.After(time.Until(start.Add(surge.at))):
			fault := load.Surge(surge.name, *highest)
			fmt.Printf("%6.1f to %5.1f s  %s\n", fault.From.Seconds(), fault.Until.Seconds(), fault.Name)
			sent = append(sent, fault)
		case <-running.Done():
			return sent
		}
	}
	return sent
}

// showProgress shows whether the cluster and this process keep up with the rate.
func showProgress(running context.Context, load *traffic.Load) {
	const seconds = 5
	tick := time.Tick(seconds * time.Second)
	for before := 0; ; {
		select {
		case <-tick:
			begun, waiting := load.Progress()
			fmt.Printf("%6.1f s  %d begun a second, %d waiting\n", record.Now().Seconds(), (begun-before)/seconds, waiting)
			before = begun
		case <-running.Done():
			return
		}
	}
}

// readNotes reads lines of `FROM UNTIL KIND NAME`, with times in Unix milliseconds on this host.
func readNotes(views []record.View) (faults []record.Fault, err error) {
	if *notes == "" {
		return nil, nil
	}
	text, err := os.ReadFile(*notes)
	for line := range strings.Lines(string(text)) {
		var from, until int64
		var kind, name string
		if _, err := fmt.Sscan(line, &from, &until, &kind, &name); err != nil {
			return nil, fmt.Errorf("the note %q: %w", line, err)
		}
		fault := record.Fault{Name: name, From: record.At(time.UnixMilli(from)), Until: record.At(time.UnixMilli(until))}
		switch kind {
		case "tolerated":
			fault.Tolerated = true
		case "stalled":
			fault.Unavailable = shardNames(views)
		case "brief":
			fault.Harmless = true
		case "link":
			fault.Harmless, fault.BadLink = true, true
		case "other":
		default:
			return nil, fmt.Errorf("the note %q: its kind must be tolerated, stalled, brief, link or other", line)
		}
		fmt.Printf("%6.1f to %5.1f s  %s (%s)\n", fault.From.Seconds(), fault.Until.Seconds(), name, kind)
		faults = append(faults, fault)
	}
	return faults, err
}

func shardNames(views []record.View) (names []string) {
	if len(views) > 0 {
		for _, shard := range views[0].Shards {
			names = append(names, shard.Name)
		}
	}
	return names
}
