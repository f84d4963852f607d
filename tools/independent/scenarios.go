package main

import (
	"strings"
	"time"

	. "independent/host"
	"independent/traffic"
)

type scenario struct {
	rate    int
	flushMs int
	flags   string
	faults  []Fault
}

// Unless a scenario gives --nodes, each machine has one node that hosts shards of every service.
// Only with nodes of their own can one shard, or the coordinator, be harmed while all else goes on.
const dedicated = "--shards 2 --nodes 3,checkout=6,seat-hold=6,hotel=6,payment=6"

const six = "--machines 6"

// For faults that kill or replace so many machines that a coordinator of five would have too few left.
const smallCoordinator = " --coordinator-replicas 3"

const zones = six + " --shards 2 --zones 3"

// 400 shards, in four copysets.
const large = "--machines 12 --shards 40"

// A slow flush keeps much work unsaved. Slow elections keep a busy host from deposing a leader, whose lost work
// would be laid to the crash.
const (
	slowFlushMs   = 300
	slowElections = " --election-ms 2000"
)

// One workflow shard takes all that wait, and either hotel shard can be harmed alone.
const twoHotels = "--shards checkout=1,hotel=2 --nodes hotel=6"

var crashes = []Fault{
	KillLeader("seat-hold"), KillShard("seat-hold"), KillShard("hotel"), KillShard("payment"), KillShard("checkout"),
	KillDuringRollback("seat-hold", "checkout"), KillDuringRollback("loyalty", "payment"), KillMachine,
	WithoutCoordinator(KillLeader("payment")), WithoutCoordinator(KillShard("seat-hold")), KillEverything,
	WithBadGateway(KillShard("payment")),
}

var disks = []Fault{EmptyMachine, Amnesia(false), Amnesia(true), KillEverythingAndEmptyMachine, KillEverythingAndAgeMachine, EmptyInTurn}

var silences = []Fault{
	PauseLeader("payment", 2*time.Second), PauseLeader("checkout", 2*time.Second), PauseFollowers("seat-hold"),
	PauseFollowers("payment"), PauseFollowers("checkout"), CutMachine, DeafenMachine,
	WithBadGateway(PauseLeader("payment", 12*time.Second)),
}

var formerMembers = []Fault{FormerMembers("seat-hold", false), FormerMembers("payment", true), FormerMembers("checkout", false)}

var stalls = []Fault{RefuseConnections, TimeKilledLeader("seat-hold"), TimePausedLeader("payment"), TimeStoppedShard("hotel"), TimeCutMachine}

var repairs = []Fault{
	FillDisk("seat-hold"), ReturnEmpty("payment"), Override("payment"), KillLeader("payment"), Override("checkout"),
	KillLeader("checkout"), KillMachine, RestartBesideDead("seat-hold"),
}

var ringDisks = []Fault{
	Afflict("payment", SlowRing), StickTwoDisks("payment", true, StuckRing(3*time.Second)),
	StickTwoDisks("seat-hold", false, StuckRing(3*time.Second)), CrashBeside("payment", SlowRing),
	Afflict("checkout", StuckRing(8*time.Second)), Afflict("payment", StuckRing(8*time.Second)),
	Briefly(SlowRing, 2500*time.Millisecond), Briefly(StuckRing(2500*time.Millisecond), 2500*time.Millisecond),
}

var grayNodes = []Fault{
	Afflict("seat-hold", SlowNode), Afflict("payment", SlowDisk), StickTwoDisks("payment", true, StuckDisk),
	StickTwoDisks("seat-hold", false, StuckDisk), CrashBeside("payment", SlowDisk), CrashBeside("checkout", SlowNode),
}

var grayLinks = []Fault{
	Afflict("seat-hold", SlowLinks), Afflict("payment", LossyLinks), Afflict("checkout", BadLinks), Afflict("payment", Mute),
	Afflict("seat-hold", Deaf), CutOneLink("payment"), CrashBeside("seat-hold", SlowLinks),
}

// Just under the three seconds, since it takes a moment to cause a fault and to mend it.
const briefly = 2900 * time.Millisecond

