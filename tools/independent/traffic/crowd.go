package traffic

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"independent/record"
)

const (
	crowdPatience = 2 * time.Second
	// Past this many seconds' work waiting, a crowd stops growing. That bounds what its retries ask of this process.
	deepestBacklog = 10
)

// Surge adds a crowd to the ordinary load, and returns when the last of it has come.
func (l *Load) Surge(name string, highest int) record.Fault {
	surge := record.Surges[name]
	surge.Highest, surge.Ordinary = highest, l.rate
	fault := record.Fault{Name: fmt.Sprintf("%s of %d a second", name, surge.Rate()), From: record.Now(), Surge: &surge, Harmless: true}
	pace(surge.Rate()-l.rate, surge.Span, func() {
		if l.crowd.Load() < deepestBacklog*int64(highest) {
			l.crowd.Add(1)
			l.workers.Go(func() {
				defer l.crowd.Add(-1)
				l.joinCrowd(surge.Insists)
			})
		}
	})
	fault.Until = record.Now()
	return fault
}

// HasCrowd says whether any client of a surge still waits.
func (l *Load) HasCrowd() bool { return l.crowd.Load() > 0 }

// FindHighest raises the rate by a fifth every two seconds, until twice running over 1% are refused or kept for half a
// second. Of the other steps it gives the best rate of answers, or zero. A step's own rate may have built up a queue.
func (l *Load) FindHighest() (highest int) {
	const seconds = 2
	for rate, misses := 2*l.rate, 0; misses < 2; rate += rate / 5 {
		var come, answered, failed atomic.Int64
		var step sync.WaitGroup
		pace(rate-l.rate, seconds*time.Second, func() {
			come.Add(1)
			step.Go(func() {
				if e := l.joinCrowd(false); e.Status == 200 && e.Answered-e.Sent < 500*time.Millisecond {
					answered.Add(1)
				} else {
					failed.Add(1)
				}
			})
		})
		reached := l.rate + int(answered.Load())/seconds
		step.Wait()
		if misses++; 100*failed.Load() <= come.Load() {
			highest, misses = max(highest, reached), 0
		}
	}
	return highest
}

func (l *Load) joinCrowd(insists bool) record.Exchange {
	l.mutex.Lock()
	number := len(l.record.Checkouts)
	s := &shopper{load: l, checkout: &record.Checkout{ID: l.client.part.name("k", number), Abandoned: !insists}}
	l.record.Checkouts = append(l.record.Checkouts, s.checkout)
	l.mutex.Unlock()
	s.checkout.Orders = []record.Order{l.client.part.newOrder(l.demand, number, l.batches)}
	for ingress := rand.N(1000); ; ingress++ {
		e := s.try(ingress, 0, false, crowdPatience)
		if !insists || e.Status != 0 && e.Status != 503 || l.isOverdue() {
			return e
		}
		time.Sleep(time.Second + rand.N(time.Second))
	}
}

// pace does something at a rate, however long each turn's work then takes.
func pace(rate int, span time.Duration, arrive func()) {
	began := record.Now()
	for sent := 0; record.Now() < began+span; time.Sleep(time.Millisecond) {
		for due := int((record.Now() - began).Seconds() * float64(rate)); sent < due; sent++ {
			arrive()
		}
	}
}
