//! One thread's replicas, and which of them need its attention. A turn costs as much with hundreds as with one.

use std::{collections::VecDeque, sync::Arc};

use crate::{
    Micros, ShardId,
    context::Context,
    health::Pulse,
    replication::{LogWriter, Replica},
    shard::Leader,
};

/// A tick goes round in slices of about this many replicas, so that no turn is long.
const SLICE_REPLICAS: usize = 6;
const MOST_SLICES: usize = 20;
/// While most ticks are left out, waking for a slice costs more than the slice does.
const MOST_SLICES_WHILE_IDLE: usize = 4;
/// A thread with more replicas than this leaves out most ticks of those that are idle. `journal/idle-ticks.md` has the gain.
const MOST_REPLICAS_ALWAYS_TICKED: usize = 32;

/// Of the work that its leaders have held back, a turn takes about this many pieces. They can have tens of thousands.
const HELD_WORK_A_TURN: usize = 512;

struct Slot {
    replica: Replica,
    /// The oldest flush that it needed at its last tick.
    needed_flush: u64,
    /// Whether it is in each of the lists.
    is_active: bool,
    is_leading: bool,
    is_sealing: bool,
    has_chores: bool,
    has_waiters: bool,
}

impl Slot {
    /// Says so once, and the caller must then list it.
    fn has_new_chores(&mut self) -> bool {
        !self.has_chores && self.replica.has_chores() && !std::mem::replace(&mut self.has_chores, true)
    }

    /// Likewise.
    fn has_new_waiters(&mut self) -> bool {
        !self.has_waiters
            && self.replica.leader().is_some_and(|leader| leader.has_waiters())
            && !std::mem::replace(&mut self.has_waiters, true)
    }
}

#[derive(Default)]
pub struct Replicas {
    /// By shard.
    slots: Vec<Option<Box<Slot>>>,
    held: Vec<ShardId>,
    /// By shard, and apart from the slots, so that leaving out a tick touches none of a replica's memory.
    ticks_to_omit: Vec<u64>,
    /// Those to which something has happened since the last turn, or that have a deadline.
    active: Vec<ShardId>,
    leaders: Vec<ShardId>,
    /// Leaders for whose open entry someone waits.
    sealing: Vec<ShardId>,
    /// Leaders at whose barrier someone waits. Most services never wait.
    waiting: Vec<ShardId>,
    /// Those with work for a spare turn, in the order in which they get one.
    chores: VecDeque<ShardId>,
    is_mostly_idle: bool,
    /// In this round so far: the replicas whose tick was left out, or whose next will be.
    found_idle: usize,
    next_slice: usize,
    pulse: Arc<Pulse>,
}

impl Replicas {
    pub fn new(pulse: Arc<Pulse>) -> Replicas {
        Replicas { pulse, ..Replicas::default() }
    }

    pub fn insert(&mut self, shard: ShardId, replica: Replica) {
        let index = usize::from(shard.0);
        self.slots.resize_with(self.slots.len().max(index + 1), || None);
        self.ticks_to_omit.resize(self.slots.len(), 0);
        let (needed_flush, is_active, is_leading, is_sealing, has_chores, has_waiters) = Default::default();
        let slot = Slot { replica, needed_flush, is_active, is_leading, is_sealing, has_chores, has_waiters };
        self.slots[index] = Some(Box::new(slot));
        self.held.push(shard);
        self.get_mut(shard);
    }

    pub fn get(&self, shard: ShardId) -> Option<&Replica> {
        self.slots.get(usize::from(shard.0))?.as_ref().map(|slot| &slot.replica)
    }

    pub fn held(&self) -> &[ShardId] {
        &self.held
    }

    pub fn iter(&self) -> impl Iterator<Item = (ShardId, &Replica)> + Clone {
        self.held.iter().filter_map(|&shard| Some((shard, self.get(shard)?)))
    }