var suspicions = []Fault{
	Briefly(Frozen, 500*time.Millisecond), Briefly(Frozen, briefly), Briefly(CutOff, time.Second), Briefly(CutOff, briefly),
	Briefly(Mute, briefly), Briefly(Deaf, briefly), Briefly(SlowNode, briefly), Briefly(SlowDisk, briefly), Briefly(StuckDisk, briefly),
	Briefly(SlowLinks, briefly), Briefly(BadLinks, briefly), Briefly(Frozen, briefly),
}

var badLinks = []Fault{
	BadLink("checkout", "cart", Severed), BadLink("car", "payment", OneWay), BadLinkToFollower("payment", Severed),
	BadLinkToFollower("checkout", OneWay),
}

// One of each kind, for the modes and the traffic that take other paths through a node.
var assorted = []Fault{
	KillShard("seat-hold"), KillDuringRollback("hotel", "checkout"), PauseLeader("seat-hold", 2*time.Second), PauseFollowers("car"),
	CutMachine, Afflict("seat-hold", SlowNode), Amnesia(true), WithBadGateway(KillMachine), KillEverything,
}

var workerFaults = []Fault{
	DeployWorkers, PauseWorkersInTurn(2 * time.Second), KillWorkersInTurn, KillAllWorkers("checkout"), KillAllWorkers("seat-hold"),
	WithBadGateway(KillAllWorkers("payment")), PauseWorkersInTurn(12 * time.Second),
	ThenPlanned(WhileSplitting(2, KillWorkersInTurn), Backup), KillMachine, WhileSplitting(3, KillNodesAndWorkers),
}

const (
	logOnce = " --log-once"
	logOnly = " --log-only-followers"
)

var barrages = []Fault{Barrage(6), Barrage(6), Barrage(6), ReadHistories, Barrage(6), ReadHistories}

var splitsAndBackups = []Fault{
	ReadHistories, Barrage(2), WhileSplitting(3, Barrage(3)), WhileSplitting(4, Barrage(3)), WhileSplitting(6, Barrage(3)),
	BackupUnderBlows, Barrage(1),
}

// Most checkouts of a scenario with "sale" in its name go for stock that sells out.
func demandIn(scenario string) traffic.Demand {
	if strings.Contains(scenario, "sale") {
		return traffic.Sale
	}
	return traffic.Usual
}

