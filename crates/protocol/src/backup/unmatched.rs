//! The listed ids that no run has had since a restore. No ending names their calls, so a search for one label does.
//!
//! A restore puts their marks in the index of runs. A run that takes such an id replaces the mark, and its row is then passed over.

use super::Terms;
use crate::{Catalog, Failure, application::list, history::Summary};

/// The name and the value.
pub const UNMATCHED_LABEL: (&str, &str) = ("restore", "unmatched");

pub(crate) fn unmatched_summary() -> Summary {
    let mut summary = Summary::default();
    summary.set_label(UNMATCHED_LABEL.0, UNMATCHED_LABEL.1);
    summary
}

impl Terms {
    pub(crate) fn as_unmatched(&self, catalog: &Catalog) -> Failure {
        let calls = self.calls().map(|(_, effect, call)| (effect, call.as_listed().0)).chain(self.lasting_calls());
        let names = calls.map(|(effect, input)| format!("`{}` with {input}", catalog.name_of(effect)));
        let lists = list("Called before the restore, and not asked about since", names);
        Failure::in_doubt("no run has had this id since the restore").leaving(&lists, false)
    }
}
