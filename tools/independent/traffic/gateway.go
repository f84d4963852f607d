package traffic

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"independent/record"
)

// Gateway takes every charge that it is sent, repeats included.
type Gateway struct {
	URL             string
	MischiefPercent atomic.Int64
	DelayMs         atomic.Int64 // between acting on a call and answering it
	ClosesLinks     atomic.Bool  // after each answer, and saying so
	part            Part
	toPeers         *http.Transport
	mutex           sync.Mutex
	decisions       map[string]string
	calls           map[string][]record.Call
}

var mischiefs = []string{"fail before", "fail after", "drop before", "drop after", "slow before", "slow after"}

func StartGateway(address string, part Part) (*Gateway, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	g := &Gateway{URL: "http://" + listener.Addr().String(), part: part, decisions: map[string]string{}, calls: map[string][]record.Call{}}
	routes := http.NewServeMux()
	routes.HandleFunc("POST /charges", func(w http.ResponseWriter, r *http.Request) {
		charge := new(record.Charge)
		// A body cut short by the sender's death is no charge.
		if json.NewDecoder(r.Body).Decode(charge) != nil {
			panic(http.ErrAbortHandler)
		}
		g.serve(w, charge.Checkout, charge)
	})
	routes.HandleFunc("POST /charges/{checkout}/resolve", func(w http.ResponseWriter, r *http.Request) {
		g.serve(w, r.PathValue("checkout"), nil)
	})
	go http.Serve(listener, routes)
	if part.isShared() {
		return g, g.joinPeers(routes)
	}
	return g, nil
}

func (g *Gateway) serve(w http.ResponseWriter, checkout string, charge *record.Charge) {
	if owner, isOthers := g.part.otherOwner(checkout); isOthers {
		g.passOn(w, owner, checkout, charge)
		return
	}
	if g.ClosesLinks.Load() {
		w.Header().Set("Connection", "close")
	}
	call := record.Call{Arrived: record.Now(), Charge: charge}
	if chance(float64(g.MischiefPercent.Load())) {
		call.Mischief = pick(mischiefs)
	}
	if call.Mischief == "slow before" {
		dawdle()
	}
	decision := g.decide(checkout, call)
	time.Sleep(time.Duration(g.DelayMs.Load()) * time.Millisecond)
	switch call.Mischief {
	case "fail before", "fail after":
		w.WriteHeader(pick([]int{500, 502, 503}))
		return
	case "drop before", "drop after":
		panic(http.ErrAbortHandler)
	case "slow after":
		dawdle()
	}
	w.Header().Set("Content-Type", "application/json")
	if charge != nil && decision == "closed" {
		w.WriteHeader(409)
	}
	fmt.Fprintf(w, `{"status":%q}`, decision)
}

// dawdle now and then outlasts the 10 s for which Skylark waits, so that a resolve overtakes its charge.
func dawdle() {
	if chance(3) {
		time.Sleep(11 * time.Second)
	}
	time.Sleep(rand.N(500 * time.Millisecond))
}

func (g *Gateway) decide(checkout string, call record.Call) string {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if call.Mischief != "fail before" && call.Mischief != "drop before" {
		switch {
		case g.decisions[checkout] != "":
		case call.Charge == nil:
			g.decisions[checkout] = "closed"
		case strings.HasPrefix(call.Charge.Card, "decline-"):
			g.decisions[checkout] = "declined"
		default:
			g.decisions[checkout] = "approved"
		}
		call.Decision = g.decisions[checkout]
	}
	g.calls[checkout] = append(g.calls[checkout], call)
	return call.Decision
}

func (g *Gateway) log() map[string][]record.Call {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return maps.Clone(g.calls)
}
