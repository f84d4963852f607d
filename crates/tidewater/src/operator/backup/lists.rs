//! What the operator tells `restore` of the calls that were made after the backup.

use std::{collections::BTreeSet, fs, path::PathBuf};

use tidewater_protocol::{Layout, Restoration, Survey};

use super::lines::{self, Line};
use crate::Error;

#[derive(Clone, Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("doubt").required(true).args(["in_doubt", "nothing_in_doubt"]))]
pub struct ListArgs {
    /// A workflow, such as `orders/place`, and a file with every outside call that its runs have made since the backup
    /// began, one on each line: `{"id": ID, "effect": "SERVICE/NAME", "input": FIELDS, "identity": FIELDS}`. Add the
    /// `"key"` of an idempotent call. Those calls are then not made again. Give it
    /// once for each workflow
    #[arg(long, value_name = "WORKFLOW=FILE", value_parser = workflow_and_file)]
    in_doubt: Vec<(String, PathBuf)>,
    /// Effects that no list names, because they have not been called since the backup began, or may be called again
    #[arg(long, value_name = "EFFECT", value_delimiter = ',', conflicts_with = "nothing_in_doubt")]
    uncalled: Vec<String>,
    /// Say that of every effect. Any call that was made all the same may be made a second time
    #[arg(long)]
    nothing_in_doubt: bool,
    /// Accept lines with only an `"id"`. Another order under such an id may then be confirmed on the first one's call
    #[arg(long, conflicts_with = "nothing_in_doubt")]
    trust_bare_ids: bool,
    /// Accept lines with no `"identity"`. A later call of the same run that looks the same may then be taken for a listed one
    #[arg(long, conflicts_with = "nothing_in_doubt")]
    trust_missing_identities: bool,
    /// Accept lists for workflows and effects that the backup does not know, because they were deployed after it
    #[arg(long, requires = "in_doubt")]
    new_workflows: bool,
}

fn workflow_and_file(text: &str) -> Result<(String, PathBuf), &'static str> {
    text.split_once('=').map(|(workflow, file)| (workflow.into(), file.into())).ok_or("write it as WORKFLOW=FILE")
}

/// Workflows, each with the lines of its list.
pub struct Lists(Vec<(String, Vec<Line>)>);

impl ListArgs {
    pub fn are_given(&self) -> bool {
        !self.in_doubt.is_empty()
    }

    pub fn read(&self) -> Result<Lists, Error> {
        let read = |(workflow, file): &(String, PathBuf)| {
            let lines = lines::read(&fs::read_to_string(file).map_err(Error::file(file))?, self.trust_bare_ids);
            let refuse = |why| Error::Refused(format!("in {}, {why}", file.display()));
            let lines = lines.map_err(refuse)?;
            match lines.iter().find(|line| line.lacks_identity()) {
                Some(Line { id, .. }) if !(self.trust_missing_identities || self.trust_bare_ids) => {
                    Err(refuse(format!(
                        "a line for `{id}` has no `identity`, so a later call that looks the same could be taken for it; add \
                     the fields that tell it from its run's other calls, or accept that with --trust-missing-identities"
                    )))
                }
                _ => Ok((workflow.clone(), lines)),
            }
        };
        self.in_doubt.iter().map(read).collect::<Result<_, _>>().map(Lists)
    }

    /// The services of the listed workflows, if those may have been deployed since the backup.
    pub fn new_services(&self) -> impl Iterator<Item = &str> {
        let listed = self.in_doubt.iter().filter(|_| self.new_workflows);
        listed.filter_map(|(workflow, _)| Some(workflow.split_once('/')?.0))
    }

    pub fn apply(&self, lists: &Lists, restoration: &mut Restoration) -> Result<(), Error> {
        let effects: BTreeSet<_> = lists.lines().filter_map(|(_, line)| Some(line.call()?.effect)).collect();
        if !self.new_workflows {
            lists.0.iter().try_for_each(|(workflow, _)| restoration.check_workflow(workflow))?;
            let mut named = effects.iter().copied().chain(self.uncalled.iter().map(String::as_str));
            named.try_for_each(|effect| restoration.check_effect(effect))?;
        }
        for (workflow, line) in lists.lines() {
            match line.call() {
                Some(call) => restoration.list_call((workflow, &line.id), call)?,
                None => restoration.doubt(workflow, [line.id.as_str()].into_iter())?,
            }
        }
        // A bare id does not say which effects it stands for.
        if self.nothing_in_doubt || lists.lines().any(|(_, line)| line.call().is_none()) {
            return Ok(());
        }
        let mut missing = restoration.effects();
        missing.retain(|effect| !effects.contains(effect.as_str()) && !self.uncalled.contains(effect));
        if missing.is_empty() {
            return Ok(());
        }
        Err(Error::Refused(format!(
            "a call that is not listed is made again, and no list has a call of {}; list those, or give `--uncalled {}` \
             if there have been none since the backup began",
            missing.join(" or "),
            missing.join(",")
        )))
    }
}

impl Lists {
    fn lines(&self) -> impl Iterator<Item = (&str, &Line)> {
        self.0.iter().flat_map(|(workflow, lines)| lines.iter().map(move |line| (workflow.as_str(), line)))
    }

    pub fn survey<'a>(&self, layout: &'a Layout) -> Survey<'a> {
        let mut survey = Survey::new(layout, self.lines().filter_map(|(_, line)| line.call()?.key));
        self.lines().for_each(|(workflow, line)| survey.seek_run(workflow, &line.id));
        survey
    }

    /// The same for files that differ only in their line ends, blank lines or byte order marks.
    pub fn text(&self) -> String {
        serde_json::to_string(&self.0).expect("it is plain data")
    }

    /// For the operator to compare with the outside's own count.
    pub fn summary(&self) -> String {
        let ids: BTreeSet<_> = self.lines().map(|(workflow, line)| (workflow, &line.id)).collect();
        let calls = self.lines().filter(|(_, line)| line.call().is_some()).count();
        format!("Ids listed: {}. Calls listed: {calls}.", ids.len())
    }
}
