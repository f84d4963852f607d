package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"time"

	"independent/host"
	"independent/record"
	"independent/traffic"
)

// checkRemote loads a cluster that someone else runs and harms. They mend it before the load ends.
func checkRemote() error {
	share := traffic.Part{Index: *part, Peers: strings.Split(*parts, ",")}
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
	awaitEnd(load)
	unknown := record.Fault{Name: "unknown", Until: record.Now(), Silences: true}
	load.Stop()
	(&host.Saboteur{Cluster: new(host.Cluster), Client: client}).AwaitHealth()
	r := load.Audit(gateway)
	noted, err := readNotes(r.Views)
	r.Flush, r.Faults = *flush, append(noted, unknown)
	return errors.Join(err, judgeAndKeep(r))
}

// awaitEnd shows meanwhile whether the cluster and this process keep up with the rate.
func awaitEnd(load *traffic.Load) {
	const seconds = 5
	interrupted, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	end, tick := time.After(*duration), time.Tick(seconds*time.Second)
	for before := 0; ; {
		select {
		case <-tick:
			begun, waiting := load.Progress()
			fmt.Printf("%6.1f s  %d begun a second, %d waiting\n", record.Now().Seconds(), (begun-before)/seconds, waiting)
			before = begun
		case <-interrupted.Done():
			return
		case <-end:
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
		case "other":
		default:
			return nil, fmt.Errorf("the note %q: its kind must be tolerated, stalled or other", line)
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
