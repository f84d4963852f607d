package traffic

import (
	"encoding/json"
	"math/rand/v2"
	"slices"

	"independent/record"
)

const (
	ample          = 100_000_000
	ampleItems     = 32
	repricedItems  = 2
	ordersPerBatch = 1000 // scarce stock is replaced this often, so that some is always running out
)

// Demand says how much of the traffic goes for stock that sells out, and how much of that a batch of orders finds.
type Demand struct {
	scarcePercent, numberedPercent float64
	seats, rooms, cars             int64
}

var (
	Usual = Demand{scarcePercent: 10, numberedPercent: 50, seats: 60, rooms: 6, cars: 4}
	// In a Sale, seats, rooms and cars run out together half way through a batch, while failed checkouts give some back.
	Sale = Demand{scarcePercent: 70, numberedPercent: 10, seats: 700, rooms: 150, cars: 140}
)

func (p Part) catalogue(demand Demand, batches int) map[string]*record.Stock {
	stock := map[string]*record.Stock{}
	for kind, scarce := range map[string]int64{"flights": demand.seats, "hotels": demand.rooms, "cars": demand.cars} {
		for index := range ampleItems {
			stock[kind+"/"+p.name("ample", index)] = &record.Stock{Capacity: ample}
		}
		for index := range repricedItems {
			stock[kind+"/"+p.name("repriced", index)] = &record.Stock{Capacity: ample}
		}
		for index := range batches {
			stock[kind+"/"+p.name("scarce", index)] = &record.Stock{Capacity: scarce}
		}
	}
	return stock
}

func (p Part) newOrder(demand Demand, number, batches int) record.Order {
	family := func() string { return p.name("ample", rand.N(ampleItems)) }
	order := record.Order{Traveler: p.name("t", number), Card: p.name("c", number), Seats: 1 + rand.N(3)}
	switch {
	case chance(demand.scarcePercent):
		family = func() string { return p.name("scarce", number/ordersPerBatch%batches) }
		if chance(demand.numberedPercent) {
			order.Numbers = rand.Perm(int(demand.seats) + 1)[:order.Seats]
			for index := range order.Numbers {
				order.Numbers[index]++
			}
		}
	case chance(5):
		family = func() string { return p.name("repriced", rand.N(repricedItems)) }
	case chance(20):
		family = func() string { return p.name("ample", 0) }
	}
	item := func(percent float64) string {
		switch {
		case !chance(percent):
			return ""
		case chance(0.5):
			return "unknown"
		}
		return family()
	}
	order.Flight, order.Hotel, order.Car = item(100), item(50), item(50)
	if chance(10) {
		order.Traveler, order.Points = p.sharedTraveler(number), 1+rand.Int64N(400)
	}
	if chance(6) {
		order.Card = pick([]string{"fraud-", "decline-"}) + order.Card
	}
	return order
}

// sharedTraveler is spent from by about ten orders, which want more points than there are.
func (p Part) sharedTraveler(number int) string { return p.name("shared", number/100) }

// encode gives different bytes for the same meaning from one call to the next.
func encode(order record.Order) string {
	body := map[string]any{"traveler": order.Traveler, "card": order.Card, "flight": order.Flight, "seats": order.Seats}
	if order.Numbers != nil {
		numbers := slices.Clone(order.Numbers)
		if chance(50) {
			slices.Reverse(numbers)
		}
		body["seats"] = numbers
	}
	for field, id := range map[string]string{"hotel": order.Hotel, "car": order.Car} {
		if id != "" {
			body[field] = id
		} else if chance(20) {
			body[field] = nil
		}
	}
	if order.Points > 0 || chance(20) {
		body["points"] = order.Points
	}
	text, _ := json.Marshal(body)
	return string(text)
}
