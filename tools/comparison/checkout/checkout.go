// Package checkout is Skylark's checkout on the path where nothing is refused: its messages, and
// the same nine steps in the same order. The caller supplies the way to run a step.
package checkout

// Prices in cents, the same for every flight, hotel and car.
const (
	SeatPrice = 21900
	RoomPrice = 12000
	CarPrice  = 4500
)

// Order is the body of a checkout request.
type Order struct {
	Traveler string `json:"traveler"`
	Card     string `json:"card"`
	Flight   string `json:"flight"`
	Seats    int    `json:"seats"`
	Hotel    string `json:"hotel"`
	Car      string `json:"car"`
	Points   int    `json:"points"`
}

// Amount is what the order must be charged.
func (order Order) Amount() int {
	return order.Seats*SeatPrice + RoomPrice + CarPrice - order.Points
}

// Outcome is the body of the reply.
type Outcome struct {
	ID      string `json:"id"`
	Status  string `json:"status"`
	Seats   []int  `json:"seats"`
	Amount  int    `json:"amount"`
	Booking string `json:"booking"`
}

// Steps runs steps durably: when a method returns, its result is on disk.
type Steps interface {
	// Add raises a service's counter for a key, and returns the new total.
	Add(service, key string, count int) (int, error)
	// Pay sends the charge to the gateway, and returns its answer.
	Pay(charge Charge) (string, error)
}

// Run takes one checkout through the nine steps.
func Run(steps Steps, id string, order Order) (Outcome, error) {
	var seats []int
	for _, step := range []struct {
		service, key string
		count        int
	}{
		{"cart", order.Traveler, 1},
		{"seat-hold", order.Flight, order.Seats},
		{"pricing", order.Flight, order.Seats * SeatPrice},
		{"fraud", order.Card, 1},
		{"loyalty", order.Traveler, order.Points},
		{"hotel", order.Hotel, 1},
		{"car", order.Car, 1},
	} {
		total, err := steps.Add(step.service, step.key, step.count)
		if err != nil {
			return Outcome{}, err
		}
		if step.service == "seat-hold" {
			for seat := total - order.Seats + 1; seat <= total; seat++ {
				seats = append(seats, seat)
			}
		}
	}
	answer, err := steps.Pay(Charge{id, order.Card, order.Amount(), order.Flight, seats})
	if err != nil || answer != "approved" {
		return Outcome{ID: id, Status: "failed"}, err
	}
	_, err = steps.Add("confirmation", id, 1)
	return Outcome{id, "confirmed", seats, order.Amount(), "B" + id}, err
}