// A planned change that comes after a fault needs ThenPlanned.
var scenarios = map[string]scenario{
	"short": {300, 8, "--shards 2 --threads 2", []Fault{
		KillMachine, PauseLeader("payment", 2*time.Second), PauseFollowers("checkout"), CutMachine, DeafenMachine,
		Afflict("seat-hold", SlowNode), Afflict("payment", LossyLinks), EmptyMachine, Amnesia(true), WithBadGateway(KillEverything),
		KillEverythingAndAgeMachine,
	}},
	"short-five": {300, 8, "--replicas 5 --shards 1 --zones 3 --leader-zone z0", []Fault{Backup, KillZone, KillEverythingAndLoseMachine}},
	"five": {1000, 8, six + " --shards 2 --replicas 5", []Fault{
		KillTwoMachines, AmnesiaOfFive, KillEverythingAndLoseMachine, WithBadGateway(KillTwoMachines), PauseFollowers("payment"),
		CutMachine, EmptyMachine, WhileSplitting(3, KillMachine),
	}},
	"five-planned": {500, 8, zones + " --replicas 5", []Fault{
		Operate("restart --rolling"), Operate("grow --machines 7 --shards 3"), Operate("drain m1"), Operate("undrain m1"), KillZone,
	}},
	"zones":          {1000, 8, zones, []Fault{Backup, KillZone, PauseZone, WithBadGateway(KillZone)}},
	"leader-zone":    {1000, 8, zones + " --leader-zone z0", []Fault{KillZone, PauseZone, KillMachine, KillEverything}},
	"exact-rollback": {500, slowFlushMs, large + " --threads 2" + slowElections, []Fault{CrashMachine("hotel"), CrashCopyset("seat-hold")}},
	"exact-rollback-six": {1000, slowFlushMs, "--machines 6 --shards 6 --threads 1" + slowElections + smallCoordinator, []Fault{
		CrashMachine("seat-hold"), CrashCopyset("hotel"), CrashMachine("checkout"), CrashCopyset("coordinator"),
	}},
	"crashes":            {1000, 8, "--machines 6 --shards 6 --threads 3" + smallCoordinator, crashes},
	"crashes-large":      {1000, 8, large + " --threads 1", crashes},
	"crashes-dedicated":  {1000, 8, dedicated, crashes},
	"disks":              {1000, 8, "--shards 2 --threads 4", disks},
	"disks-large":        {1000, 8, large + " --threads 2", disks},
	"disks-tls":          {1000, 8, "--shards 2 --threads 1 --tls", append(disks, CorruptMachine)},
	"corruption":         {500, 8, "--shards 2", []Fault{CorruptMachine, KillLeader("payment"), CorruptMachine, KillEverything}},
	"silences":           {1000, 8, "--shards 2 --threads 4", silences},
	"silences-large":     {1000, 8, large, append(silences, WithoutCoordinator(CutMachine))},
	"silences-dedicated": {1000, 8, dedicated, append(silences, WithoutCoordinator(CutMachine))},
	"gray-nodes":         {1000, 8, six, grayNodes},
	"gray-nodes-large":   {1000, 8, large, grayNodes},
	"gray-links":         {1000, 8, six, grayLinks},
	"gray-links-large":   {1000, 8, large, grayLinks},
	"suspicion":          {1000, 8, "--shards 2", suspicions},
	"suspicion-six":      {1000, 8, six, suspicions},
	"bad-link":           {1000, 8, "--shards 2", badLinks},
	"bad-link-six":       {1000, 8, six, badLinks},
	"bad-link-lossy":     {1000, 8, six, []Fault{BadLink("checkout", "cart", Lossy), BadLinkToFollower("payment", Lossy)}},
	"stuck-disk":         {500, 8, six, []Fault{Afflict("checkout", StuckDisk), Afflict("payment", StuckDisk)}},
	"ring-disks":         {500, 8, six, ringDisks},
	"awaited-steps":      {1000, 8, six + " --await-steps", assorted},
	"sale":               {1000, 8, six, assorted},
	"sale-awaited-steps": {500, 50, six + " --await-steps", assorted},
	"exact-rollback-awaited-steps": {1000, slowFlushMs, six + " --shards 6 --await-steps" + slowElections, []Fault{
		CrashMachine("seat-hold"), CrashCopyset("hotel"),
	}},
	// With four or five machines, the shards' sets of replicas overlap.
	"overlaps": {1000, 8, "--machines 4 --shards 3", []Fault{
		KillShard("seat-hold"), KillDuringRollback("payment", "checkout"), PauseLeader("payment", 2*time.Second), PauseFollowers("cart"),
		PauseMachine, KillMachine, CutMachine, DeafenMachine, EmptyMachine, KillEverythingAndAgeMachine, KillEverythingAndEmptyMachine,
	}},
	"replacement": {500, 8, "--machines 5 --shards 2 --replace-after-s 2", []Fault{
		PauseLeader("payment", 6*time.Second), PauseLeader("checkout", 6*time.Second), CutMachine, EmptyMachine,
		KillEverythingAndAgeMachine,
	}},
	"slow-flush": {200, 500, "--machines 6 --shards 6", []Fault{
		KillShard("seat-hold"), KillDuringRollback("hotel", "checkout"), PauseFollowers("cart"), KillMachine, KillEverything,
	}},
	"no-speculation": {300, 8, "--machines 6 --shards 2 --no-speculation", []Fault{
		KillShard("seat-hold"), PauseLeader("payment", 2*time.Second), CutMachine, KillEverythingAndEmptyMachine,
	}},
	"former-members":           {500, 8, "--machines 6 --shards 1 --replace-after-s 2" + smallCoordinator, formerMembers},
	"former-members-dedicated": {500, 8, "--machines 5 --shards 1 --nodes 5 --replace-after-s 2" + smallCoordinator, formerMembers},
	"founders":                 {500, 8, "--machines 6 --shards 1" + smallCoordinator, []Fault{WithoutFounders}},
	"planned": {500, 8, "--machines 4 --shards 2", []Fault{
		StopLeader("payment"), StopLeader("checkout"), Operate("rebalance"), Operate("drain m1"), Operate("undrain m1"),
		Operate("restart --rolling"), Operate("grow --shards 3"),
	}},
	"planned-six": {500, 8, "--machines 6 --shards 2 --threads 3", []Fault{
		StopLeader("payment"), Operate("restart --rolling"), Operate("grow --machines 7 --shards 3"), Operate("drain m1"),
		Operate("undrain m1"), KillMachine,
	}},
	"planned-after-crashes": {500, 8, "--machines 4 --shards 2", []Fault{
		ThenPlanned(KillMachine, StopLeader("payment")), ThenPlanned(KillEverything, Operate("restart --rolling")),
		ThenPlanned(EmptyMachine, Operate("drain m1")), ThenPlanned(KillShard("payment"), Operate("undrain m1")),
		ThenPlanned(KillEverythingAndAgeMachine, Operate("grow --shards 3")),
		ThenPlanned(PauseLeader("payment", 2*time.Second), Operate("rebalance")),
	}},
	"planned-after-crashes-six": {500, 8, "--machines 6 --shards 2 --threads 3", []Fault{
		ThenPlanned(KillDuringRollback("payment", "checkout"), StopLeader("checkout")),
		ThenPlanned(KillEverythingAndEmptyMachine, Operate("grow --machines 7 --shards 3")),
		ThenPlanned(KillShard("coordinator"), Operate("restart --rolling")),
	}},
	"founders-after-crashes": {500, 8, "--machines 6 --shards 1" + smallCoordinator, []Fault{ThenPlanned(KillEverything, WithoutFounders)}},
	"splits": {500, 8, "--shards 1", []Fault{
		KillMachine, WhileSplitting(2, KillEverything), WhileSplitting(3, KillMachine), WhileSplitting(4, CutMachine),
		KillEverythingAndEmptyMachine,
	}},
	"stalls":            {500, 8, "--machines 6 --shards 1", stalls},
	"stalls-dedicated":  {500, 8, "--shards 1 --nodes 3", stalls},
	"repairs":           {500, 8, "--shards 1", repairs},
	"repairs-dedicated": {500, 8, "--shards 1 --nodes 3", repairs},
	"new-machine":       {500, 8, "--shards 1", []Fault{Operate("grow --machines 4"), KillMachine, KillEverythingAndEmptyMachine}},
	"backup":            {1000, 8, "--shards 2", []Fault{Backup, KillMachine}},
	"workers-rust":      {300, 8, "--shards 1 --workers rust", workerFaults},
	"workers-mixed":     {300, 8, "--shards 1 --workers mixed", workerFaults},
	// Those with "odd" in their names have the clients of traffic/oddities.go and traffic/pipeline.go.
	"odd-sale": {1000, 8, "--shards 3 --threads 2", []Fault{
		ReadHistories, KillMachine, PauseLeader("checkout", 2*time.Second), WithBadGateway(KillEverything), ReadHistories, EmptyInTurn,
		ReadHistories,
	}},
	"odd-sale-handbacks": {1000, 8, "--shards 4 --threads 2", []Fault{
		DuringHandback(KillIt), DuringHandback(KillAnother), DuringHandback(PauseIt), ReadHistories, DuringHandback(KillAll),
		DuringHandback(KillAnother), ReadHistories,
	}},
	"odd-rebuilds": {1500, 8, "--shards 2 --threads 2", []Fault{
		KillEverything, ReadHistories, DuringRebuild(KillIt), DuringRebuild(KillAnother), DuringRebuild(PauseIt), DuringRebuild(KillAll),
		EmptyInTurn, ReadHistories,
	}},
	"odd-sale-six": {700, 40, six + " --shards 6 --threads 1", []Fault{
		KillDuringRollback("seat-hold", "checkout"), ReadHistories, DuringHandback(KillAnother), CutMachine, DuringRebuild(KillAnother),
		ReadHistories,
	}},
	"odd-workers": {300, 8, "--shards 1 --workers rust", []Fault{
		ReadHistories, BehindSlowGateway(DeployWorkers), KillWorkersInTurn, DuringHandback(KillIt), KillNodesAndWorkers, ReadHistories,
	}},
	// Syncs this slow let trimmed segments of the WAL pile up, so that they are removed in batches.
	"slow-syncs": {2500, 100, "--shards 2 --threads 2", []Fault{
		ReadHistories, ReadHistories, KillEverything, ReadHistories, KillEverythingAndEmptyMachine, ReadHistories, KillEverything, ReadHistories,
	}},
	"barrage":                 {1000, 8, six + " --shards 2 --threads 1", barrages},
	"barrage-once":            {1000, 8, "--shards 2 --threads 2" + logOnce, barrages},
	"barrage-once-six":        {1000, 8, six + " --shards 4 --threads 1" + logOnce, barrages},
	"barrage-once-twelve":     {700, 8, "--machines 12 --shards 4 --threads 1" + logOnce, barrages},
	"barrage-once-dedicated":  {500, 8, dedicated + " --threads 1" + logOnce, barrages},
	"barrage-once-sale":       {700, 40, six + " --shards 2 --threads 1" + logOnce, barrages},
	"barrage-splits":          {1000, 40, "--shards 2 --threads 2", splitsAndBackups},
	"barrage-once-splits":     {1000, 8, "--shards 2 --threads 2" + logOnce, splitsAndBackups},
	"barrage-once-splits-six": {1000, 40, six + " --shards 2 --threads 1" + logOnce, splitsAndBackups},
	"barrage-switches": {2000, 8, "--shards 1 --threads 2" + logOnce, []Fault{
		Switch(""), Switch(logOnce), Barrage(2), Switch(logOnly), Barrage(2), Switch(logOnce), Switch(" --no-speculation"), Switch(logOnce),
	}},
	// Followers only log where checkpoints are large, so these need few shards and a high rate.
	"barrage-log-only": {5000, 8, "--shards 1 --threads 2" + logOnly, []Fault{
		ReadHistories, KillMachine, Barrage(3), EmptyMachine, PauseMachine, Barrage(3), KillEverythingAndAgeMachine, CutMachine, ReadHistories,
	}},
	"barrage-log-only-splits": {4000, 8, "--shards 1 --threads 2" + logOnly, []Fault{
		ReadHistories, KillMachine, Barrage(2), WhileSplitting(2, Barrage(2)), KillMachine, BackupUnderBlows, Barrage(1),
	}},
	// These begin on OLD_SKYLARK.
	"upgrade-odd-sale": {1000, 8, "--shards 2", []Fault{
		KillMachine, ReadHistories, WithBadGateway(Upgrade), ReadHistories, EmptyInTurn, KillEverything, ReadHistories,
	}},
	"upgrade-workers": {300, 8, "--shards 1 --workers rust", []Fault{
		ReadHistories, BehindSlowGateway(Upgrade), ReadHistories, DuringRebuild(KillAnother), WhileSplitting(2, KillMachine), ReadHistories,
	}},
	// Each of these has one core for its whole cluster.
	"overload-room":   {200, 8, "--shards 2", []Fault{FindHighest, Surge("burst"), Surge("burst"), Surge("steady"), Surge("burst")}},
	"overload-alone":  {200, 8, "--shards 2", []Fault{FindHighest, Surge("overload"), Surge("flood"), Surge("siege")}},
	"overload-six":    {200, 8, six + " --shards 2", []Fault{FindHighest, Surge("burst"), Surge("flood"), Surge("siege", Briefly(Frozen, briefly))}},
	"overload-faults": {200, 8, "--shards 2", []Fault{FindHighest, Surge("siege", CrashBriefly), Surge("siege", KillEverything)}},
	"peak-large":      {30_000, 8, large, []Fault{KillMachine, PauseMachine, CutMachine, KillEverythingAndAgeMachine}},
	"peak-gray":       {30_000, 8, six, []Fault{Afflict("seat-hold", SlowNode), Afflict("seat-hold", LossyLinks)}},
	"peak-outage":     {300, 8, twoHotels, []Fault{SwampStoppedShard}},
	"peak-bottleneck": {300, 8, twoHotels + " --election-ms 5000", []Fault{SwampSlowShard}},
	"peak-backlog":    {6000, 8, "--shards 2", []Fault{KillMachine, BehindSlowGateway(KillEverything), KillMachine}},
	"peak-crashes": {30_000, 8, "--machines 6 --shards 6", []Fault{
		KillShard("seat-hold"), KillDuringRollback("payment", "checkout"), KillMachine, KillShard("coordinator"), KillEverything,
	}},
	"peak-silences": {30_000, 8, "--shards 2", []Fault{
		PauseLeader("payment", 2*time.Second), CutMachine, Amnesia(true), EmptyMachine,
	}},
}
