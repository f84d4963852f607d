//! Lines: the steps that keep conflicting over one key go to one worker together, and each sees the writes of those before it.
//!
//! A line bears only on speed and fairness, since its steps are validated like any others. That needs one thing of it: the
//! node must know every write that a step has left to the next. So if any step of a line ends without its uses, the rest are
//! called back. They are also called back if the worker answers them out of order.

use std::collections::VecDeque;

use bytes::Bytes;
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::{
    CONFLICTS_BEFORE_PAUSES, Executor, Key, RemoteSteps, Returned, Stage,
    hints::{Offer, Told},
};
use crate::{
    HandlerId, MILLISECOND, Micros, Trace, Use,
    context::Context,
    wire_uses::RowUse,
    workers::{MOST_LINE_BYTES, Origin},
};

const CONFLICTS_BEFORE_LINE: u32 = 2;
/// A line waits so long for one step, beyond twice the longest that any of its steps has taken.
const LEAST_PATIENCE: Micros = 100 * MILLISECOND;

#[derive(Default)]
pub struct Line {
    pub waiting: VecDeque<u64>,
    /// With a worker, in order.
    pub away: VecDeque<u64>,
    pub told: Told,
    pub offer: Offer,
    /// When the first of the steps that are away could begin.
    pub last_heard: Micros,
    /// Returns from outside the line, which would spoil the steps that are away. They are validated after those.
    deferred: Vec<u64>,
    /// New steps of these would only conflict, and so join at once.
    handlers: SmallVec<[HandlerId; 2]>,
}

fn writes_what_it_read(uses: &[RowUse]) -> bool {
    let is_exact = |used: &Use| matches!(used, Use::Get(_) | Use::Used(_) | Use::Taken(_));
    let read: FxHashSet<&Bytes> = uses.iter().filter(|(_, used)| is_exact(used)).map(|(row, _)| row).collect();
    uses.iter().any(|(row, used)| used.is_write() && read.contains(row))
}

impl RemoteSteps {
    pub(super) fn note_conflict(&mut self, number: u64, uses: &[RowUse], context: &mut Context) {
        let task = self.tasks.get_mut(&number).expect("the task is at hand");
        context.trace(|| Trace::Conflict(task.handler));
        task.conflicts += if self.lines.contains_key(&task.key) { CONFLICTS_BEFORE_LINE } else { 1 };
        if task.conflicts > CONFLICTS_BEFORE_PAUSES {
            task.pause("keeps finding that the state has changed while it ran".into(), context.now);
        } else if task.conflicts >= CONFLICTS_BEFORE_LINE && writes_what_it_read(uses) {
            let handlers = &mut self.lines.entry(task.key.clone()).or_default().handlers;
            handlers.extend(Some(task.handler).filter(|handler| !handlers.contains(handler)));
        }
    }

    /// Says whether the task belongs in its key's line.
    pub(super) fn join_line(&mut self, number: u64, origin: &Origin, context: &Context) -> bool {
        let task = self.tasks.get_mut(&number).expect("the task is at hand");
        let is_drawn = self.lines.get(&task.key).is_some_and(|line| line.handlers.contains(&task.handler));
        let joins = (is_drawn || task.conflicts >= CONFLICTS_BEFORE_LINE)
            && !context.workers.has_setbacks(origin)
            && task.input.len() + task.answer.len() <= MOST_LINE_BYTES;
        if joins {
            let line = self.lines.entry(task.key.clone()).or_default();
            if line.waiting.is_empty() {
                self.due_lines.push_back(task.key.clone());
            }
            line.waiting.push_back(number);
            task.stage = Stage::InLine;
        }
        joins
    }

    /// Says whether the task's return must wait for the steps that its key's line has away.
    pub(super) fn defer_to_line(&mut self, number: u64) -> bool {
        let task = self.tasks.get_mut(&number).expect("the task is at hand");
        if let Some(line) = self.lines.get_mut(&task.key).filter(|line| !line.away.is_empty())
            && let Stage::Returned(returned) = &mut task.stage
            && !returned.has_had_its_turn
            && returned.writes().any(|(row, _)| line.told.contains_key(row))
        {
            returned.has_had_its_turn = true;
            line.deferred.push(number);
            return true;
        }
        false
    }

