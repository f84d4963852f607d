package traffic

import (
	"fmt"
	"net/http"
	"strings"
)

// rule is a request, and the status and the piece of text that the documents promise for it.
type rule struct {
	request
	status int
	shows  string
}

func put(path, body string, status int, shows string) rule {
	return rule{request{method: "PUT", path: "/v1/" + path, body: body}, status, shows}
}

func get(path string, status int, shows string) rule {
	return rule{request{method: "GET", path: "/v1/" + path}, status, shows}
}

func trip(fields string) string {
	return `{"traveler":"ada","card":"visa","flight":"small",` + fields + `}`
}

func inventoryRules() (rules []rule) {
	for _, kind := range []string{"flights", "hotels", "cars"} {
		for _, body := range []string{
			``, `[]`, `[5,5]`, `{`, `{"capacity":5}`, `{"price":5}`, `{"capacity":0,"price":5}`, `{"capacity":100000001,"price":5}`,
			`{"capacity":5,"price":-1}`, `{"capacity":5,"price":1.5}`, `{"capacity":"5","price":1}`, `{"capacity":5,"price":1000000000000000001}`,
		} {
			rules = append(rules, put(kind+"/bad", body, 400, ""))
		}
		rules = append(rules,
			get(kind+"/bad", 404, ""),
			put(kind+"/a%20b", `{"capacity":5,"price":1}`, 400, ""),
			put(kind+"/small", `{"capacity":4,"price":1,"extra":true}`, 200, ""),
			put(kind+"/small", `{"capacity":4,"price":100}`, 200, ""),
			put(kind+"/small", `{"capacity":5,"price":7}`, 409, ""),
			get(kind+"/small", 200, `"price":100`),
			put(kind+"/dear", `{"capacity":100000000,"price":1000000000000000000}`, 200, ""),
		)
	}
	return rules
}

func malformedOrderRules() (rules []rule) {
	for _, body := range []string{
		``, `null`, `[]`, `["ada","visa","small",1]`, `{}`, trip(`"seats":1`) + `x`, trip(`"points":1`),
		trip(`"seats":0`), trip(`"seats":10`), trip(`"seats":-1`), trip(`"seats":1.5`), trip(`"seats":"1"`), trip(`"seats":null`),
		trip(`"seats":[]`), trip(`"seats":[1,1]`), trip(`"seats":[0]`), trip(`"seats":[-1]`), trip(`"seats":[1,2,3,4,5,6,7,8,9,10]`),
		trip(`"seats":1,"points":-1`), trip(`"seats":1,"hotel":""`), trip(`"seats":1,"car":"a/b"`), trip(`"seats":1,"hotel":"é"`),
		`{"traveler":"a b","card":"c","flight":"small","seats":1}`, `{"traveler":"a","card":"","flight":"small","seats":1}`,
		`{"traveler":"a","card":"c","flight":"` + strings.Repeat("f", 65) + `","seats":1}`,
	} {
		rules = append(rules, put("checkouts/bad", body, 400, ""))
	}
	return append(rules,
		put("checkouts/bad", padded(trip(`"seats":1`), 65537), 413, ""),
		get("checkouts/bad", 404, ""),
		put("checkouts/"+strings.Repeat("k", 65), trip(`"seats":1`), 400, ""),
		put("checkouts/a%2Fb", trip(`"seats":1`), 400, ""),
		get("checkouts/a%20b", 400, ""),
		get("flights/small", 200, `"held":0`),
		get("records/nothing", 404, ""),
		get("nothing", 404, ""),
		rule{request{method: "DELETE", path: "/v1/checkouts/bad"}, 405, ""},
	)
}

func checkoutRules() []rule {
	return []rule{
		get("travelers/ada", 200, `"points":1000`),
		put("checkouts/a", trip(`"seats":[4,2],"hotel":"small","car":"small","points":50`), 200, `"amount":350`),
		put("checkouts/a", trip(`"points":50, "car":"small", "hotel":"small", "seats":[2,4], "x":1`), 200, `"amount":350`),
		put("checkouts/a", trip(`"seats":2,"hotel":"small","car":"small","points":50`), 409, ""),
		put("checkouts/a", trip(`"seats":[4,2],"hotel":"small","car":"small","points":51`), 409, ""),
		put("checkouts/b", trip(`"seats":[1,2]`), 200, `"seat_taken"`),
		put("checkouts/c", trip(`"seats":[5]`), 200, `"seat_taken"`),
		put("checkouts/c2", trip(`"seats":[5000000000]`), 200, `"seat_taken"`),
		put("checkouts/d", trip(`"seats":3`), 200, `"sold_out"`),
		put("checkouts/e", trip(`"seats":1,"points":951`), 200, `"not_enough_points"`),
		put("checkouts/f", trip(`"seats":2,"points":9,"hotel":"small","car":"none"`), 200, `"unknown_car"`),
		get("flights/small", 200, `"held":2`),
		get("hotels/small", 200, `"held":1`),
		get("travelers/ada", 200, `"points":950`),
		put("checkouts/"+strings.Repeat("K", 61)+"._-", padded(trip(`"seats":2,"points":950`), 65536), 200, `"amount":0`),
		get("travelers/ada", 200, `"points":0`),
		put("checkouts/g", `{"traveler":"a","card":"c","flight":"dear","seats":9,"hotel":"dear","car":"dear"}`, 200, `"amount":11000000000000000000`),
		put("checkouts/h", `{"traveler":"a","card":"c","flight":"dear","seats":[100000000]}`, 200, `[100000000]`),
		{request{method: "PUT", path: "/v1/checkouts/i", body: `{"traveler":"a","card":"c","flight":"dear","seats":1}`, async: true}, 202, `"running"`},
		get("records/loyalty", 200, `"points":950`),
		get("cluster", 200, `"coordinator/0"`),
	}
}

