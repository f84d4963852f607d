package main

import (
	"runtime"
	"strconv"
)

// pythonServer is the command that serves a module of peers/python. One process is one core, and the
// peer's own server needs the rest. More than 20 would pass PostgreSQL's limit on connections.
func (site *site) pythonServer(module, port string, flags ...string) []string {
	processes := strconv.Itoa(min(max(runtime.NumCPU()*5/8, 1), 20))
	command := []string{site.path("peers/python/.venv/bin/granian"), "--working-dir", site.path("peers/python"),
		"--interface", "asginl", "--loop", "uvloop", "--workers", processes, "--backlog", "32768", "--port", port}
	return append(append(command, flags...), module+":app")
}

func startDBOSPython(site *site) (endpoint, error) {
	if _, err := startPostgres(site, "favourable.conf"); err != nil {
		return endpoint{}, err
	}
	withDatabase := []string{"env", "DATABASE_URL=postgresql://postgres@localhost/postgres?host=" + site.data}
	// One process makes the tables first, or all would race to.
	migrate := []string{site.path("peers/python/.venv/bin/python"), site.path("peers/python/on_dbos.py")}
	err := site.command(append(withDatabase, migrate...)...).Run()
	if err == nil {
		err = site.command(append(withDatabase, site.pythonServer("on_dbos", "8080")...)...).Start()
	}
	if err == nil {
		err = waitForListener("tcp", "127.0.0.1:8080")
	}
	return endpoint{method: "POST", urls: []string{"http://127.0.0.1:8080/bare/%s"}}, err
}

func startRestatePython(site *site) (endpoint, error) {
	// With few streams on each connection, Restate opens enough of them to reach every process.
	deployment := site.pythonServer("on_restate", "9080", "--http", "2", "--http2-max-concurrent-streams", "16")
	return startRestateWith(site, deployment, "Bare", "favourable.toml")
}
