//! Making no call on stale word that its run lives.
//!
//! News of a kill cannot reach a shard that is stopped or cut off, and a chain may have been held up anywhere. So a call
//! needs recent word from its run's home: the chain itself, if it has just been sent, or else the answer to a question.
//! All of this only puts calls off, so it does not bear on at-most-once.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    Incarnation, MILLISECOND, Micros, RunId, SECOND, ShardId,
    context::{Context, Environment},
    message::{Handoff, LeaderMessage},
    shard::queue::Queue,
    state_machine::LowWatermark,
};

/// To a home: which of your runs have been killed? It comes back with the answer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Question {
    pub asker: ShardId,
    pub incarnation: Incarnation,
    /// By the asker's clock. An answer is as old as its question, since it may have lain anywhere.
    at: Micros,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KillsAnswer {
    pub home: ShardId,
    pub question: Question,
    /// If there are kills that some shard may not have heard of.
    pub kills: Option<LowWatermark>,
    /// Runs whose kills may yet be rolled back, or may have been confirmed by an earlier leader. It does not vouch for them.
    pub unsettled: Vec<RunId>,
}

/// What a step is about to do. The earlier ones need fresher word, so that a step waits before its intent, not after.
#[derive(Clone, Copy)]
pub enum Need {
    NoQuestion = 4,
    Intent = 2,
    Call = 1,
}

#[derive(Default)]
pub struct Clearances(BTreeMap<ShardId, Home>);

#[derive(Default)]
struct Home {
    /// When the newest question that has been answered was asked, and the limit as it was then.
    vouched: Option<(Micros, Micros)>,
    /// As that answer had them.
    unsettled: Vec<RunId>,
    unanswered_since: Option<Micros>,
    next_question: Micros,
    /// How often the limit has been doubled for a home whose answers are slow, and when last.
    doublings: u32,
    doubled: Micros,
    /// Steps that wait for an answer. Nothing of them is logged yet.
    held: Queue<Box<Handoff>>,
}

/// For how long word that a run lives is good for a call, unless its home has been slow to answer.
pub fn word_lasts(env: &Environment) -> Micros {
    8 * SECOND + 16 * env.settings.flush
}

/// For [`Handoff::sent`], of a time by this node's own clock.
pub fn stamp(at: Micros, env: &Environment) -> u32 {
    (env.wall_time().saturating_sub(env.now - at) / MILLISECOND) as u32
}

impl Home {
    fn has_vouched(&self, need: Need, env: &Environment) -> bool {
        self.vouched.is_some_and(|(at, limit)| env.now - at <= limit / need as u64)
    }

    fn ask_if_due(&mut self, home: ShardId, (asker, incarnation): (ShardId, Incarnation), context: &mut Context) {
        if context.now < self.next_question {
            return;
        }
        self.next_question = context.now + context.settings.resend_after();
        if *self.unanswered_since.get_or_insert(context.now) < context.now {
            context.locate(home);
        }
        context.send_to_leader(home, LeaderMessage::AskKills(Question { asker, incarnation, at: context.now }));
    }
}

impl Clearances {
    pub fn allow(&self, chain: &Handoff, need: Need, env: &Environment) -> bool {
        // A stamp from the future is as doubtful as an old one, so wall clocks that disagree cost only a question.
        let age = Micros::from((stamp(env.now, env).wrapping_sub(chain.sent) as i32).unsigned_abs()) * MILLISECOND;
        let run = chain.trail.run;
        age <= word_lasts(env) / need as u64
            || self.0.get(&run.home).is_some_and(|home| home.has_vouched(need, env) && !home.unsettled.contains(&run))
    }

    /// It asks well before the word is too old, so that a home that is well keeps no call waiting.
    pub fn renew(&mut self, chain: &Handoff, asker: (ShardId, Incarnation), context: &mut Context) {
        if !self.allow(chain, Need::NoQuestion, context) {
            let shard = chain.trail.run.home;
            self.0.entry(shard).or_default().ask_if_due(shard, asker, context);
        }
    }

    /// If a kill is rolled back, the run sends its step again.
    pub fn hold(&mut self, chain: Box<Handoff>, env: &Environment) {
        let Home { held, unsettled, .. } = self.0.entry(chain.trail.run.home).or_default();
        if held.has_room_for(chain.input.len(), env) && !unsettled.contains(&chain.trail.run) {
            held.push(chain.input.len(), chain);
        }
    }

    pub fn next_cleared(&mut self, env: &Environment) -> Option<Box<Handoff>> {
        self.0.values_mut().find(|home| !home.held.is_empty() && home.has_vouched(Need::Intent, env))?.held.pop()
    }

    pub fn tend(&mut self, asker: (ShardId, Incarnation), context: &mut Context) {
        for (&shard, home) in self.0.iter_mut().filter(|(_, home)| !home.held.is_empty()) {
            if home.unanswered_since.take_if(|since| context.now - *since > 4 * word_lasts(context)).is_some() {
                // It will send them again.
                home.held = Queue::default();
            } else if !home.has_vouched(Need::NoQuestion, context) {
                home.ask_if_due(shard, asker, context);
            }
        }
    }

    /// The kills that the answer told of must have been logged.
    pub fn note_answer(
        &mut self,
        by: ShardId,
        Question { at, .. }: Question,
        unsettled: Vec<RunId>,
        env: &Environment,
    ) {
        let Some((home, took)) = self.0.get_mut(&by).zip(env.now.checked_sub(at)) else { return };
        home.unanswered_since = None;
        // Answers that have piled up during a stop double the limit once, and do not gain by it themselves. But they
        // still count by the old one, or the calls at the barrier would be withdrawn before any newer answer had come.
        let limit = word_lasts(env) << home.doublings.saturating_sub(u32::from(at < home.doubled));
        if at >= home.doubled && took > limit / Need::Intent as u64 {
            (home.doublings, home.doubled) = ((home.doublings + 1).min(8), env.now);
        } else if at >= home.doubled && took <= word_lasts(env) / Need::NoQuestion as u64 {
            home.doublings = 0;
        }
        if home.vouched.is_none_or(|(before, _)| before < at) {
            (home.vouched, home.unsettled) = (Some((at, limit.min(word_lasts(env) << home.doublings))), unsettled);
        }
    }
}
