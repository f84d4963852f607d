// Package traffic plays the outside world, clients and the gateway, and writes down what they see.
package traffic

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"independent/record"
)

const requestPatience = 30 * time.Second

// Access is the part of cluster.json that a client needs.
type Access struct {
	Ingress     []string
	Token       string
	ClientToken string `json:"client_token"`
	Authority   string
	// Machines names the machine of each ingress, where its host does not tell.
	Machines map[string]string `json:"-"`
}

type Client struct {
	Access
	part    Part
	pools   []*http.Transport // the first speaks HTTP/1.1, the others HTTP/2
	odd     *pipeliner        // nil unless BeOdd was called
	mutex   sync.Mutex
	defects []string
	counts  map[string]int
}

type request struct {
	method, path, body string
	async              bool
}

type answer struct {
	sent, answered record.Time
	machine        string
	status         int
	timedOut       bool
	body           []byte
}

func NewClient(access Access, part Part) (*Client, error) {
	roots := x509.NewCertPool()
	if access.Authority != "" {
		pem, err := os.ReadFile(access.Authority)
		if err != nil {
			return nil, err
		}
		roots.AppendCertsFromPEM(pem)
	}
	client := &Client{Access: access, part: part, counts: map[string]int{}}
	for index := range 10 {
		protocols := new(http.Protocols)
		protocols.SetHTTP1(index == 0)
		protocols.SetHTTP2(index > 0)
		protocols.SetUnencryptedHTTP2(index > 0)
		pool := &http.Transport{Protocols: protocols, TLSClientConfig: &tls.Config{RootCAs: roots}, MaxConnsPerHost: 1}
		if index == 0 {
			pool.MaxConnsPerHost, pool.MaxIdleConnsPerHost = 1000, 1000
		}
		client.pools = append(client.pools, pool)
	}
	if part.isShared() {
		client.sparePackets()
	}
	return client, nil
}

func (c *Client) Defect(format string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.defects = append(c.defects, fmt.Sprintf(format, arguments...))
	// A cluster that has stalled for good takes minutes to judge, so the first signs are shown at once.
	if len(c.defects) <= 3 {
		fmt.Printf("%6.1f s  DEFECT: %.300s\n", record.Now().Seconds(), c.defects[len(c.defects)-1])
	}
}

// send makes one try, at any ingress and by either protocol.
func (c *Client) send(r request, patience time.Duration) answer {
	return c.sendTo(rand.N(len(c.Ingress)), r, patience)
}

func (c *Client) sendTo(ingress int, r request, patience time.Duration) answer {
	header := http.Header{"Authorization": {"Bearer " + c.Token}, "Content-Type": {"application/json"}}
	if r.async {
		header.Set("Prefer", "respond-async")
	}
	var pool http.RoundTripper = pick(c.pools)
	if c.odd != nil && strings.HasPrefix(r.path, "/v1/checkouts/") {
		if r.body != "" {
			r.body = oddJSON(r.body)
		}
		if chance(50) && c.odd.open.Load() < mostPipelines {
			pool = c.odd
		}
	}
	return c.sendVia(pool, c.Ingress[ingress%len(c.Ingress)], header, r, patience)
}

func (c *Client) sendVia(pool http.RoundTripper, ingress string, header http.Header, r request, patience time.Duration) answer {
	deadline, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	outgoing, err := http.NewRequestWithContext(deadline, r.method, ingress+r.path, strings.NewReader(r.body))
	if err != nil {
		panic(err)
	}
	outgoing.Header = header
	a := answer{sent: record.Now(), machine: cmp.Or(c.Machines[ingress], outgoing.URL.Hostname())}
	response, err := pool.RoundTrip(outgoing)
	if err == nil {
		a.body, err = io.ReadAll(response.Body)
		response.Body.Close()
	}
	a.answered = record.Now()
	if err != nil {
		a.timedOut = patience >= requestPatience && errors.Is(deadline.Err(), context.DeadlineExceeded)
		return a
	}
	a.status = response.StatusCode
	c.checkForm(r, response, a.body)
	return a
}

func (c *Client) checkForm(r request, response *http.Response, body []byte) {
	if response.StatusCode < 400 {
		return
	}
	if response.Header.Get("Tidewater-Elsewhere") != "" {
		c.count("503s with Tidewater-Elsewhere")
	}
	var problem struct{ Detail string }
	isProblem := strings.HasPrefix(response.Header.Get("Content-Type"), "application/problem+json")
	if !isProblem || json.Unmarshal(body, &problem) != nil || problem.Detail == "" {
		c.Defect("%s %s: %d is not problem+json with a detail: %.100q", r.method, r.path, response.StatusCode, body)
	}
	if response.StatusCode >= 500 && (response.StatusCode != 503 || response.Header.Get("Retry-After") == "") {
		c.Defect("%s %s: %d is not a 503 with Retry-After: %.200q", r.method, r.path, response.StatusCode, body)
	}
}

// insist tries for a minute to get a definite answer.
func (c *Client) insist(r request) answer { return c.insistWith(r, requestPatience) }

func (c *Client) insistWith(r request, patience time.Duration) answer {
	for giveUp := record.Now() + time.Minute; ; backOff() {
		if a := c.send(r, patience); a.isDefinite() || record.Now() > giveUp {
			return a
		}
	}
}

func (a answer) isDefinite() bool { return a.status != 0 && a.status != 503 }

// View asks one ingress for /v1/cluster.
func (c *Client) View() (record.View, bool) { return c.viewAt(rand.N(len(c.Ingress))) }

// ViewAny asks one after another, until one answers.
func (c *Client) ViewAny() (view record.View, ok bool) {
	for ingress := 0; ingress < len(c.Ingress) && !ok; ingress++ {
		view, ok = c.viewAt(ingress)
	}
	return view, ok
}

func (c *Client) viewAt(ingress int) (record.View, bool) {
	a := c.sendTo(ingress, request{method: "GET", path: "/v1/cluster"}, 3*time.Second)
	view := record.View{Sent: a.sent, Answered: a.answered}
	return view, a.status == 200 && json.Unmarshal(a.body, &view) == nil
}

func backOff() { time.Sleep(200*time.Millisecond + rand.N(800*time.Millisecond)) }

func pick[T any](choices []T) T { return choices[rand.N(len(choices))] }

func chance(percent float64) bool { return rand.Float64()*100 < percent }

func inParallel[T any](items []T, workers int, work func(T)) {
	queue := make(chan T, workers)
	var group sync.WaitGroup
	for range workers {
		group.Go(func() {
			for item := range queue {
				work(item)
			}
		})
	}
	for _, item := range items {
		queue <- item
	}
	close(queue)
	group.Wait()
}