    /// Takes a step out of those that are away, and says when it began.
    pub(super) fn return_to_line(&mut self, number: u64, returned: &mut Returned, now: Micros) -> Micros {
        let key = self.task(number).key.clone();
        let line = self.lines.get_mut(&key).expect("a line lasts while it has steps away");
        for (row, used) in returned.writes().filter(|_| !crate::mutant("a-line-leaves-unknown-writes")) {
            if let Use::Set(value) = used {
                line.told.insert(row.clone(), value.clone());
            }
        }
        returned.has_had_its_turn = true;
        let began = std::mem::replace(&mut line.last_heard, now);
        line.away.retain(|&other| other != number);
        self.move_line_on(&key);
        began
    }

    /// Cancels the steps that the line has away, and puts them back at its front, but for one that leaves it.
    pub(super) fn call_line_back(&mut self, key: &Key, leaver: u64, context: &mut Context) {
        let line = self.lines.get_mut(key).expect("a line lasts while it has steps away");
        for number in line.away.drain(..).rev().filter(|&number| number != leaver) {
            let task = self.tasks.get_mut(&number).expect("a task leaves its line before it goes");
            if let Stage::Away(attempt) = std::mem::replace(&mut task.stage, Stage::InLine) {
                context.workers.release(attempt.ticket);
            }
            line.waiting.push_front(number);
        }
        self.move_line_on(key);
    }

    fn move_line_on(&mut self, key: &Key) {
        if let Some(line) = self.lines.get_mut(key).filter(|line| line.away.is_empty()) {
            self.ready.extend(line.deferred.drain(..));
            self.due_lines.push_back(key.clone());
        }
    }

    /// A step that takes far longer than its line's steps have so far goes on by itself. If it then conflicts, it has
    /// earned more patience for its next turn.
    pub(super) fn tend_lines(&mut self, context: &mut Context) {
        let mut overdue = vec![];
        for (key, line) in &self.lines {
            let longest = line.away.iter().map(|number| self.tasks[number].longest).max();
            if longest.is_some_and(|longest| context.now - line.last_heard > LEAST_PATIENCE + 2 * longest) {
                overdue.push(key.clone());
            }
        }
        overdue.iter().for_each(|key| self.detach_first_step(key, context));
        self.wake_lines();
    }

    /// Says whether a message about this task has overtaken an earlier step of its line. Such a message counts for nothing,
    /// since the node cannot know which values its `get`s were given.
    pub(super) fn call_back_if_out_of_order(&mut self, number: u64, context: &mut Context) -> bool {
        let task = &self.tasks[&number];
        let is_in_line = matches!(&task.stage, Stage::Away(attempt) if attempt.told.is_none());
        let is_out_of_order = is_in_line && self.lines[&task.key].away[0] != number;
        if is_out_of_order {
            self.detach_first_step(&task.key.clone(), context);
        }
        is_out_of_order
    }

    /// Lets the first of the steps that are away go on by itself, and calls the rest back.
    fn detach_first_step(&mut self, key: &Key, context: &mut Context) {
        let line = self.lines.get_mut(key).expect("a line lasts while it has steps away");
        let first = line.away[0];
        if let Some(Stage::Away(attempt)) = self.tasks.get_mut(&first).map(|task| &mut task.stage) {
            (attempt.told, attempt.began) = (Some(std::mem::take(&mut line.told)), Some(line.last_heard));
            self.call_line_back(key, first, context);
        }
    }

    fn wake_lines(&mut self) {
        self.due_lines.clear();
        self.due_lines.extend(self.lines.iter().filter(|(_, line)| line.away.is_empty()).map(|(key, _)| key.clone()));
    }
}

impl Executor {
    /// Some worker may have room for a line that found none.
    pub fn wake_lines(&mut self) {
        self.remote.wake_lines();
    }
}
