package traffic

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"independent/record"
)

// Past this many waiting shoppers, new ones stay away.
const maxShoppers = 20_000

// Load is open-loop checkouts, with price changes, stock reads and views of the cluster beside them.
type Load struct {
	client   *Client
	demand   Demand
	rate     int
	batches  int
	crowd    atomic.Int64 // clients of surges that still wait
	paths    []string
	stopped  atomic.Bool
	hushed   atomic.Bool
	deadline atomic.Int64
	workers  sync.WaitGroup
	mutex    sync.Mutex
	record   *record.Record
	waiting  map[*shopper]record.Time
	ended    []ended // whose histories have not been read
	watched  []*watched
}

func StartLoad(client *Client, rate int, demand Demand) *Load {
	l := &Load{client: client, demand: demand, rate: rate, batches: min(1+rate/10, 1000), waiting: map[*shopper]record.Time{}}
	l.deadline.Store(int64(record.Never))
	l.record = &record.Record{Stock: client.part.catalogue(demand, l.batches), Balances: map[string][]record.BalanceRead{}, Books: map[string][]record.Line{}}
	l.paths = slices.Collect(maps.Keys(l.record.Stock))
	inParallel(l.paths, 256, func(path string) {
		for price := 100 + rand.Int64N(2000); !l.writePrice(path, price); {
			backOff()
		}
	})
	l.workers.Go(l.sendShoppers)
	l.every(100*time.Millisecond, l.watchCluster)
	l.every(10*time.Millisecond, l.readBusyStock)
	l.every(20*time.Millisecond, l.readBusyBalance)
	for _, path := range l.paths {
		if strings.Contains(path, "repriced") {
			l.every(200*time.Millisecond, func() { l.writePrice(path, l.newPrice()) })
		}
	}
	if client.odd != nil {
		l.every(20*time.Millisecond, client.intrude)
	}
	return l
}

func (l *Load) newPrice() int64 {
	if l.client.odd != nil {
		return oddPrice()
	}
	return 1000 + rand.Int64N(1_000_000)
}

// every does not wait for one turn before the next, so that a paused ingress holds nothing else up.
func (l *Load) every(period time.Duration, work func()) {
	l.workers.Go(func() {
		for ; !l.stopped.Load(); time.Sleep(period) {
			if !l.hushed.Load() {
				l.workers.Go(work)
			}
		}
	})
}

func (l *Load) sendShoppers() {
	began := record.Now()
	for offered := 0; !l.stopped.Load(); time.Sleep(time.Millisecond) {
		for due := int((record.Now() - began).Seconds() * float64(l.rate)); offered < due; offered++ {
			l.admitShopper()
		}
	}
}

func (l *Load) admitShopper() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.waiting) >= maxShoppers || l.hushed.Load() {
		return
	}
	number := len(l.record.Checkouts)
	s := &shopper{load: l, checkout: &record.Checkout{ID: l.client.part.name("k", number)}}
	if l.client.odd != nil {
		s.checkout.ID = oddID(s.checkout.ID)
	}
	l.record.Checkouts = append(l.record.Checkouts, s.checkout)
	l.waiting[s] = record.Now()
	l.workers.Go(func() {
		s.checkout.Orders = []record.Order{l.client.part.newOrder(l.demand, number, l.batches)}
		if l.client.odd != nil {
			s.checkout.Orders[0] = oddOrder(s.checkout.ID, s.checkout.Orders[0])
		}
		s.shop()
		l.mutex.Lock()
		defer l.mutex.Unlock()
		delete(l.waiting, s)
		l.noteEnd(s.checkout)
	})
}

// HasShoppersFrom says whether any that came before the given time still wait.
func (l *Load) HasShoppersFrom(before record.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, came := range l.waiting {
		if came < before {
			return true
		}
	}
	return false
}

// Hush lets the requests under way end, and sends no others while something is done.
func (l *Load) Hush(act func()) {
	l.hushed.Store(true)
	defer l.hushed.Store(false)
	for giveUp := record.Now() + time.Minute; l.HasShoppersFrom(record.Never) && record.Now() < giveUp; {
		time.Sleep(100 * time.Millisecond)
	}
	time.Sleep(2 * time.Second)
	act()
}

// Progress gives how many shoppers have come, and how many of them still wait.
func (l *Load) Progress() (begun, waiting int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.record.Checkouts), len(l.waiting) + int(l.crowd.Load())
}

func (l *Load) isOverdue() bool { return record.Now() > record.Time(l.deadline.Load()) }

func (l *Load) writePrice(path string, price int64) bool {
	stock := l.record.Stock[path]
	body := fmt.Sprintf(`{"capacity":%d,"price":%d}`, stock.Capacity, price)
	a := l.client.send(request{method: "PUT", path: "/v1/" + path, body: body}, requestPatience)
	write := record.PriceWrite{Sent: a.sent, Confirmed: record.Never, Price: price}
	if a.status == 200 {
		write.Confirmed = a.answered
	} else if a.isDefinite() {
		l.client.Defect("PUT %s: %d %s", path, a.status, a.body)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	stock.Writes = append(stock.Writes, write)
	return a.isDefinite()
}

func (l *Load) readBusyStock() {
	l.mutex.Lock()
	batch := len(l.record.Checkouts) / ordersPerBatch % l.batches
	l.mutex.Unlock()
	name := l.client.part.name
	item := pick([]string{name("scarce", batch), name("repriced", rand.N(repricedItems)), name("ample", rand.N(ampleItems))})
	path := pick([]string{"flights/", "hotels/", "cars/"}) + item
	if a := l.client.send(request{method: "GET", path: "/v1/" + path}, requestPatience); a.isDefinite() {
		l.noteStock(path, a)
	}
}

func (l *Load) noteStock(path string, a answer) {
	read := record.StockRead{Sent: a.sent, Answered: a.answered}
	if a.status != 200 || json.Unmarshal(a.body, &read) != nil {
		l.client.Defect("GET %s: %d %s", path, a.status, a.body)
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.record.Stock[path].Reads = append(l.record.Stock[path].Reads, read)
}

func (l *Load) readBusyBalance() {
	l.mutex.Lock()
	traveler := l.client.part.sharedTraveler(len(l.record.Checkouts))
	l.mutex.Unlock()
	if a := l.client.send(request{method: "GET", path: "/v1/travelers/" + traveler}, requestPatience); a.isDefinite() {
		l.noteBalance(traveler, a)
	}
}

func (l *Load) noteBalance(traveler string, a answer) {
	read := record.BalanceRead{Sent: a.sent, Answered: a.answered}
	if a.status != 200 || json.Unmarshal(a.body, &read) != nil {
		l.client.Defect("GET traveler %s: %d %s", traveler, a.status, a.body)
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.record.Balances[traveler] = append(l.record.Balances[traveler], read)
}

func (l *Load) watchCluster() {
	if view, ok := l.client.View(); ok {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.record.Views = append(l.record.Views, view)
	}
}
