package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"tidewater/comparison/checkout"
)

type cluster struct {
	Ingress []string
	Token   string
}

// startCluster runs Skylark as it comes. Tidewater delays its own flushes.
func startCluster(site *site, flags ...string) (cluster cluster, err error) {
	up := []string{site.skylark, "up", "--dir", site.data, "--flush-ms", strconv.Itoa(site.FlushMs)}
	if err := site.command(append(up, flags...)...).Start(); err != nil {
		return cluster, err
	}
	err = waitFor("cluster.json", func() error {
		content, err := os.ReadFile(filepath.Join(site.data, "cluster.json"))
		if err != nil {
			return err
		}
		return json.Unmarshal(content, &cluster)
	})
	return cluster, err
}

func startTidewater(flags ...string) func(*site) (endpoint, error) {
	return func(site *site) (endpoint, error) {
		cluster, err := startCluster(site, append(flags, "--gateway", "http://"+checkout.GatewayAddress)...)
		if err != nil {
			return endpoint{}, err
		}
		found := endpoint{method: "PUT", token: cluster.Token}
		for _, ingress := range cluster.Ingress {
			found.urls = append(found.urls, ingress+"/v1/checkouts/%s")
		}
		return found, stockInventory(cluster.Ingress[0], cluster.Token)
	}
}

func stockInventory(ingress, token string) error {
	const workers = 50
	prices := map[string]int{"flights/f": checkout.SeatPrice, "hotels/h": checkout.RoomPrice, "cars/d": checkout.CarPrice}
	failures := make([]error, workers)
	var running sync.WaitGroup
	for worker := range workers {
		running.Go(func() {
			for number := worker; number < inventorySize && failures[worker] == nil; number += workers {
				for prefix, price := range prices {
					url := fmt.Sprint(ingress, "/v1/", prefix, number)
					stock := map[string]int{"capacity": 1_000_000, "price": price}
					err := waitFor(url, func() error { return call("PUT", url, token, stock, nil) })
					failures[worker] = errors.Join(failures[worker], err)
				}
			}
		})
	}
	running.Wait()
	return errors.Join(failures...)
}
