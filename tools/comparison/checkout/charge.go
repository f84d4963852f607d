package checkout

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
)

// GatewayAddress can be fixed because a run has a network namespace to itself.
const GatewayAddress = "127.0.0.1:6000"

// Charge is the body of a call to the gateway.
type Charge struct {
	Checkout string `json:"checkout"`
	Card     string `json:"card"`
	Amount   int    `json:"amount"`
	Flight   string `json:"flight"`
	Seats    []int  `json:"seats"`
}

var gateway = http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024}}

// Send calls the gateway once, and returns "approved" or "declined".
func (charge Charge) Send() (string, error) {
	body, err := json.Marshal(charge)
	if err != nil {
		return "", err
	}
	response, err := gateway.Post("http://"+GatewayAddress+"/charges", "application/json", bytes.NewReader(body))
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return "", err
	}
	var answer struct{ Status string }
	err = json.Unmarshal(body, &answer)
	return answer.Status, err
}
