package traffic

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The node answers a pipeline in turn, and each answer may take five seconds.
	deepestPipeline = 3
	// Each has a connection, and this process needs files left for its gateway. Further requests go by the other clients.
	mostPipelines = 2000
)

// pipeliner writes HTTP/1.1 by hand, without TLS. It sends requests in pipelines, frames them in every legal way, and puts
// requests between them that must be refused.
type pipeliner struct {
	client    *Client
	open      atomic.Int64 // pipelines
	mutex     sync.Mutex
	gathering map[string][]*pipelined // by host
	idle      map[string][]*wire
}

type wire struct {
	*net.TCPConn
	answers *bufio.Reader
}

type pipelined struct {
	request  *http.Request
	response chan *http.Response // closed if no answer came
	refusal  int                 // the status that it must get, if it is no shopper's
	framing  string
}

func (p *pipeliner) RoundTrip(request *http.Request) (*http.Response, error) {
	host, own := request.URL.Host, &pipelined{request: request, response: make(chan *http.Response, 1)}
	p.mutex.Lock()
	if len(p.gathering[host]) == 0 {
		time.AfterFunc(rand.N(8*time.Millisecond), func() { p.dispatch(host) })
	}
	p.gathering[host] = append(p.gathering[host], own)
	p.mutex.Unlock()
	select {
	case response := <-own.response:
		if response == nil {
			return nil, errors.New("the connection ended")
		}
		return response, nil
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
}

func (p *pipeliner) dispatch(host string) {
	p.mutex.Lock()
	gathered := p.gathering[host]
	delete(p.gathering, host)
	p.mutex.Unlock()
	for pipeline := range slices.Chunk(gathered, deepestPipeline) {
		if chance(15) {
			request, status := p.client.newIntruder("http://" + host)
			intruder := &pipelined{request: request, response: make(chan *http.Response, 1), refusal: status}
			pipeline = slices.Insert(pipeline, rand.N(len(pipeline)+1), intruder)
		}
		go p.exchange(host, pipeline)
	}
}

func (p *pipeliner) exchange(host string, pipeline []*pipelined) {
	p.open.Add(1)
	defer func() {
		p.open.Add(-1)
		for _, it := range pipeline {
			close(it.response)
		}
	}()
	w, err := p.connect(host)
	if err != nil {
		return
	}
	w.SetDeadline(time.Now().Add(requestPatience))
	halfCloses := chance(4)
	isOpen := w.send(pipeline) == nil && (!halfCloses || w.CloseWrite() == nil)
	for index, it := range pipeline {
		var isAnswered bool
		if isOpen {
			isAnswered, isOpen = p.receive(w, it)
		}
		if !isAnswered {
			p.client.count("pipelined, and not answered")
		} else if p.client.count("answered, sent " + it.framing); halfCloses {
			p.client.count("answered after a half-close")
		} else if index > 0 {
			p.client.count("answered behind another in a pipeline")
		}
	}
	if !isOpen || halfCloses {
		w.Close()
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle[host] = append(p.idle[host], w)
}

func (p *pipeliner) connect(host string) (*wire, error) {
	p.mutex.Lock()
	if idle := p.idle[host]; len(idle) > 0 {
		defer p.mutex.Unlock()
		p.idle[host] = idle[:len(idle)-1]
		return idle[len(idle)-1], nil
	}
	p.mutex.Unlock()
	connection, err := net.DialTimeout("tcp", host, 5*time.Second)
	if err != nil {
		return nil, err
	}
	return &wire{connection.(*net.TCPConn), bufio.NewReader(connection)}, nil
}

// send now and then pauses at any byte, so that the node reads a request in two parts.
func (w *wire) send(pipeline []*pipelined) error {
	var text []byte
	for _, it := range pipeline {
		text = it.appendTo(text)
	}
	if chance(15) {
		at := 1 + rand.N(len(text)-1)
		if _, err := w.Write(text[:at]); err != nil {
			return err
		}
		time.Sleep(rand.N(5 * time.Millisecond))
		text = text[at:]
	}
	_, err := w.Write(text)
	return err
}

func (p *pipeliner) receive(w *wire, it *pipelined) (isAnswered, isOpen bool) {
	response, err := http.ReadResponse(w.answers, it.request)
	for err == nil && response.StatusCode == http.StatusContinue {
		response, err = http.ReadResponse(w.answers, it.request)
	}
	var body []byte
	if err == nil {
		body, err = io.ReadAll(response.Body)
	}
	if err != nil {
		if !errors.As(err, new(net.Error)) && !errors.Is(err, io.ErrUnexpectedEOF) {
			p.client.Defect("an answer in a pipeline is not HTTP: %v", err)
		}
		return false, false
	}
	if it.refusal != 0 {
		p.client.checkRefusal(it.request, it.refusal, response.StatusCode)
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	it.response <- response
	return true, !response.Close
}

func (it *pipelined) appendTo(text []byte) []byte {
	r := it.request
	body, _ := io.ReadAll(r.Body)
	head := bytes.NewBuffer(fmt.Appendf(text, "%s %s HTTP/1.1\r\nHost: %s\r\n", r.Method, r.URL.Path, r.URL.Host))
	r.Header.Write(head)
	it.framing = "plainly"
	if len(body) > 0 && chance(25) {
		it.framing = pick([]string{"in chunks", "with gzip", "with Expect", "with 60 headers", "with keep-alive"})
	}
	switch it.framing {
	case "in chunks":
		head.WriteString("Transfer-Encoding: chunked\r\n\r\n")
		for chunk := range slices.Chunk(body, 1+rand.N(len(body))) {
			fmt.Fprintf(head, "%x\r\n%s\r\n", len(chunk), chunk)
		}
		return append(head.Bytes(), "0\r\n\r\n"...)
	case "with gzip":
		head.WriteString("Content-Encoding: gzip\r\n")
		body = compress(body)
	case "with Expect":
		head.WriteString("Expect: 100-continue\r\n")
	case "with 60 headers":
		head.Write(bytes.Repeat([]byte("X-Note: 1\r\n"), 60))
	case "with keep-alive":
		head.WriteString("connection: Keep-Alive\r\n")
	}
	length := pick([]string{"Content-Length: %d", "content-length:%d", "CONTENT-LENGTH: \t00%d "})
	return fmt.Appendf(head.Bytes(), length+"\r\n\r\n%s", len(body), body)
}

func compress(body []byte) []byte {
	var packed bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&packed, gzip.HuffmanOnly)
	writer.Write(body)
	writer.Close()
	return packed.Bytes()
}
