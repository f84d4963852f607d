package traffic

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	gatherFor  = time.Millisecond
	gatherUpTo = 1 << 20
)

// sparePackets keeps a run at peak from spending the machines' packets on its clients: it uses one HTTP/2 connection to
// each ingress, with many requests to a write, and HTTP/1.1 for only one request in fifty.
func (c *Client) sparePackets() {
	c.pools[1].DialContext = dialGathering
	c.pools = append(c.pools[:1], slices.Repeat([]*http.Transport{c.pools[1]}, 49)...)
}

// gathering is a connection whose writes wait a moment for company.
type gathering struct {
	net.Conn
	mutex   sync.Mutex
	pending []byte
	err     error
}

func (g *gathering) Write(bytes []byte) (int, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.pending) == 0 {
		time.AfterFunc(gatherFor, func() {
			g.mutex.Lock()
			defer g.mutex.Unlock()
			g.flush()
		})
	}
	if g.pending = append(g.pending, bytes...); len(g.pending) > gatherUpTo {
		g.flush()
	}
	return len(bytes), g.err
}

func (g *gathering) flush() {
	if g.err == nil && len(g.pending) > 0 {
		_, g.err = g.Conn.Write(g.pending)
	}
	g.pending = g.pending[:0]
}

func dialGathering(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &gathering{Conn: connection}, nil
}

type gatheringListener struct{ net.Listener }

func (l gatheringListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &gathering{Conn: connection}, nil
}
