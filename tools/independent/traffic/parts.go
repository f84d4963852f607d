package traffic

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"independent/record"
)

// Part is one of several processes that load a cluster together. Each has its own checkouts, stock and travelers, and is
// its own checkouts' gateway, so that each record is whole and on one clock. The zero value is a process that works alone.
type Part struct {
	Index int
	Peers []string // where each part takes the calls that reached another
}

func (p Part) isShared() bool { return len(p.Peers) > 1 }

func (p Part) name(kind string, number int) string {
	if !p.isShared() {
		return kind + strconv.Itoa(number)
	}
	return fmt.Sprint("p", p.Index, ".", kind, number)
}

// otherOwner finds the part that made an id. One that no part made is everybody's, so that it cannot go unjudged.
func (p Part) otherOwner(id string) (owner int, isOthers bool) {
	prefix, _, _ := strings.Cut(id, ".")
	owner, err := strconv.Atoi(strings.TrimPrefix(prefix, "p"))
	return owner, err == nil && owner != p.Index && owner >= 0 && owner < len(p.Peers)
}

// separate divides a listing without parsing it, since every part reads the lines of all.
func (p Part) separate(book []byte) (own, others []byte) {
	for line := range bytes.Lines(book) {
		_, id, _ := bytes.Cut(line, []byte(`"checkout":"`))
		if _, isOthers := p.otherOwner(string(id[:min(len(id), 8)])); isOthers {
			others = append(others, line...)
		} else {
			own = append(own, line...)
		}
	}
	return own, others
}

func (p Part) bookPatience() time.Duration {
	if p.isShared() {
		return 5 * time.Minute
	}
	return requestPatience
}

// awaitOtherParts waits until no part has a checkout running, for only then are the books exact.
// Each says so by creating a car, which no order names.
func (c *Client) awaitOtherParts() {
	if !c.part.isShared() {
		return
	}
	c.insist(request{method: "PUT", path: fmt.Sprint("/v1/cars/done", c.part.Index), body: `{"capacity":1,"price":0}`})
	giveUp := record.Now() + 5*time.Minute
	for index := range c.part.Peers {
		for c.insist(request{method: "GET", path: fmt.Sprint("/v1/cars/done", index)}).status != 200 {
			if backOff(); record.Now() > giveUp {
				c.Defect("part %d never finished", index)
				return
			}
		}
	}
}

func (g *Gateway) joinPeers(routes http.Handler) error {
	_, port, _ := net.SplitHostPort(g.part.Peers[g.part.Index])
	listener, err := net.Listen("tcp", ":"+port)
	if err != nil {
		return err
	}
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	g.toPeers = &http.Transport{Protocols: protocols, DialContext: dialGathering, MaxConnsPerHost: 1}
	server := &http.Server{Handler: routes, Protocols: protocols, HTTP2: &http.HTTP2Config{MaxConcurrentStreams: 50_000}}
	go server.Serve(gatheringListener{listener})
	return nil
}

// passOn hands a call to the part that owns its checkout, once, even if the sender has died meanwhile.
func (g *Gateway) passOn(w http.ResponseWriter, owner int, checkout string, charge *record.Charge) {
	path := "/charges"
	if charge == nil {
		path += "/" + checkout + "/resolve"
	}
	body, _ := json.Marshal(charge)
	call, _ := http.NewRequest("POST", "http://"+g.part.Peers[owner]+path, io.NopCloser(bytes.NewReader(body)))
	response, err := g.toPeers.RoundTrip(call)
	if err != nil {
		fmt.Println("the gateway dropped a call:", err)
		panic(http.ErrAbortHandler)
	}
	defer response.Body.Close()
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(response.StatusCode)
	io.Copy(w, response.Body)
}
