package host

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"independent/record"
)

// A blow harms a step's shard and the shard of its barrier within milliseconds of each other, and mends both.
// With --log-once the second is the carrier of the first one's records.
type blow func(s *Saboteur, step, barrier record.Shard)

var blows = []blow{killBothLeaders, killBothShards, strand, strand, killInRescue, killInRescue, freezeAndOutvote, killAllTwice}

// Barrage deals random blows, and does not wait for replicas to catch up between them.
func Barrage(count int) Fault {
	return func(s *Saboteur) {
		s.during(record.Fault{Name: fmt.Sprint("a barrage of ", count, " blows"), Silences: true}, func() {
			for range count {
				s.dealBlow()
				// The next blow must meet work in flight.
				time.Sleep(300 * time.Millisecond)
				within(10*time.Second, s.seeLeaders)
				time.Sleep(500*time.Millisecond + rand.N(time.Second))
			}
		})
	}
}

func (s *Saboteur) dealBlow() {
	s.seeLeaders()
	step := s.anyShard(oneOf("cart", "seat-hold", "seat-hold", "hotel", "car", "loyalty", "checkout"))
	oneOf(blows...)(s, step, s.anyShard(oneOf("payment", "payment", "checkout")))
}

// seeLeaders takes a new view, if every shard has a leader in it.
func (s *Saboteur) seeLeaders() bool {
	view, ok := s.Client.View()
	isLed := ok && !slices.ContainsFunc(view.Shards, func(shard record.Shard) bool { return shard.Leader == "" || s.hasUnknownReplica(shard) })
	if isLed {
		s.shards = view.Shards
	}
	return isLed
}

func oneOf[T any](choices ...T) T { return choices[rand.N(len(choices))] }

func waitUpTo(milliseconds time.Duration) { time.Sleep(rand.N(milliseconds * time.Millisecond)) }

// revive starts the dead nodes, in any order.
func (s *Saboteur) revive() {
	dead := s.where(func(n *Node) bool { return !isAlive(n.Pid) && slices.Contains(s.felled, n) })
	for _, index := range rand.Perm(len(dead)) {
		s.start(dead[index : index+1])
		waitUpTo(30)
	}
	s.felled = nil
}

// fell kills some nodes, and others up to so many milliseconds later. They stay dead until revive.
func (s *Saboteur) fell(first []*Node, milliseconds time.Duration, second []*Node) {
	signal(first, syscall.SIGSTOP)
	signal(first, syscall.SIGKILL)
	waitUpTo(milliseconds)
	s.felled = slices.Concat(s.felled, first, second)
	kill(slices.Concat(first, second))
}

func (s *Saboteur) followers(shard record.Shard) []*Node {
	return slices.DeleteFunc(s.named(shard.Replicas...), func(n *Node) bool { return n.Name == shard.Leader })
}

func killBothLeaders(s *Saboteur, step, barrier record.Shard) {
	if rand.N(2) == 0 {
		step, barrier = barrier, step
	}
	s.fell(s.named(step.Leader), 60, s.named(barrier.Leader))
	waitUpTo(700)
	s.revive()
}

func killBothShards(s *Saboteur, step, barrier record.Shard) {
	s.fell(s.named(step.Replicas...), 60, s.named(oneOf(barrier.Replicas, []string{barrier.Leader})...))
	waitUpTo(300)
	s.revive()
}

// strand lets a leader pass on steps that its followers never get, and then kills it.
func strand(s *Saboteur, step, barrier record.Shard) {
	var matches []string
	for _, follower := range s.followers(step) {
		matches = append(matches, between(s.named(step.Leader), []*Node{follower}))
	}
	mend := drop(matches...)
	waitUpTo(150)
	s.fell(s.named(step.Leader), 60, oneOf(nil, s.named(barrier.Leader), s.named(barrier.Replicas...)))
	// The cut outlasts the election, or its sockets would still deliver what it wrote.
	time.Sleep(300 * time.Millisecond)
	mend()
	s.revive()
}

