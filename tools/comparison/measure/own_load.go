package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
)

// ownLoadHeadStart skips the low rates, which the shared generator has covered.
const ownLoadHeadStart = 32

// searchWithOwnLoad finds Tidewater's highest rate with `skylark load` and Skylark's own gateway.
// At such rates, the shared generator would take a large part of the host.
func (result *result) searchWithOwnLoad(site *site) error {
	if _, err := startCluster(site); err != nil {
		return err
	}
	return result.search(site.ownLoad, ownLoadHeadStart*site.FirstRate, site.options)
}

// loadReport is the part of `skylark load --json` that a trial needs.
type loadReport struct {
	Counts    struct{ Sent, Refused, Unanswered int }
	ToGateway struct{ All latency } `json:"to_gateway"`
	ToReply   struct{ All latency } `json:"to_reply"`
	Usage     struct {
		NodeSeconds map[string]float64 `json:"node_seconds"`
	}
}

func (site *site) ownLoad(rate, seconds int) (trial, error) {
	result := trial{Rate: rate, Seconds: seconds}
	file := filepath.Join(site.out, fmt.Sprintf("skylark-load-%d.json", rate))
	// With no order that is meant to fail, every checkout takes all nine steps, as the peers' do.
	load := site.command(site.skylark, "load", "--dir", site.data, "--json", file, "--trouble-share", "0",
		"--rate", strconv.Itoa(rate), "--seconds", strconv.Itoa(seconds), "--warm-up", "1")
	if err := load.Run(); err != nil {
		return result, fmt.Errorf("skylark load: %w", err)
	}
	var report loadReport
	content, err := os.ReadFile(file)
	if err == nil {
		err = json.Unmarshal(content, &report)
	}
	result.Missed = report.Counts.Refused + report.Counts.Unanswered
	result.Confirmed = report.Counts.Sent - result.Missed
	result.Gateway, result.Reply = report.ToGateway.All, report.ToReply.All
	result.CPUMs = map[string]float64{"skylark": 0}
	for _, used := range report.Usage.NodeSeconds {
		result.CPUMs["skylark"] += 1000 * used / float64(max(result.Confirmed, 1))
	}
	if err == nil && result.Missed == 0 && (result.Gateway.P99 == 0 || result.totalCPUMs() == 0) {
		err = fmt.Errorf("%s lacks latencies or CPU time; has its format changed?", file)
	}
	return result, err
}
