//! Tells the other nodes which code harms its workers, so that the next leader need not find that out by four more deaths.
//!
//! A finding is a note in the [`Quarantine`], which nodes gossip. It is for one build, and for a digest of what the code was
//! given, so it never applies to what a rollback puts in its place. A later note that the build has drained voids it.

use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64;

use super::{
    HELD_BACK_FOR, Workers,
    setbacks::{KILLS, OVERRUNS},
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
        let Some((what, builds)) = self.setbacks.take_unpublished_harm(handler, step) else { return };
        self.quarantine.note(Note::Suspect(handler, step).subject(), self.now);
        for build in &builds {
            self.quarantine.note(Note::Harm { handler, step, digest, build, what }.subject(), self.now);
        }
    }

    /// Takes over what another thread has published, unless this one has its own history of the step.
    pub fn inherit_harm(&mut self, handler: HandlerId, step: StepId, digest: impl FnOnce() -> u64) {
        let age_of =
            |note: Note| self.quarantine.age_of_note(|| note.subject(), self.now).filter(|&age| age < HELD_BACK_FOR);
        if age_of(Note::Suspect(handler, step)).is_none() || self.setbacks.knows(handler, step) {
            return;
        }
        let (digest, mut found) = (digest(), vec![]);
        for (_, connection) in self.holders_of(handler) {
            let build = &*connection.worker.build;
            let since_deploy = age_of(Note::Drained(build)).unwrap_or(HELD_BACK_FOR);
            for what in [KILLS, OVERRUNS] {
                let age = age_of(Note::Harm { handler, step, digest, build, what }).filter(|&age| age < since_deploy);
                found.extend(age.map(|age| (what, connection.worker.clone(), self.now + HELD_BACK_FOR - age)));
            }
        }
        for (what, worker, until) in found {
            self.setbacks.of_step(handler, step, self.now).inherit(what, &worker, until);
        }
    }

    pub(super) fn note_deploy(&mut self, build: &str) {
        self.setbacks.note_deploy(build);
        if self.quarantine.digest() != 0 {
            self.quarantine.note(Note::Drained(build).subject(), self.now);
        }
    }
}
