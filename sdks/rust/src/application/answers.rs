//! Which of a run's [questions](super::question) are open, and what the others were answered. Only a node keeps this, for
//! workflows in every language.
//!
//! An answer is journaled, so a later build cannot change it. A replay must reply to and refuse the same questions, or the
//! code's state would differ from what its clients were told.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    Execution, Occurrence, check_size,
    flow::Exchange,
    inbox::{Inbox, UnreadSignal},
    question::question_in_signal,
    shorten,
};
use crate::Rare;

const REASON_BYTES: usize = 4 << 10;

/// What a run has made of a question. Journals and rows store it, so variants may only be appended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// With the encoded reply.
    Replied(Bytes),
    /// With the reason.
    Refused(String),
    /// The code has taken the question, and may have acted on it. The text says why there is no reply.
    Unanswered(String),
}

impl Answer {
    fn size(&self) -> usize {
        match self {
            Answer::Replied(reply) => reply.len(),
            Answer::Refused(why) | Answer::Unanswered(why) => why.len(),
        }
    }

    pub(super) fn is_refusal(&self) -> bool {
        matches!(self, Answer::Refused(_))
    }
}

/// An answer that the journal lacks.
#[doc(hidden)]
pub struct NewAnswer {
    /// Of the question's signal.
    pub name: String,
    pub id: String,
    pub asked: Bytes,
    pub answer: Answer,
}

/// By the name and id of the question's signal.
type Key = (String, String);

#[derive(Default)]
pub(super) struct Answers {
    /// By the numbers of their arrivals.
    open: BTreeMap<u32, UnreadSignal>,
    /// `None` while the question is open.
    given: BTreeMap<Key, Option<Answer>>,
    /// In the journal, and not yet given by the replay.
    expected: BTreeMap<Key, Answer>,
    /// The first question that the replay has answered otherwise than the journal.
    misfit: Option<Key>,
    fresh: Vec<NewAnswer>,
}

impl Answers {
    pub fn note_arrival(&mut self, signal: &UnreadSignal) {
        if question_in_signal(&signal.name).is_some() {
            self.given.insert((signal.name.clone(), signal.id.clone()), None);
            self.open.insert(signal.arrival, signal.clone());
        }
    }

    /// For each line of a journal, before it is replayed.
    pub fn expect(inbox: &mut Rare<Inbox>, line: &Occurrence) {
        if let Occurrence::Answered { name, id, answer } = line {
            inbox.answers.expected.insert((name.clone(), id.clone()), answer.clone());
        }
    }

    pub fn check_replay(&self) -> Result<(), String> {
        let Some((name, id)) = self.misfit.as_ref().or(self.expected.keys().next()) else { return Ok(()) };
        let name = question_in_signal(name).unwrap_or(name);
        Err(format!(
            "its code now answers question `{name}` with id `{id}` otherwise than its journal has; put the change \
             behind `patched`"
        ))
    }
}

impl Exchange {
    /// Only the first answer to a question counts.
    pub(super) fn answer(&mut self, arrival: u32, answer: Answer) {
        let Some(UnreadSignal { name, id, value: asked, .. }) = self.inbox.answers.open.remove(&arrival) else {
            return;
        };
        self.inbox.release(arrival);
        let (key, is_refusal) = ((name, id), answer.is_refusal());
        let answer = match self.inbox.answers.expected.remove(&key) {
            Some(journaled) if journaled.is_refusal() == is_refusal => journaled,
            _ if self.patches.is_replaying() => {
                self.inbox.answers.misfit.get_or_insert(key);
                return;
            }
            _ => {
                let ((name, id), answer) = (key.clone(), self.within_limits(answer));
                self.inbox.answers.fresh.push(NewAnswer { name, id, asked, answer: answer.clone() });
                answer
            }
        };
        self.usage.add_decision(key.0.len() + key.1.len() + answer.size());
        self.inbox.answers.given.insert(key, Some(answer));
    }

    fn within_limits(&self, answer: Answer) -> Answer {
        match answer {
            Answer::Refused(reason) => Answer::Refused(shorten(reason, REASON_BYTES)),
            _ if let Err(failure) = check_size("the reply", answer.size()) => {
                Answer::Unanswered(failure.reason().into())
            }
            Answer::Replied(reply) if !self.usage.has_room_for_bytes(reply.len()) => {
                Answer::Unanswered("the workflow's journal has no room for the reply".into())
            }
            answer => answer,
        }
    }

    /// The code has ended or continued, so it will never answer what it has taken. Unread questions pass to a successor.
    #[inline]
    pub(super) fn close_questions(&mut self) {
        if self.inbox.if_used().is_some_and(|inbox| !inbox.answers.open.is_empty()) {
            self.give_up_taken_questions();
        }
    }

    #[cold]
    fn give_up_taken_questions(&mut self) {
        let mut taken = self.inbox.answers.open.clone();
        self.inbox.unread().for_each(|signal| _ = taken.remove(&signal.arrival));
        let end = if self.next_input.is_some() { "continued" } else { "ended" };
        for arrival in taken.into_keys() {
            let why = format!("the workflow took the question, and {end} without calling `reply` or `refuse`");
            self.answer(arrival, Answer::Unanswered(why));
        }
    }
}

impl Execution {
    /// `None` if this run has not had the question, and `Some(None)` while that is open.
    pub fn answer_to(&self, name: &str, id: &str) -> Option<Option<Answer>> {
        self.flow.exchange().inbox.answers.given.get(&(name.into(), id.into())).cloned()
    }

    /// Those that the code has given since this was last called. The action that is being logged must hold them.
    #[inline]
    pub fn take_new_answers(&self) -> Option<Vec<NewAnswer>> {
        let inbox = &mut self.flow.exchange().inbox;
        let fresh = &mut inbox.if_used_mut()?.answers.fresh;
        (!fresh.is_empty()).then(|| std::mem::take(fresh))
    }
}
