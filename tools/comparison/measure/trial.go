package main

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tidewater/comparison/checkout"
)

// A trial is the result of offering one rate for a while.
type trial struct {
	Rate      int     `json:"rate"`
	Seconds   int     `json:"seconds"`
	Confirmed int     `json:"confirmed"`
	Missed    int     `json:"missed"`
	FirstMiss string  `json:"first_miss,omitempty"`
	Sustained bool    `json:"sustained"`
	Gateway   latency `json:"to_gateway_ms"`
	Reply     latency `json:"to_reply_ms"`
	// CPUMs is the CPU time for one checkout, by program.
	CPUMs map[string]float64 `json:"cpu_ms"`
}

// A latency leaves out a percentile that is unknown, as when it falls on a miss.
type latency struct {
	Least float64 `json:"least,omitempty"`
	P50   float64 `json:"p50,omitempty"`
	P99   float64 `json:"p99,omitempty"`
}

func (trial trial) totalCPUMs() (total float64) {
	for _, used := range trial.CPUMs {
		total += used
	}
	return total
}

// A generator is the open-loop load that every system gets.
type generator struct {
	endpoint endpoint
	ledger   *ledger
	limitMs  float64
}

type sample struct {
	gateway, reply time.Duration
	miss           error
}

// offer sends evenly spaced checkouts, whether or not earlier ones have been answered. It gives up
// once the backlog is well past the system's limit, so that a hopeless rate ends soon.
func (generator generator) offer(rate, seconds int) (trial, error) {
	samples := make([]sample, rate*seconds)
	var running sync.WaitGroup
	var unanswered atomic.Int64
	before, start := systemCPU(), time.Now()
	sent, mostUnanswered := 0, int64(float64(rate)*(0.25+1.5*generator.limitMs/1000))
	for ; sent < len(samples) && unanswered.Load() <= mostUnanswered; sent++ {
		index, due := sent, start.Add(time.Duration(sent)*time.Second/time.Duration(rate))
		sleepUntil(due)
		unanswered.Add(1)
		running.Go(func() {
			samples[index] = generator.send(index, due)
			unanswered.Add(-1)
		})
	}
	running.Wait()
	result := summarise(samples[:sent])
	result.Rate, result.Seconds = rate, seconds
	result.Missed = len(samples) - result.Confirmed
	result.CPUMs = cpuSince(before, result.Confirmed)
	return result, generator.ledger.verdict()
}

// send times from when the request was due, so that a late generator cannot flatter a system.
func (generator generator) send(index int, due time.Time) sample {
	id, order := generator.ledger.open()
	endpoint := generator.endpoint
	url := fmt.Sprintf(endpoint.urls[index%len(endpoint.urls)], id)
	var outcome checkout.Outcome
	if err := call(endpoint.method, url, endpoint.token, order, &outcome); err != nil {
		return sample{miss: err}
	}
	reply := time.Since(due)
	return sample{gateway: generator.ledger.replied(id, outcome).Sub(due), reply: reply}
}

// sleepUntil asks the kernel directly, because time.Sleep can be a millisecond late.
func sleepUntil(due time.Time) {
	for left := time.Until(due); left > 0; left = time.Until(due) {
		span := syscall.NsecToTimespec(int64(left))
		syscall.Nanosleep(&span, nil)
	}
}

func summarise(samples []sample) (result trial) {
	var gateway, reply []time.Duration
	for _, sample := range samples {
		if sample.miss == nil {
			gateway, reply = append(gateway, sample.gateway), append(reply, sample.reply)
		} else if result.FirstMiss == "" {
			result.FirstMiss = sample.miss.Error()
		}
	}
	result.Confirmed, result.Gateway, result.Reply = len(reply), percentiles(gateway), percentiles(reply)
	return result
}

func percentiles(times []time.Duration) latency {
	if len(times) == 0 {
		return latency{}
	}
	slices.Sort(times)
	at := func(share float64) float64 {
		return milliseconds(times[int(math.Ceil(share*float64(len(times))))-1])
	}
	return latency{milliseconds(times[0]), at(0.5), at(0.99)}
}

func cpuSince(before map[string]time.Duration, checkouts int) map[string]float64 {
	each := map[string]float64{}
	for program, used := range systemCPU() {
		each[program] = milliseconds((used - before[program]) / time.Duration(max(checkouts, 1)))
	}
	return each
}

func milliseconds(span time.Duration) float64 { return float64(span.Microseconds()) / 1000 }
