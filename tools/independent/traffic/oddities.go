package traffic

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"independent/record"
)

// Nine seats, a room and a car at this price still fit the judge's 63 bits.
const dearest = 800_000_000_000_000_000

var jsonString = regexp.MustCompile(`"[^"]*"`)

// BeOdd makes the orders, their JSON and their HTTP as odd as the documents allow. Call it before the load starts.
func (c *Client) BeOdd() {
	c.odd = &pipeliner{client: c, gathering: map[string][]*pipelined{}, idle: map[string][]*wire{}}
}

// oddID pads an id, to the longest that is allowed among other lengths.
func oddID(id string) string {
	if chance(50) {
		return id
	}
	return (id + strings.Repeat(pick([]string{"._-", "-Z", "."}), 64))[:pick([]int{64, 63, 25, 24, len(id) + 1})]
}

func oddPrice() int64 {
	return pick([]int64{0, 1, 127, 128, math.MaxUint32, math.MaxUint32 + 1, 1<<53 + 1, dearest, rand.Int64N(dearest)})
}

func oddOrder(id string, order record.Order) record.Order {
	if order.Points == 0 {
		// A rival's ids are six characters longer.
		short := id[:min(len(id), 58)]
		order.Traveler = pick([]string{order.Traveler, short, ".", "..", "null", "0", "order"})
		if chance(5) {
			order.Traveler, order.Points = short, pick([]int64{1000, 1001, math.MaxUint32 + 1, 1<<53 + 1, math.MaxInt64})
		}
	}
	if strings.HasPrefix(order.Card, "c") {
		order.Card = pick([]string{order.Card, order.Traveler, order.Flight, "-", "fraud", "decline"})
	}
	if order.Numbers == nil && chance(20) {
		order.Seats = 9
	}
	return order
}

// oddJSON keeps the meaning of an order.
func oddJSON(body string) string {
	if chance(30) {
		body = jsonString.ReplaceAllStringFunc(body, func(text string) string {
			at := 1 + rand.N(len(text)-2)
			return fmt.Sprintf(`%s\u%04x%s`, text[:at], text[at], text[at+1:])
		})
	}
	if chance(20) {
		unknown := []string{`"é\"\\\n\ud83d\ude00😀\u0000"`, `{"id":"k0","order":{"seats":[9]}}`, `-1.5e300`, `[[[null]]]`, `18446744073709551615`}
		body = `{"nöte":` + pick(unknown) + "," + body[1:]
	}
	if chance(10) {
		body = "\r\n\t " + strings.ReplaceAll(body, `":`, "\" :\r\n") + "\r\n\r\n"
	}
	if chance(2) {
		body = "\ufeff" + body
	}
	// Only a body of up to 4 KiB takes the short cut for starts.
	if chance(3) {
		body = padded(body, pick([]int{4095, 4096, 4097, 8192, 65536}))
	}
	return body
}

// newIntruder gives a checkout that must be refused, and with which status. If it ever runs, the books show it.
func (c *Client) newIntruder(ingress string) (*http.Request, int) {
	token, body, status := c.Token, `{"traveler":"intruder","card":"c","flight":"ample0","seats":1}`, 401
	if chance(50) {
		token = pick([]string{"", c.Token + "0", c.Token[1:], c.Token[:len(c.Token)-1] + "~"})
	} else {
		body, status = pick([]string{body + "x", body[:len(body)-1], strings.Replace(body, "1}", "[2,2]}", 1), strings.Replace(body, `"c"`, `"\u00e9"`, 1)}), 400
	}
	request, _ := http.NewRequest("PUT", fmt.Sprint(ingress, "/v1/checkouts/intruder", rand.Int64()), strings.NewReader(body))
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	return request, status
}

// intrude sends one such checkout on a connection that shoppers use.
func (c *Client) intrude() {
	deadline, cancel := context.WithTimeout(context.Background(), requestPatience)
	defer cancel()
	request, status := c.newIntruder(pick(c.Ingress))
	if response, err := pick(c.pools).RoundTrip(request.WithContext(deadline)); err == nil {
		io.Copy(io.Discard, response.Body)
		response.Body.Close()
		c.checkRefusal(request, status, response.StatusCode)
	}
}

func (c *Client) checkRefusal(request *http.Request, want, got int) {
	if c.count(fmt.Sprint("intruders that got ", got)); got != want && got != 503 {
		c.Defect("%s: want %d, got %d", request.URL.Path, want, got)
	}
}

func (c *Client) count(what string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.counts[what]++
}

// PrintCounts shows which of the odd paths a run reached.
func (c *Client) PrintCounts() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, what := range slices.Sorted(maps.Keys(c.counts)) {
		fmt.Printf("%9d  %s\n", c.counts[what], what)
	}
}