    /// Whatever is done to it is followed up in the next turn.
    pub fn get_mut(&mut self, shard: ShardId) -> Option<&mut Replica> {
        self.pulse.stir();
        let slot = self.slots.get_mut(usize::from(shard.0))?.as_mut()?;
        self.ticks_to_omit[usize::from(shard.0)] = 0;
        if !std::mem::replace(&mut slot.is_active, true) {
            self.active.push(shard);
        }
        Some(&mut slot.replica)
    }

    /// For an append, a flush or an acknowledgement. Of the seven that an entry has, only the one that commits it is
    /// followed up.
    pub fn replicate(&mut self, shard: ShardId, work: impl FnOnce(&mut Replica)) {
        self.pulse.stir();
        let Some(Some(slot)) = self.slots.get_mut(usize::from(shard.0)) else { return };
        self.ticks_to_omit[usize::from(shard.0)] = 0;
        if slot.replica.is_stirred_by(work) {
            self.get_mut(shard);
        }
    }

    pub fn for_each(&mut self, mut work: impl FnMut(&mut Replica)) {
        (0..self.held.len()).for_each(|place| self.get_mut(self.held[place]).into_iter().for_each(&mut work));
    }

    /// `work` says whether the leader has more to do as a result.
    pub fn for_each_leader(&mut self, context: &mut Context, mut work: impl FnMut(&mut Leader, &mut Context) -> bool) {
        for place in 0..self.leaders.len() {
            let shard = self.leaders[place];
            if slot(&mut self.slots, shard).replica.with_leader(context, &mut work) == Some(true) {
                self.get_mut(shard);
            }
        }
    }

    /// Shows the barriers which shards have more that is known durable.
    pub fn learn_durable(&mut self, context: &mut Context) {
        self.note_waiters();
        let mut waiting = std::mem::take(&mut self.waiting);
        waiting.retain(|&shard| {
            let learn =
                |leader: &mut Leader, context: &mut Context| leader.learn_durable(&context.fates.advanced, context);
            if slot(&mut self.slots, shard).replica.with_leader(context, learn) == Some(true) {
                self.get_mut(shard);
            }
            let slot = slot(&mut self.slots, shard);
            slot.has_waiters = slot.replica.leader().is_some_and(|leader| leader.has_waiters());
            slot.has_waiters
        });
        self.waiting = waiting;
    }

    /// Only an active leader can have begun to wait.
    fn note_waiters(&mut self) {
        for &shard in &self.active {
            self.waiting.extend(slot(&mut self.slots, shard).has_new_waiters().then_some(shard));
        }
    }

    /// Writes and sends what the active replicas have ready.
    pub fn advance(&mut self, log: &mut LogWriter, context: &mut Context) {
        (0..self.active.len()).for_each(|place| self.advance_one(self.active[place], log, context));
    }

    fn advance_one(&mut self, shard: ShardId, log: &mut LogWriter, context: &mut Context) {
        // What follows from a failed read must not reach the log, which another thread may flush at any time.
        if context.store.has_failed() {
            return;
        }
        let slot = slot(&mut self.slots, shard);
        slot.replica.advance(log, context);
        if slot.is_leading != slot.replica.is_leading() {
            slot.is_leading = !slot.is_leading;
            self.leaders.retain(|&other| other != shard);
            self.leaders.extend(slot.is_leading.then_some(shard));
        }
    }

    pub fn share_out_turn(&mut self) {
        let holds_work =
            |shard: &&ShardId| slot(&mut self.slots, **shard).replica.leader().is_some_and(|it| it.holds_work());
        let share = HELD_WORK_A_TURN.div_ceil(self.active.iter().filter(holds_work).count().max(1));
        for &shard in &self.active {
            slot(&mut self.slots, shard).replica.leader().into_iter().for_each(|leader| leader.allow(share));
        }
    }

    /// Lets the active leaders go on with what they were waiting for, and says whether any did.
    pub fn resume(&mut self, context: &mut Context) -> bool {
        let mut resumed = false;
        for &shard in &self.active {
            self.pulse.stir();
            let slot = slot(&mut self.slots, shard);
            resumed |= slot.replica.with_leader(context, Leader::resume) == Some(true);
            if !slot.is_sealing && slot.replica.wants_seal() {
                slot.is_sealing = true;
                self.sealing.push(shard);
            }
        }
        resumed
    }

