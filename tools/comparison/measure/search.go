package main

import (
	"errors"
	"fmt"
	"log"
	"net"
	"net/http"

	"tidewater/comparison/checkout"
)

// A result holds every trial of one system, in order, the failed ones too.
type result struct {
	System  string  `json:"system"`
	LimitMs float64 `json:"p99_limit_ms"`
	Trials  []trial `json:"trials"`
	Error   string  `json:"error,omitempty"`
}

// An offer runs one trial. Its error is for a wrong answer, not for a slow or missing one.
type offer func(rate, seconds int) (trial, error)

// measure starts a system from nothing, runs its trials and removes it.
func (result *result) measure(system system, options options) error {
	site, err := newSite(options, system.name)
	if err != nil {
		return err
	}
	defer site.clear()
	if system.ownLoad {
		return result.searchWithOwnLoad(site)
	}

	listener, err := net.Listen("tcp", checkout.GatewayAddress)
	if err != nil {
		return err
	}
	ledger := newLedger()
	gateway := http.Server{Handler: ledger}
	go gateway.Serve(listener)
	defer gateway.Close()
	defer client.CloseIdleConnections()

	endpoint, err := system.start(site)
	if err != nil {
		return err
	}
	shared := generator{endpoint, ledger, system.limitMs}.offer
	if err := warmUp(shared); err != nil {
		return err
	}
	if err := result.tryIdle(shared, system, options); err != nil {
		return err
	}
	return result.search(shared, options.FirstRate, options)
}

// warmUp waits until the system answers evenly: its leaders are elected, its connections open.
func warmUp(offer offer) error {
	for range 20 {
		trial, err := offer(100, 1)
		if err != nil || trial.Missed == 0 && trial.Reply.P99 < 2*trial.Reply.P50+50 {
			return err
		}
	}
	return errors.New("it never answered a second of light load evenly")
}

// tryIdle gives the best latency, and with it the proof that the flush delay applies.
func (result *result) tryIdle(offer offer, system system, options options) error {
	trial, err := result.try(offer, system.idleRate, 2*options.Seconds)
	if least := trial.Gateway.Least; err == nil && least < float64(system.flushes*options.FlushMs) {
		return fmt.Errorf("a charge came after %.1f ms, too soon for %d delayed flushes", least, system.flushes)
	}
	return err
}

// search doubles or halves the rate until it has one that is sustained and one that is not, then
// halves the gap between them a few times.
func (result *result) search(offer offer, firstRate int, options options) error {
	good, bad, halvings := 0, 0, 0
	for rate := min(firstRate, options.MaxRate); rate > max(good, 10) && halvings <= options.Halvings; {
		trial, err := result.try(offer, rate, options.Seconds)
		if err != nil {
			return err
		}
		if trial.Sustained {
			good = rate
		} else {
			bad = rate
		}
		switch {
		case bad == 0:
			rate = min(2*rate, options.MaxRate)
		case good == 0:
			rate /= 2
		default:
			rate, halvings = (good+bad)/2, halvings+1
		}
	}
	return nil
}

func (result *result) try(offer offer, rate, seconds int) (trial, error) {
	trial, err := offer(rate, seconds)
	trial.Sustained = err == nil && trial.Missed == 0 && trial.Gateway.P99 <= result.LimitMs
	result.Trials = append(result.Trials, trial)
	log.Printf("%s at %d/s: p50 %.1f ms, p99 %.1f ms, %d missed, %.2f ms of CPU each, sustained: %t",
		result.System, rate, trial.Gateway.P50, trial.Gateway.P99, trial.Missed, trial.totalCPUMs(), trial.Sustained)
	return trial, err
}