func padded(body string, size int) string { return body + strings.Repeat(" ", size-len(body)) }

// CheckRules tries the rules that need no fault on a fresh cluster, and returns how many and those that were broken.
func CheckRules(c *Client) (tried int, broken []string) {
	expect := func(pool *http.Transport, token string, r rule) {
		header := http.Header{}
		if token != "" {
			header.Set("Authorization", "Bearer "+token)
		}
		if r.async {
			header.Set("Prefer", "respond-async")
		}
		tried++
		a := c.sendVia(pool, pick(c.Ingress), header, r.request, requestPatience)
		if !r.isKeptBy(a) {
			c.Defect("%s %s %.120s: want %d %s, got %d %.200s", r.method, r.path, r.body, r.status, r.shows, a.status, a.body)
		}
	}
	for _, pool := range c.pools[:2] {
		for _, r := range append(inventoryRules(), malformedOrderRules()...) {
			expect(pool, c.Token, r)
		}
		for _, path := range []string{"flights/small", "travelers/ada", "checkouts/a", "records/cart", "cluster", "counters", "runs", "openapi.json"} {
			expect(pool, "", get(path, 401, ""))
			expect(pool, c.Token+"0", get(path, 401, ""))
		}
		expect(pool, "", put("checkouts/bad", trip(`"seats":1`), 401, ""))
		expect(pool, c.ClientToken, get("flights/small", 200, ""))
		expect(pool, c.ClientToken, get("records/cart", 403, ""))
		expect(pool, c.ClientToken, get("counters", 403, ""))
		expect(pool, c.ClientToken, put("flights/small", `{"capacity":4,"price":1}`, 403, ""))
		expect(pool, "", rule{request{method: "GET", path: "/healthz"}, 200, ""})
		expect(pool, "", rule{request{method: "GET", path: "/readyz"}, 200, ""})
		expect(pool, c.ClientToken, rule{request{method: "GET", path: "/metrics"}, 403, ""})
		expect(pool, c.Token, rule{request{method: "GET", path: "/metrics"}, 200, "tidewater_shard_caught_up"})
		expect(pool, "", rule{request{method: "GET", path: "/console/"}, 200, ""})
		for _, path := range []string{"cluster", "stages", "recoveries", "timelines", "runs"} {
			expect(pool, c.Token, get(path, 200, ""))
			expect(pool, c.ClientToken, get(path, 403, ""))
		}
		expect(pool, c.ClientToken, rule{request{method: "POST", path: "/v1/shards/cart/0/override"}, 403, ""})
	}
	for _, r := range checkoutRules() {
		expect(pick(c.pools), c.Token, r)
	}
	c.checkStreams()
	return tried + 1, c.defects
}

// checkStreams puts 1,000 checkouts on one connection. With a slow flush, all are sent before any can end,
// so a connection that takes fewer streams makes the last ones wait twice as long.
func (c *Client) checkStreams() {
	answers := make(chan answer)
	for number := range 1000 {
		r := put(fmt.Sprint("checkouts/s", number), fmt.Sprintf(`{"traveler":"t%d","card":"c%d","flight":"dear","seats":1}`, number, number), 0, "")
		go func() {
			answers <- c.sendVia(c.pools[1], c.Ingress[0], http.Header{"Authorization": {"Bearer " + c.Token}}, r.request, requestPatience)
		}()
	}
	quickest := <-answers
	for range 999 {
		if a := <-answers; a.status != 200 || a.answered-quickest.sent > 2*(quickest.answered-quickest.sent) {
			c.Defect("one of 1,000 streams got %d after %v; the quickest took %v", a.status, a.answered-a.sent, quickest.answered-quickest.sent)
		}
	}
}

// CheckResumed looks for what CheckRules left, in a cluster that has been stopped and resumed since.
func CheckResumed(c *Client) (broken []string) {
	for _, r := range []rule{get("checkouts/a", 200, `"amount":350`), get("flights/small", 200, `"held":4`), get("checkouts/i", 200, `"confirmed"`)} {
		if a := c.insist(r.request); !r.isKeptBy(a) {
			c.Defect("after resuming, %s: want %s, got %d %s", r.path, r.shows, a.status, a.body)
		}
	}
	return c.defects
}

func (r rule) isKeptBy(a answer) bool {
	return a.status == r.status && strings.Contains(strings.ReplaceAll(string(a.body), " ", ""), r.shows)
}
