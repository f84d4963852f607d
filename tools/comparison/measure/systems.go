package main

// A system is one row of the table.
type system struct {
	name  string
	start func(*site) (endpoint, error)
	// flushes is the fewest that it must wait for, one after another, before it charges.
	flushes int
	// At idleRate, one checkout ends before the next begins, so none waits for another's flush.
	idleRate int
	// limitMs is the p99 to the gateway above which a rate does not count as sustained.
	limitMs float64
	// ownLoad says that `skylark load` drives it, in place of the shared generator and gateway.
	ownLoad bool
}

var systems = []system{
	{name: "restate-recommended", start: startRestate("Objects", "recommended.toml"), flushes: 8, idleRate: 1, limitMs: 3000},
	{name: "restate-favourable", start: startRestate("Bare", "favourable.toml"), flushes: 8, idleRate: 5, limitMs: 1000},
	{name: "dbos-recommended", start: startDBOS("transactions", "recommended.conf", 500), flushes: 8, idleRate: 5, limitMs: 1000},
	{name: "dbos-favourable", start: startDBOS("bare", "favourable.conf", 1000), flushes: 8, idleRate: 5, limitMs: 1000},
	{name: "restate-python", start: startRestatePython, flushes: 8, idleRate: 5, limitMs: 1000},
	{name: "dbos-python", start: startDBOSPython, flushes: 8, idleRate: 5, limitMs: 1000},
	{name: "tidewater", start: startTidewater(), flushes: 1, idleRate: 5, limitMs: 50},
	{name: "tidewater-rust-workers", start: startTidewater("--workers", "rust"), flushes: 1, idleRate: 5, limitMs: 50},
	{name: "tidewater-mixed-workers", start: startTidewater("--workers", "mixed"), flushes: 1, idleRate: 5, limitMs: 50},
	{name: "tidewater-own-load", limitMs: 50, ownLoad: true},
}
