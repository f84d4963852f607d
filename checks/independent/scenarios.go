package main

import (
	"time"

	. "independent/host"
)

type scenario struct {
	rate    int
	flushMs int
	flags   string
	faults  []Fault
}

// With six nodes for two shards, killing one shard spares the other, so bystanders exist.
const ownProcesses = "--shards 2 --nodes checkout=6,seat-hold=6,hotel=6,payment=6"

// One workflow shard takes all that wait, and either hotel shard can be harmed alone.
const twoHotels = "--shards checkout=1,hotel=2 --nodes hotel=6"

// Planned changes come before other faults: a checkout whose client left is seen to end only in the audit,
// so the judge would blame a later change for what an earlier crash did to it.
var scenarios = map[string]scenario{
	"crashes": {1000, 8, ownProcesses, []Fault{
		KillLeader("seat-hold"), KillShard("seat-hold"), KillShard("hotel"), KillShard("payment"), KillShard("checkout"),
		KillDuringRollback("seat-hold", "checkout"), KillDuringRollback("loyalty", "payment"), KillMachine,
		WithoutCoordinator(KillLeader("payment")), WithoutCoordinator(KillShard("seat-hold")), KillEverything,
		WithBadGateway(KillShard("payment")),
	}},
	"disks": {1000, 8, "--shards 2", []Fault{
		EmptyMachine, Amnesia(false), Amnesia(true), KillEverythingAndEmptyMachine, KillEverythingAndAgeMachine,
	}},
	"corruption": {500, 8, "--shards 2", []Fault{CorruptMachine, KillLeader("payment"), CorruptMachine, KillEverything}},
	"silences": {1000, 8, ownProcesses, []Fault{
		PauseLeader("payment", 2*time.Second), PauseLeader("checkout", 2*time.Second), PauseFollowers("seat-hold"),
		PauseFollowers("payment"), PauseFollowers("checkout"), CutMachine, DeafenMachine, WithoutCoordinator(CutMachine),
		WithBadGateway(PauseLeader("payment", 12*time.Second)),
	}},
	"replacement": {500, 8, "--machines 5 --shards 2 --nodes 5 --replace-after-s 2", []Fault{
		PauseLeader("payment", 6*time.Second), PauseLeader("checkout", 6*time.Second), CutMachine, EmptyMachine,
		KillEverythingAndAgeMachine,
	}},
	"slow-flush": {200, 500, ownProcesses, []Fault{
		KillShard("seat-hold"), KillDuringRollback("hotel", "checkout"), PauseFollowers("cart"), KillMachine, KillEverything,
	}},
	"no-speculation": {300, 8, "--shards 2 --no-speculation", []Fault{
		KillShard("seat-hold"), PauseLeader("payment", 2*time.Second), CutMachine, KillEverythingAndEmptyMachine,
	}},
	"former-members": {500, 8, "--machines 5 --shards 1 --nodes 5 --replace-after-s 2", []Fault{
		FormerMembers("seat-hold", false), FormerMembers("payment", true), FormerMembers("checkout", false),
	}},
	"founders": {500, 8, "--machines 6 --shards 1 --nodes 6", []Fault{WithoutFounders}},
	"relays": {500, 8, "--machines 5 --shards 3 --nodes 5 --direct-links 4", []Fault{
		KillShard("seat-hold"), KillMachine, PauseLeader("payment", 2*time.Second), PauseFollowers("cart"), CutMachine,
		DeafenMachine, WithoutCoordinator(KillLeader("payment")), KillEverythingAndEmptyMachine,
	}},
	"planned": {500, 8, "--machines 4 --shards 2 --nodes 4", []Fault{
		StopLeader("payment"), StopLeader("checkout"), Operate("rebalance"), Operate("drain m1"), Operate("undrain m1"),
		Operate("restart --rolling"), Operate("grow --shards 3"),
	}},
	"splits": {500, 8, "--shards 1 --nodes 4", []Fault{
		KillMachine, WhileSplitting(2, KillEverything), WhileSplitting(3, KillMachine), WhileSplitting(4, CutMachine),
		KillEverythingAndEmptyMachine,
	}},
	"trunks": {1000, 8, "--machines 4 --shards 3 --nodes 4 --trunks --write-budget 500", []Fault{
		KillPorter, PausePorters(1), PausePorters(3), KillShard("seat-hold"), KillDuringRollback("payment", "checkout"),
		PauseLeader("payment", 2*time.Second), PauseFollowers("cart"), PauseMachine, KillMachine, CutMachine, DeafenMachine,
		WithoutCoordinator(PausePorters(1)), EmptyMachine, KillEverythingAndAgeMachine,
	}},
	"trunks-disks": {1000, 8, "--shards 2 --tls --trunks --write-budget 200", []Fault{
		Amnesia(false), Amnesia(true), PausePorters(1), KillEverythingAndEmptyMachine, CorruptMachine,
	}},
	"trunks-planned": {500, 8, "--machines 4 --shards 2 --nodes 4 --trunks --write-budget 500", []Fault{
		StopLeader("payment"), Operate("restart --rolling"), Operate("grow --machines 5 --shards 3"), Operate("drain m1"),
		Operate("undrain m1"), KillPorter,
	}},
	// With one shard, followers hear little but replication. With eight nodes, most of those that carry a trunk hold no replica.
	"budget": {1000, 8, "--machines 4 --shards 1 --write-budget 200", []Fault{WithinBudget(200), KillEverything, WithinBudget(200)}},
	"budget-trunks": {1000, 8, "--machines 4 --shards 1 --nodes 8 --tls --trunks --write-budget 200", []Fault{
		WithinBudget(200), KillEverything, WithinBudget(200),
	}},
	"stalls": {500, 8, "--shards 1", []Fault{
		RefuseConnections, TimeKilledLeader("seat-hold"), TimePausedLeader("payment"), TimeStoppedShard("hotel"),
		TimeCutMachine(600 * time.Millisecond),
	}},
	"stalls-budget": {500, 8, "--shards 1 --write-budget 500", []Fault{TimeCutMachine(1600 * time.Millisecond)}},
	"repairs": {500, 8, "--shards 1", []Fault{
		FillDisk("seat-hold"), ReturnEmpty("payment"), Override("payment"), KillLeader("payment"), Override("checkout"),
		KillLeader("checkout"), KillMachine,
	}},
	"new-machine": {500, 8, "--shards 1", []Fault{Operate("grow --machines 4"), KillMachine, KillEverythingAndEmptyMachine}},
	"backup":      {1000, 8, "--shards 2", []Fault{Backup, KillMachine}},
	"peak-trunks": {30_000, 8, "--shards 2 --trunks --write-budget 2000", []Fault{
		KillPorter, PausePorters(1), CutMachine, KillEverythingAndAgeMachine,
	}},
	"peak-outage":     {300, 8, twoHotels, []Fault{SwampStoppedShard}},
	"peak-bottleneck": {300, 8, twoHotels + " --election-ms 5000", []Fault{SwampSlowShard}},
	"peak-backlog":    {6000, 8, "--shards 2", []Fault{KillMachine, BehindSlowGateway(KillEverything), KillMachine}},
	"peak-crashes": {30_000, 8, ownProcesses, []Fault{
		KillShard("seat-hold"), KillDuringRollback("payment", "checkout"), KillMachine, KillShard("coordinator"), KillEverything,
	}},
	"peak-silences": {30_000, 8, "--shards 2", []Fault{
		PauseLeader("payment", 2*time.Second), CutMachine, Amnesia(true), EmptyMachine,
	}},
}
