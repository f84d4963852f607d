package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"
)

var client = http.Client{
	Transport: &http.Transport{MaxIdleConnsPerHost: 1 << 15},
	Timeout:   20 * time.Second,
}

// An endpoint says how to ask a system for a checkout.
type endpoint struct {
	method string
	// urls are used in turn. Each has a %s for the checkout's id.
	urls  []string
	token string
}

// call sends JSON and reads JSON into reply. Any status but a 2xx is an error.
func call(method, url, token string, body, reply any) error {
	content, err := json.Marshal(body)
	if err != nil {
		return err
	}
	request, err := http.NewRequest(method, url, bytes.NewReader(content))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err = io.ReadAll(response.Body)
	switch {
	case err != nil:
		return err
	case response.StatusCode/100 != 2:
		return fmt.Errorf("%s %s: %s: %s", method, url, response.Status, content)
	case reply == nil:
		return nil
	}
	return json.Unmarshal(content, reply)
}

func waitForListener(network, address string) error {
	return waitFor(address, func() error {
		connection, err := net.Dial(network, address)
		if err == nil {
			connection.Close()
		}
		return err
	})
}
