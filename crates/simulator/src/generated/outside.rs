//! The world outside a generated application. It counts what reaches it, and removes no duplicates.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
};

use tidewater_protocol::{Action, Event, Outside, Trace, Unclear, value};

use super::Baton;
use crate::{History, Promise, Violation};

/// Answers whether a call arrived before anyone resolved it.
#[derive(Clone, Default)]
pub struct Witness(Arc<Mutex<Files>>);

/// By chain, and by how many of its tasks were left.
type Files = BTreeMap<(String, usize), File>;

struct File {
    was_taken: bool,
    calls: usize,
}

impl Witness {
    /// How many calls have arrived, refused ones too.
    pub fn calls(&self) -> usize {
        self.files().values().map(|file| file.calls).sum()
    }

    /// How many calls came in time to be taken.
    pub fn calls_taken(&self) -> usize {
        self.files().values().filter(|file| file.was_taken).count()
    }

    /// How many calls were asked about before they came, and so can never be taken.
    pub fn calls_closed(&self) -> usize {
        self.files().values().filter(|file| !file.was_taken).count()
    }

    pub fn audit(&self, history: &History) -> Result<(), Violation> {
        let files = self.files();
        if let Some((name, file)) = files.iter().find(|(_, file)| file.calls > 1) {
            return Err(Promise::FinishesOnce.broken(format!("{name:?} was called {} times", file.calls)));
        }
        for (_, event) in history.events(0) {
            if let Event::Trace(Trace::Acted { action, .. }) = event
                && let Action::Step { transcript, .. } = &**action
                && let (Ok(baton), Ok(answer)) = (value::decode(&transcript.input), value::decode(&transcript.answer))
                && files.get(&name(baton)).map(|file| file.was_taken) != Some(answer)
            {
                return Err(Promise::FinishesOnce.broken(format!("the outside never gave this answer: {event:?}")));
            }
        }
        Ok(())
    }

    fn enter(&self, baton: Baton, is_call: bool) -> bool {
        let mut files = self.files();
        let file = files.entry(name(baton)).or_insert(File { was_taken: is_call, calls: 0 });
        file.calls += usize::from(is_call);
        file.was_taken
    }

    fn files(&self) -> MutexGuard<'_, Files> {
        self.0.lock().expect("nothing panics while holding the lock")
    }
}

fn name(baton: Baton) -> (String, usize) {
    (baton.chain, baton.tasks.len())
}

impl Outside<Baton, bool> for Witness {
    async fn call(&self, baton: Baton) -> Result<bool, Unclear> {
        Ok(self.enter(baton, true))
    }

    async fn resolve(&self, baton: Baton) -> Result<bool, Unclear> {
        Ok(self.enter(baton, false))
    }
}
