//! Which calls a run may have made before its cluster was restored.

use serde::{Deserialize, Serialize};

use super::Terms;

/// Which of a run's calls the cluster that this one was restored from may have made, beside those that are listed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Doubt {
    #[default]
    None,
    /// Any, under the idempotency keys that they still have. A chain that was under way in the backup has this, and so
    /// has a whole run that was restored in format 13.
    Continued,
    /// Any, under keys that are lost.
    BegunAgain,
    /// Those of the steps below this position, which the run had asked for in the backup.
    Before(u32),
}

impl Doubt {
    /// For a run that begins now, with what a restore has listed for its id and the doubt of the step that starts it.
    pub fn of_new_run(listed: &Terms, parent: Doubt) -> Doubt {
        if listed.is_open_ended() || parent.is_some() { Doubt::BegunAgain } else { Doubt::None }
    }

    /// A child calls nothing by being started, and answers for its own steps.
    pub fn of_chain(self, position: u32, is_child: bool) -> Doubt {
        match self {
            Doubt::Before(steps) if position < steps && !is_child => Doubt::Continued,
            Doubt::Before(_) => Doubt::None,
            lasting => lasting,
        }
    }

    pub fn is_some(self) -> bool {
        self != Doubt::None
    }
}
