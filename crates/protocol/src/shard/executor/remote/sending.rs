//! Sending a step by itself, or a key's line, with hints.

use std::iter::once;

use bytes::Bytes;

use super::{Attempt, Executor, Key, RemoteSteps, Returned, Stage, Task};
use crate::{
    Failure, ShardId, StrayNulls,
    context::Context,
    frames::{self, LineStep, Text, ToWorker, Value},
    shard::executor::transaction::{Footprint, Transaction},
    workers::{Body, Kind, Origin, Runner},
};

const LONGEST_LINE: usize = 64;

impl Task {
    fn origin(&self, shard: ShardId, number: u64) -> Origin {
        Origin { shard, kind: Kind::Step, handler: self.handler, step: self.subject.step(), note: number }
    }

    /// Fails for a value that linked code has written, and that the protocol does not allow.
    fn to_frame<'a>(&'a self, name: &'a str) -> Result<LineStep<'a>, frames::Error> {
        Ok(LineStep {
            id: 0,
            name: name.into(),
            step: self.subject.step().map(|step| Text(step.to_text().into())),
            input: Value::new(&self.input)?,
            answer: (!self.answer.is_empty()).then(|| Value::new(&self.answer)).transpose()?,
        })
    }
}

impl Executor {
    /// If it gives a row, that must be fetched first, and the task is still unsent.
    pub(super) fn send_task(&mut self, number: u64, may_wait_for_disk: bool, context: &mut Context) -> Option<Bytes> {
        let task = self.remote.tasks.get_mut(&number).expect("the task is at hand");
        self.remote.offers.withdraw(&mut task.offer);
        let origin = task.origin(self.shard, number);
        let _work = origin.work_on_answer(task.answer.len());
        if !std::mem::take(&mut task.shuns_line) && self.remote.join_line(number, &origin, context) {
            return None;
        }
        let RemoteSteps { tasks, habits, offers, ready, .. } = &mut self.remote;
        let task = tasks.get_mut(&number).expect("the task is at hand");
        let unused = &mut Footprint::default();
        let mut state = Transaction::new((&mut self.state_machine, &self.versions), unused, context);
        let hinted = habits.look_up(once(task.handler), (&task.key, may_wait_for_disk), offers, &mut state);
        if hinted.cold_key.is_some() {
            task.offer = hinted.offer;
            return hinted.cold_key;
        }
        let name = context.catalog.remote(task.handler).map_or("", |code| &code.name);
        let strays = StrayNulls::in_inputs(once(&task.input[..]), &context.layout);
        let body = task.to_frame(name).and_then(|LineStep { name, step, input, answer, .. }| {
            Body::new(&ToWorker::Step {
                name,
                key: (*task.key.text).into(),
                step,
                hints: strays.added_to(hinted.to_frame()),
                input,
                answer,
            })
        });
        (task.offer, task.may_be_misled) = (hinted.offer, false);
        let sent = body.map(|body| match task.runner.recorder() {
            Some(recorder) => Some(context.workers.send_to(recorder, origin, body)),
            None => context.workers.send(origin, body, None),
        });
        task.stage = match sent {
            Ok(Some(ticket)) => {
                let began = context.workers.place_of(ticket).map(|_| context.now);
                Stage::Away(Attempt::new(ticket, Some(hinted.told), began))
            }
            Ok(None) => Stage::TurnedAway,
            Err(error) => {
                ready.push_back(number);
                let failure = Failure::defect(format!("the step cannot be sent to a worker: {error}"));
                Stage::Returned(Returned::new(vec![], Ok(Err(failure))))
            }
        };
        None
    }

    /// Sends the line's next steps if none is away, or ends the line if it has none.
    pub(super) fn send_line(&mut self, key: &Key, context: &mut Context) {
        let RemoteSteps { tasks, lines, habits, offers, .. } = &mut self.remote;
        let Some(line) = lines.get_mut(key).filter(|line| line.away.is_empty()) else { return };
        offers.withdraw(&mut line.offer);
        let is_waiting = |number: &u64| tasks.get(number).is_some_and(|task| matches!(task.stage, Stage::InLine));
        while line.waiting.pop_front_if(|number| !is_waiting(number)).is_some() {}
        let Some(first) = line.waiting.front() else { return drop(lines.remove(key)) };
        // A step that only some workers can take, or none, must not hold up the rest.
        let (catalog, origin) = (context.catalog.clone(), tasks[first].origin(self.shard, *first));
        let name = |task: &Task| catalog.remote(task.handler).map_or("", |code| code.name.as_str());
        let (runner, workers) = (tasks[first].runner.clone(), &context.workers);
        let has_worker = runner.recorder().map_or(workers.has_worker(origin.handler), |it| workers.is_responsive(it));
        if !has_worker || tasks[first].to_frame("").is_err() {
            let task = self.remote.task(origin.note);
            (task.stage, task.shuns_line) = (Stage::Unsent, true);
            self.remote.due_lines.push_back(key.clone());
            return drop(self.send_task(origin.note, true, context));
        } else if runner == Runner::Anyone && !context.workers.has_room(self.shard, origin.handler) {
            return;
        }
        // Answers that other workers must record stay behind.
        let goes = |number: &u64| is_waiting(number) && [&Runner::Anyone, &runner].contains(&&tasks[number].runner);
        let length = line.waiting.len().min(LONGEST_LINE);
        line.waiting.make_contiguous()[..length].sort_by_key(|number| !goes(number));
        let next = line.waiting.iter().take(length).take_while(|number| goes(number));
        let steps = next.map(|number| (*number, &tasks[number])).map_while(|(number, task)| {
            task.to_frame(name(task)).ok().map(|step| (task.origin(self.shard, number), step))
        });
        let steps: Vec<_> = steps.collect();
        let unused = &mut Footprint::default();
        let mut state = Transaction::new((&mut self.state_machine, &self.versions), unused, context);
        let hinted = habits.look_up(steps.iter().map(|(origin, _)| origin.handler), (key, true), offers, &mut state);
        let strays = StrayNulls::in_inputs(steps.iter().map(|(_, it)| it.input.as_str().as_bytes()), &context.layout);
        for ticket in
            context.workers.line((*key.text).into(), strays.added_to(hinted.to_frame()), steps, runner.recorder())
        {
            let number = line.waiting.pop_front().expect("each ticket is for one of these");
            let task = tasks.get_mut(&number).expect("it is in the line");
            (task.stage, task.may_be_misled) = (Stage::Away(Attempt::new(ticket, None, None)), true);
            line.away.push_back(number);
        }
        (line.told, line.offer, line.last_heard) = (hinted.told, hinted.offer, context.now);
    }
}
