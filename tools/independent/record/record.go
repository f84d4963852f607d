// Package record is all that clients and the gateway sent and received in one run.
package record

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"math"
	"os"
	"time"
)

// Time is the time since the process began. Clients and the gateway share this one clock.
type Time = time.Duration

// Never is later than any event.
const Never = Time(math.MaxInt64 / 2)

var began = time.Now()

func Now() Time { return time.Since(began) }

// At places a reading of this host's wall clock.
func At(wall time.Time) Time { return wall.Sub(began) }

type Record struct {
	Flush     time.Duration
	Checkouts []*Checkout
	Stock     map[string]*Stock        // by path, such as flights/f1
	Balances  map[string][]BalanceRead // by traveler; the last follows the end of every checkout
	Gateway   map[string][]Call        // by checkout
	Books     map[string][]Line        // by service, read at the end
	Views     []View
	Faults    []Fault
	Defects   []string // what went wrong outside any checkout, such as a node that exited
	// OtherBookings are the codes in the books that belong to other parts of a shared run.
	OtherBookings []string
	// Backup is when the backup began from which the cluster was later restored, or zero.
	Backup Time
}

type Order struct {
	Traveler, Card, Flight, Hotel, Car string
	Seats                              int
	Numbers                            []int // nil when any seats will do
	Points                             int64
}

// Checkout is one id. It has a second order when two clients fought over it.
type Checkout struct {
	ID        string
	Orders    []Order
	Exchanges []Exchange
	Abandoned bool // the client left without waiting for the outcome
}

// Poll stands in Exchange.Order for a GET.
const Poll = -1

type Exchange struct {
	Sent, Answered Time
	Machine        string // the ingress's, by name or address
	Order          int
	Async          bool
	Status         int // 0 if no answer came
	TimedOut       bool
	Reply          *Reply
}

type Reply struct {
	ID, Status, Reason, Booking string
	Seats                       []int
	Amount                      int64
	Shards                      []string
	Rollbacks                   int
}

type Stock struct {
	Capacity int64
	Writes   []PriceWrite
	Reads    []StockRead // the last one follows the end of every checkout
}

// PriceWrite is one PUT. Without an answer it may take effect at any later time, and Confirmed is Never.
type PriceWrite struct {
	Sent, Confirmed Time
	Price           int64
}

type StockRead struct {
	Sent, Answered        Time
	Capacity, Price, Held int64
}

type BalanceRead struct {
	Sent, Answered Time
	Points         int64
}

type Charge struct {
	Checkout, Card, Flight string
	Amount                 int64
	Seats                  []int
}

// Call is one request that reached the gateway.
type Call struct {
	Arrived  Time
	Charge   *Charge // nil for a resolve
	Decision string  // approved, declined, closed, or empty if the gateway did not act
	Mischief string
}

// Line is one line of /v1/records, of any service.
type Line struct {
	Checkout, Traveler, Flight, Card, Hotel, Car, Status, Booking string
	Seats                                                         []int
	Fare, Points, Amount                                          int64
}

// View is one answer of /v1/cluster.
type View struct {
	Sent, Answered Time
	Shards         []Shard
}

// Shard is one instance of a service. Several may share a Raft group.
type Shard struct {
	Name, Leader string
	Group        string `json:"shard"` // empty in releases that share none
	Incarnation  int64
	Replicas     []string
	CaughtUp     bool   `json:"caught_up"`
	SplitFrom    string `json:"split_from"`
}

// Fault is wholly in force from From to Until.
type Fault struct {
	Name        string
	From, Until Time
	Dead        []string // nodes
	Behind      []string // nodes that are up, and can receive nothing from the others
	Gone        []string // machines whose ingress is still dead from an earlier fault
	Unavailable []string // shards that can make nothing durable
	Carried     []string // those of them whose leaders run, and log once, so that another shard may save their steps
	Tolerated   bool     // service must go on meanwhile
	Silences    bool     // an ingress may be unable to answer at all
	Planned     bool     // an operator's change, which may cost no work
	Stall       Time     // if set, every shard must serve a new checkout within this time
	Deadline    Time     // if set, every request to Ingress must be answered within this time
	Ingress     string   // a machine, or empty for all
	Swamped     string   // a shard that is sent more than it can take, which must cost the other checkouts nothing
	Unwell      string   // a machine that is alive but slow or hard to reach; what that costs the others' clients is counted
	Crash       *Crash   // if set, nothing else went wrong meanwhile, so every rollback must be this crash's doing
	Harmless    bool     // nothing dies or is silent for over 3 s, so no payment may be left unresolved
	Calm        bool     // it is only load, so no leader may change and nothing be rolled back
	BadLink     bool     // all machines are well, and only one link between them is not
	Surge       *Surge
	Unnoted     bool // it stands for whatever was done to a remote cluster
}

// Crash is the death of some nodes of a cluster whose leaders were not moving.
type Crash struct {
	Struck Time     // no node was dead before this
	Led    []string // the shards whose leaders died
}

func (r *Record) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	packed, _ := gzip.NewWriterLevel(file, gzip.BestSpeed)
	return errors.Join(json.NewEncoder(packed).Encode(r), packed.Close(), file.Close())
}

func Load(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	packed, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	r := new(Record)
	return r, json.NewDecoder(packed).Decode(r)
}
