package main

const restateServer = "node_modules/@restatedev/restate-server-linux-x64/bin/restate-server"

func startRestate(workflow, configuration string) func(*site) (endpoint, error) {
	return func(site *site) (endpoint, error) {
		deployment := []string{site.path("peers/restate/target/release/restate-checkout")}
		return startRestateWith(site, deployment, workflow, configuration)
	}
}

// startRestateWith runs one node with a file from peers/restate, and starts and registers the deployment.
func startRestateWith(site *site, deployment []string, workflow, configuration string) (endpoint, error) {
	server := site.withSlowSyncs(site.path(restateServer), "--no-logo", "--base-dir", site.data,
		"--config-file", site.path("peers/restate/"+configuration))
	if err := site.command(server...).Start(); err != nil {
		return endpoint{}, err
	}
	if err := site.command(deployment...).Start(); err != nil {
		return endpoint{}, err
	}
	err := waitFor("Restate", func() error {
		deployment := map[string]string{"uri": "http://127.0.0.1:9080"}
		return call("POST", "http://127.0.0.1:9070/deployments", "", deployment, nil)
	})
	if err == nil {
		err = waitForListener("tcp", "127.0.0.1:8080")
	}
	return endpoint{method: "POST", urls: []string{"http://127.0.0.1:8080/" + workflow + "/%s/run"}}, err
}