// killInRescue keeps a new leader waiting for a frozen carrier, and kills it about when the carrier answers.
func killInRescue(s *Saboteur, step, barrier record.Shard) {
	frozen := slices.DeleteFunc(s.named(barrier.Replicas...), func(n *Node) bool { return slices.Contains(step.Replicas, n.Name) })
	signal(frozen, syscall.SIGSTOP)
	s.fell(s.named(step.Leader), 1, nil)
	if len(frozen) > 0 {
		waitUpTo(500)
	}
	signal(frozen, syscall.SIGCONT)
	waitUpTo(60)
	heirs := s.followers(step)
	s.fell(oneOf(heirs, heirs[:1], heirs[1:]), 30, oneOf(nil, frozen))
	waitUpTo(300)
	s.revive()
}

// freezeAndOutvote wakes a deposed leader, whose records are still on their way, as their carrier changes its leader.
func freezeAndOutvote(s *Saboteur, step, barrier record.Shard) {
	leader := s.named(step.Leader)
	var mend func() bool
	if rand.N(2) == 0 {
		mend = cut(s.machineOf(step.Leader), rand.N(2) == 0)
	} else {
		signal(leader, syscall.SIGSTOP)
		mend = func() bool { signal(leader, syscall.SIGCONT); return true }
	}
	time.Sleep(100 * time.Millisecond)
	waitUpTo(600)
	s.fell(s.named(barrier.Leader), 1, nil)
	waitUpTo(40)
	mend()
	waitUpTo(300)
	s.revive()
}

func killAllTwice(s *Saboteur, step, barrier record.Shard) {
	s.fell(s.Nodes, 1, nil)
	s.revive()
	waitUpTo(900)
	s.fell(oneOf(s.Nodes, s.named(step.Leader), s.named(barrier.Replicas...)), 1, nil)
	s.revive()
}

// Switch kills the whole cluster, and starts it with another way of logging. Records that only a carrier has must still be rescued.
func Switch(flag string) Fault {
	return func(s *Saboteur) {
		isMode := func(word string) bool { return strings.HasPrefix(word, "--log-on") || word == "--no-speculation" }
		s.flags = append(slices.DeleteFunc(s.flags, isMode), strings.Fields(flag)...)
		Upgrade(s)
	}
}

// BackupUnderBlows makes a backup on the base of an earlier one. Each command meets a blow, and the first try of the
// second backup is killed. A command is frozen meanwhile, since it would otherwise end first.
func BackupUnderBlows(s *Saboteur) {
	base := s.folder + ".base"
	s.during(record.Fault{Name: "two backups, under blows", Silences: true}, func() {
		s.finishBackup(s.strikeBackup("backup --out " + base))
		time.Sleep(3 * time.Second)
		words := "backup --out " + s.folder + ".backup --base " + base
		s.BackupBegan = record.Now()
		interrupted := s.strikeBackup(words)
		interrupted.Process.Kill()
		interrupted.Wait()
		if _, err := os.Stat(s.folder + ".backup/manifest.json"); err != nil {
			time.Sleep(3 * time.Second)
			s.BackupBegan = record.Now()
			s.finishBackup(s.strikeBackup(words))
		}
	})
}

type struckBackup struct {
	*exec.Cmd
	words       string
	wasAnswered bool // before the blow
}

func (s *Saboteur) strikeBackup(words string) struckBackup {
	command := s.command(words)
	command.Stdout, command.Stderr = os.Stdout, os.Stdout
	s.awaitIngress()
	must(command.Start())
	time.Sleep(20 * time.Millisecond)
	waitUpTo(150)
	command.Process.Signal(syscall.SIGSTOP)
	wasAnswered := regexp.MustCompile(fmt.Sprintf(`pid=%d,.*bytes_received:`, command.Process.Pid)).Match(run("ss", "-HOtnpi"))
	s.dealBlow()
	command.Process.Signal(syscall.SIGCONT)
	return struckBackup{command, words, wasAnswered}
}

// A backup whose very first request gets no answer exits with 4, as documented. It must then succeed when it is run again.
func (s *Saboteur) finishBackup(backup struckBackup) {
	const unreachable = 4
	if err := backup.Wait(); backup.ProcessState.ExitCode() == unreachable && !backup.wasAnswered {
		s.awaitIngress()
		s.operate(backup.words)
	} else if err != nil {
		s.Client.Defect("%v: %v", backup.words, err)
	}
	s.demandLeaders()
}
