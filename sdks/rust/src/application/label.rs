//! Labels, by which an operator finds a run and reads it in the application's terms.

use super::{Failure, Flow};
use crate::{Labels, door, frames::Command};

impl Flow {
    /// Gives the run a label, or changes one. Runs can be searched for by their labels, and the one named `status` is shown
    /// as the run's state in the application's words.
    ///
    /// A replay does not compare labels, so a new build may set others. A value is cut short at 200 bytes. A name has 1 to 40
    /// characters of `A-Za-z0-9._-`, and a run has at most eight: code that breaks either rule pauses its run.
    pub fn label(&self, name: &str, value: &str) {
        let (value, mut exchange) = (Labels::kept_part(value), self.exchange());
        let others = exchange.labels.count_beside(name);
        if let Err(why) = Labels::check_name(name).and_then(|()| Labels::check_room(others, name)) {
            drop(exchange);
            door::pass_on(Failure::defect(why))
        } else {
            exchange.has_new_labels |= exchange.labels.set(name, &value);
            if let Some(commands) = &mut exchange.in_worker {
                commands.push(&Command::Label { name: name.into(), value: (*value).into() });
            }
        }
    }
}