    pub fn wants_seal(&self) -> bool {
        !self.sealing.is_empty()
    }

    /// Proposes every entry that someone waits for.
    pub fn seal(&mut self, log: &mut LogWriter, context: &mut Context) {
        while let Some(shard) = self.sealing.pop() {
            slot(&mut self.slots, shard).is_sealing = false;
            self.get_mut(shard).into_iter().for_each(Replica::seal);
            self.advance_one(shard, log, context);
        }
    }

    /// Gives the time to spare to the replica that has waited longest for it.
    pub fn do_a_chore(&mut self, log: &mut LogWriter, context: &mut Context) {
        let Some(shard) = self.chores.pop_front() else { return };
        context.with_time_to_spare(|context| {
            self.advance_one(shard, log, context);
            self.get_mut(shard).and_then(|replica| replica.with_leader(context, Leader::resume));
        });
        slot(&mut self.slots, shard).has_chores = false;
        self.note_chores(shard);
    }

    fn note_chores(&mut self, shard: ShardId) {
        self.chores.extend(slot(&mut self.slots, shard).has_new_chores().then_some(shard));
    }

    /// Ends a turn, and says when the next is due.
    pub fn deadline(&mut self) -> Micros {
        let mut earliest = Micros::MAX;
        self.active.retain(|&shard| {
            let slot = slot(&mut self.slots, shard);
            self.chores.extend(slot.has_new_chores().then_some(shard));
            self.waiting.extend(slot.has_new_waiters().then_some(shard));
            let deadline = slot.replica.deadline();
            (earliest, slot.is_active) = (earliest.min(deadline), deadline < Micros::MAX);
            slot.is_active
        });
        if self.chores.is_empty() { earliest } else { 0 }
    }

    pub fn slices(&self) -> usize {
        let most = if self.is_mostly_idle { MOST_SLICES_WHILE_IDLE } else { MOST_SLICES };
        self.held.len().div_ceil(SLICE_REPLICAS).clamp(1, most)
    }

    /// Ticks the next slice of the replicas. Says whether that was the last of a round.
    pub fn tick_slice(&mut self, log: &mut LogWriter, context: &mut Context) -> bool {
        let (ended_below, may_omit) = (log.ended_below(), self.held.len() > MOST_REPLICAS_ALWAYS_TICKED);
        for place in (self.next_slice..self.held.len()).step_by(self.slices()) {
            let shard = self.held[place];
            if let omitted @ 1.. = &mut self.ticks_to_omit[usize::from(shard.0)] {
                *omitted -= 1;
                self.found_idle += 1;
                continue;
            }
            let replica = self.get_mut(shard).expect("it is held");
            replica.tick(context);
            let needed = replica.oldest_needed_flush(context.memory, log).unwrap_or(u64::MAX);
            let omitted = if may_omit { replica.ticks_to_omit(context) } else { 0 };
            self.ticks_to_omit[usize::from(shard.0)] = omitted;
            self.found_idle += usize::from(omitted > 0);
            slot(&mut self.slots, shard).needed_flush = needed.min(ended_below);
            self.note_chores(shard);
        }
        self.next_slice = (self.next_slice + 1) % self.slices();
        if self.next_slice == 0 {
            // A change moves the replicas within the round, so it must be rare.
            let eighths = if self.is_mostly_idle { 4 } else { 7 };
            self.is_mostly_idle = 8 * std::mem::take(&mut self.found_idle) > eighths * self.held.len();
        }
        self.next_slice == 0
    }

    pub fn oldest_needed_flush(&self) -> Option<u64> {
        self.slots.iter().flatten().map(|slot| slot.needed_flush).min()
    }
}

fn slot(slots: &mut [Option<Box<Slot>>], shard: ShardId) -> &mut Slot {
    slots[usize::from(shard.0)].as_mut().expect("only replicas that are held are listed")
}
