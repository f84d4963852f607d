package traffic

import (
	"math/rand/v2"
	"time"

	"independent/record"
)

// Flood adds checkouts that all want one hotel. Each client asks once and leaves, so those that wait keep no others away.
func (l *Load) Flood(rate int, span time.Duration) {
	pace(rate, span, func() {
		s := l.newFlooder()
		l.workers.Go(func() { s.try(rand.Int(), 0, true, requestPatience) })
	})
}

// FloodedShard books that hotel once, to learn its shard.
func (l *Load) FloodedShard() string {
	const hotelStep = 6
	return l.newFlooder().insist(0, false).Reply.Shards[hotelStep]
}

func (l *Load) newFlooder() *shopper {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	name, number := l.client.part.name, len(l.record.Checkouts)
	order := record.Order{
		Traveler: name("t", number), Card: name("c", number), Flight: name("ample", rand.N(ampleItems)), Seats: 1, Hotel: name("ample", 0),
	}
	checkout := &record.Checkout{ID: name("k", number), Orders: []record.Order{order}, Abandoned: true}
	l.record.Checkouts = append(l.record.Checkouts, checkout)
	return &shopper{load: l, checkout: checkout}
}
