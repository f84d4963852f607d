//! Tells the other nodes which code harms its workers, so that the next leader need not find that out by four more deaths.
//!
//! A finding is a note in the [`Quarantine`], which nodes gossip. It is for one build, and for a digest of what the code was
//! given, so it never applies to what a rollback puts in its place. A later deploy or pardon voids it.

use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64;

use super::{
    HELD_BACK_FOR, Workers,
    setbacks::{Harm, KILLS, OVERRUNS},
};
use crate::{HandlerId, Quarantine, StepId, codec};

#[derive(serde::Serialize)]
enum Note<'a> {
    /// Spares all other steps the digest.
    Suspect(HandlerId, StepId),
    Harm {
        handler: HandlerId,
        step: StepId,
        digest: u64,
        build: &'a str,
        what: &'a str,
    },
    Drained(&'a str),
    Pardoned(HandlerId, StepId),
    /// It dates from the first finding at which the worker with this id was connected.
    Present(&'a str),
}

impl Note<'_> {
    fn subject(&self) -> u64 {
        xxh3_64(&codec::encode(self))
    }
}

impl Workers {
    pub fn sharing(self, quarantine: Arc<Quarantine>) -> Workers {
        Workers { quarantine, ..self }
    }

    /// Call it only once all that the code may have read is durable, or is covered by the digest.
    pub fn publish_harm(&mut self, handler: HandlerId, step: StepId, digest: u64) {
        let harm = self.setbacks.take_unpublished_harm(handler, step).filter(|_| self.quarantine.has_room_for_notes());
        let Some(Harm { what, builds, workers, .. }) = harm else { return };
        for subject in workers.iter().map(|id| Note::Present(id).subject()) {
            if self.quarantine.age_of_note(|| subject, self.now).is_none() {
                self.quarantine.note(subject, self.now);
            }
        }
        self.quarantine.note(Note::Suspect(handler, step).subject(), self.now);
        for build in builds {
            self.quarantine.note(Note::Harm { handler, step, digest, build, what }.subject(), self.now);
        }
    }

    /// Takes over what another thread has published, unless this one has its own history of the step.
    pub fn inherit_harm(&mut self, handler: HandlerId, step: StepId, digest: impl FnOnce() -> u64) {
        let any_age_of = |note: Note| self.quarantine.age_of_note(|| note.subject(), self.now);
        let age_of = |note: Note| any_age_of(note).filter(|&age| age < HELD_BACK_FOR);
        if age_of(Note::Suspect(handler, step)).is_none() || self.setbacks.knows(handler, step) {
            return;
        }
        let (digest, mut found) = (digest(), vec![]);
        for (_, connection) in self.holders_of(handler) {
            let build = &*connection.worker.build;
            let voided = [Note::Drained(build), Note::Pardoned(handler, step)].into_iter().filter_map(age_of).min();
            for what in [KILLS, OVERRUNS] {
                if let Some(age) = age_of(Note::Harm { handler, step, digest, build, what })
                    && voided.is_none_or(|since| age < since)
                {
                    let was_present = any_age_of(Note::Present(&connection.worker.id)) >= Some(age);
                    found.push((what, connection.worker.clone(), was_present, self.now + HELD_BACK_FOR - age));
                }
            }
        }
        for (what, worker, was_present, until) in found {
            self.setbacks.of_step(handler, step, self.now).inherit(what, &worker, was_present, until);
        }
    }

    pub(super) fn withdraw_harm(&self, handler: HandlerId, step: StepId) {
        if self.quarantine.age_of_note(|| Note::Suspect(handler, step).subject(), self.now).is_some() {
            self.quarantine.note(Note::Pardoned(handler, step).subject(), self.now);
        }
    }

    pub(super) fn note_deploy(&mut self, build: &str) {
        self.setbacks.note_deploy(build);
        if self.quarantine.digest() != 0 {
            self.quarantine.note(Note::Drained(build).subject(), self.now);
        }
    }
}
