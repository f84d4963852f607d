package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

type report struct {
	Started  string            `json:"started"`
	Cores    int               `json:"cores"`
	Versions map[string]string `json:"versions"`
	Options  options           `json:"options"`
	Results  []result          `json:"results"`
}

func (report report) save(folder string) error {
	content, err := json.MarshalIndent(report, "", "  ")
	return errors.Join(err,
		os.WriteFile(filepath.Join(folder, "results.json"), append(content, '\n'), 0o644),
		os.WriteFile(filepath.Join(folder, "results.md"), []byte(report.markdown()), 0o644))
}

func (report report) markdown() string {
	options := report.Options
	lines := []string{
		fmt.Sprintf("%d cores, %d ms flush, %d s for each rate. Latencies are to the gateway, in ms.",
			report.Cores, options.FlushMs, options.Seconds),
		"",
		fmt.Sprintf("| system | best p50 | best p99 | p50 / p99 at %d/s | highest rate | p99 there (limit) "+
			"| least CPU for a checkout | checkouts/s for each core |", options.FirstRate),
		"|---|--:|--:|--:|--:|--:|--:|--:|",
	}
	for _, result := range report.Results {
		lines = append(lines, result.row(options.FirstRate))
	}
	return strings.Join(lines, "\n") + "\n"
}

// row takes each figure from whichever sustained trial was best for it.
func (result result) row(commonRate int) string {
	sustained := slices.DeleteFunc(slices.Clone(result.Trials), func(t trial) bool { return !t.Sustained })
	if result.Error != "" || len(sustained) == 0 {
		return fmt.Sprintf("| %s | no figures: see results.json | | | | | | |", result.System)
	}
	least := func(figure func(trial) float64) trial {
		return slices.MinFunc(sustained, func(a, b trial) int { return cmp.Compare(figure(a), figure(b)) })
	}
	common := "–"
	if index := slices.IndexFunc(sustained, func(t trial) bool { return t.Rate == commonRate }); index >= 0 {
		common = fmt.Sprintf("%.1f / %.1f", sustained[index].Gateway.P50, sustained[index].Gateway.P99)
	}
	highest := least(func(t trial) float64 { return -float64(t.Rate) })
	cpu := least(trial.totalCPUMs).totalCPUMs()
	return fmt.Sprintf("| %s | %.1f | %.1f | %s | %d/s | %.1f (%.0f) | %.2f ms | %.0f |", result.System,
		least(func(t trial) float64 { return t.Gateway.P50 }).Gateway.P50,
		least(func(t trial) float64 { return t.Gateway.P99 }).Gateway.P99,
		common, highest.Rate, highest.Gateway.P99, result.LimitMs, cpu, 1000/cpu)
}
