//! Planning a fork: which of an ended run's chains keep their results, which run again, and which must do neither.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Build, RunJournal};
use crate::{
    BUILT_IN_SERVICE, CallKey, Envelope, HandlerId, Occurrence, RunId, RunOrder, StepId,
    application::check_size,
    catalog::StepKind,
    codec,
    history::{StepOutcome, StepRecord, Summary},
    shard::{AskedChain, Reread, digest_of},
    state_machine::{EarlierChain, Fork, ForkOrigin, Reuse, Write},
    value,
};

/// The generated routes take no longer id.
const LONGEST_ID: usize = 64;

/// What an operator says of a fork.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ForkRequest {
    /// The first step to run again. Without it, only the steps that were undone and those that ended the run do.
    #[serde(default)]
    pub from_step: Option<u32>,
    /// The steps that the undos from `flow.undo_with` have undone. It is needed if any of those ran.
    #[serde(default)]
    pub undone: Option<Vec<u32>>,
}

/// All that the fork's home needs in order to start it.
#[derive(Serialize, Deserialize)]
pub struct ForkPlan {
    pub(crate) input: Bytes,
    pub(crate) fork: Fork,
    pub(crate) signals: Vec<Occurrence>,
}

impl ForkPlan {
    /// It follows from the forked run alone. So a run has one fork, and two forks cannot both make the calls that remain.
    pub fn id(&self) -> String {
        let Fork { first_id, number, .. } = &self.fork;
        let id = format!("{first_id}.fork{number}");
        if id.len() <= LONGEST_ID {
            return id;
        }
        format!("{}.{:016x}.fork{number}", &first_id[..first_id.floor_char_boundary(32)], xxh3_64(first_id.as_bytes()))
    }

    pub fn origin(&self) -> &ForkOrigin {
        &self.fork.origin
    }

    /// For the run with the plan's [`id`](Self::id).
    pub fn order(&self) -> RunOrder {
        RunOrder::Fork { plan: codec::encode(self) }
    }
}

/// An ended run, and what the operator wants of it.
struct Planner<'a> {
    reread: &'a Reread,
    steps: &'a [StepRecord],
    request: &'a ForkRequest,
    original: RunId,
    build: Build<'a>,
}

impl RunJournal {
    /// An error says why there can be no fork, or what the request must add.
    pub fn plan_fork(&self, request: &ForkRequest, build: Build) -> Result<ForkPlan, String> {
        let Some((last, history)) = &self.end else {
            return Err("it has not ended. Retry it or settle its step, or else cancel or kill it first".into());
        };
        if last.is_restored {
            return Err("it was restored from a backup, and the lost cluster may have made calls for it".into());
        } else if self.writes.iter().any(|write| matches!(write, Write::Inherit(_))) {
            return Err("it has continued from an earlier run, whose steps are not kept".into());
        }
        let (reread, (steps, _)) = (self.reread(build), history.read().map_err(|why| why.to_string())?);
        if let Some(why) = &reread.misfit {
            return Err(format!("this build does not fit what it did, so put the change behind a patch: {why}"));
        }
        // A step that the plan did not know of would run again.
        let asked = reread.chains.iter().flat_map(|chain| &chain.command.hops).map(|hop| hop.handler);
        if !asked.eq(steps.iter().map(|step| step.handler)) {
            return Err("this build does not ask for the steps that its history has".into());
        }
        let planner = Planner { reread: &reread, steps: &steps, request, original: last.original, build };
        planner.check_request()?;
        let (start, earlier) = (self.start(), reread.repairs().and_then(|repairs| repairs.fork.as_ref()));
        let ForkRequest { from_step, undone } = request.clone();
        let inherited_draws = earlier.into_iter().flat_map(|fork| fork.draws.iter().skip(reread.draws.len()));
        let seed = reread.execution().and_then(|it| it.history()?.seed());
        let fork = Fork {
            origin: ForkOrigin {
                id: start.id().into(),
                started: Summary::of(&history.lines).started,
                from_step,
                undone,
            },
            first_id: earlier.map_or(start.id(), |fork| &fork.first_id).into(),
            number: earlier.map_or(0, |fork| fork.number) + 1,
            chains: planner.chains()?,
            seed: seed.or(earlier.and_then(|fork| fork.seed)),
            draws: reread.draws.iter().chain(inherited_draws).copied().collect(),
        };
        let signals = reread.signals.iter().filter(|(asked, _)| from_step.is_none_or(|from| *asked <= from));
        let plan = ForkPlan { input: start.input.clone(), fork, signals: signals.map(|(_, it)| it.clone()).collect() };
        check_size("what the fork would take over", codec::size(&plan) + (4 << 10)).map_err(|why| why.to_string())?;
        Ok(plan)
    }
}

impl Planner<'_> {
    fn name(&self, position: u32) -> String {
        format!("step {position} `{}`", self.build.catalog.name_of(self.steps[position as usize].handler))
    }

    fn check_request(&self) -> Result<(), String> {
        let count = self.steps.len() as u32;
        let mut named =
            self.request.undone.iter().flatten().map(|step| step.saturating_add(1)).chain(self.request.from_step);
        if named.any(|step| step > count) {
            return Err(format!("it has {count} steps, which are numbered from 0"));
        }
        if let Some(from) = self.request.from_step
            && let Some(step) = self.steps.get(from as usize).filter(|step| step.chain != from)
        {
            return Err(format!(
                "{} is within a chain, which runs as a whole. Fork from step {}",
                self.name(from),
                step.chain
            ));
        }
        // A retry goes on from the step that was refused, so the last try's outcome is what counts.
        let undos = || self.reread.chains.iter().filter(|chain| self.reread.undos.contains(&chain.position));
        let has_succeeded = |undo: &AskedChain| self.steps[undo.position as usize].outcome == StepOutcome::Succeeded;
        let is_overcome = |undo: &AskedChain| {
            undos().any(|later| later.position > undo.position && is_same(later, undo) && has_succeeded(later))
        };
        if let Some(undo) = undos().find(|undo| !has_succeeded(undo) && !is_overcome(undo))
            && self.request.undone.is_none()
        {
            let advice = "List all the steps that are undone, as in `--undone 0,2`, or write `--undone none`";
            return Err(format!("its undo, {}, did not succeed. {advice}", self.name(undo.position)));
        }
        if self.request.undone.is_none() && self.reread.execution().is_some_and(|it| it.has_sent_named_undo(count)) {
            let advice = "List all the steps that are undone, as in `--undone 0,2`, or write `--undone none`";
            return Err(format!(
                "it ran undos from `flow.undo_with`, and only its code knows which steps those undo. {advice}"
            ));
        }
        Ok(())
    }

    fn chains(&self) -> Result<Vec<EarlierChain>, String> {
        let is_own = |chain: &&AskedChain| {
            let handler = chain.command.hops[0].handler;
            !self.reread.undos.contains(&chain.position)
                && ([Envelope::STEP, crate::application::MAP_PART.id].contains(&handler)
                    || self.build.catalog.service_of(handler) != Some(BUILT_IN_SERVICE))
        };
        let own: Vec<_> = self.reread.chains.iter().filter(is_own).collect();
        let last_failure =
            own.iter().rfind(|chain| self.steps_of(chain).any(|(_, it)| it.outcome != StepOutcome::Succeeded));
        let (mut chains, is_fork) = (vec![], self.reread.repairs().is_some_and(|it| it.fork.is_some()));
        for chain in &own {
            let inherited = self.reread.repairs().and_then(|repairs| repairs.earlier_chain_at(chain.position));
            match inherited.filter(|it| !matches!(it.reuse, Reuse::RunAgain)) {
                // The run was a fork itself, and never sent this chain.
                Some(earlier) if chain.result.is_none() => chains.push(earlier.clone()),
                _ => {
                    let mut earlier = self.earlier_chain(chain, last_failure.copied())?;
                    let first = &self.steps[chain.position as usize];
                    let was_sent = !first.is_reused && first.outcome != StepOutcome::NotRun;
                    match inherited {
                        _ if was_sent => {}
                        Some(inherited) => earlier.key.clone_from(&inherited.key),
                        // If it was held for resembling another chain, it must be held again.
                        None if is_fork && matches!(earlier.reuse, Reuse::RunAgain) => continue,
                        None => {}
                    }
                    if let Some(inherited) = inherited.filter(|it| !it.unrepeatable.is_empty()) {
                        earlier.unrepeatable.clone_from(&inherited.unrepeatable);
                        if matches!(earlier.reuse, Reuse::RunAgain) {
                            earlier.reuse = Reuse::Hold;
                        }
                    }
                    // Of the tries of one call, the last has the key that counts.
                    if matches!(earlier.reuse, Reuse::RunAgain) && earlier.key.is_some() {
                        chains.retain(|it: &EarlierChain| {
                            !matches!(it.reuse, Reuse::RunAgain)
                                || (it.digest, &it.input) != (earlier.digest, &earlier.input)
                        });
                    }
                    chains.push(earlier);
                }
            }
        }
        let unasked = self.reread.repairs().into_iter().flat_map(|repairs| repairs.unasked());
        chains.extend(unasked.filter(|it| self.request.from_step.is_none() || !it.unrepeatable.is_empty()).cloned());
        Ok(chains)
    }

    fn steps_of(&self, chain: &AskedChain) -> impl Iterator<Item = (u32, &StepRecord)> {
        (chain.position..).zip(self.steps.iter().skip(chain.position as usize).take(chain.command.hops.len()))
    }

    fn is_undone(&self, chain: &AskedChain, position: u32) -> bool {
        match &self.request.undone {
            Some(undone) => undone.contains(&position),
            None => (self.reread.execution())
                .and_then(|it| it.undone_at((chain.position, position - chain.position)))
                .is_some_and(|undo| (undo as usize) < self.steps.len()),
        }
    }

    fn earlier_chain(&self, chain: &AskedChain, last_failure: Option<&AskedChain>) -> Result<EarlierChain, String> {
        let ran: Vec<_> = self.steps_of(chain).filter(|(_, step)| step.outcome != StepOutcome::NotRun).collect();
        let steps: Vec<HandlerId> = ran.iter().map(|(_, step)| step.handler).collect();
        let may_repeat = |step: &HandlerId| {
            matches!(self.build.catalog.kind_of(*step), Some(StepKind::Handler | StepKind::Idempotent))
        };
        let unrepeatable: Vec<_> = steps.iter().copied().filter(|step| !may_repeat(step)).collect();

        let has_undone_step = ran.iter().any(|&(position, _)| self.is_undone(chain, position));
        let is_asked_again = self.request.from_step.is_some_and(|from| chain.position >= from);
        let result = chain.result.as_ref().filter(|(returned_at, result)| {
            match result.outcome.clone().or_else(|it| it.into_output()) {
                _ if has_undone_step => false,
                Ok(_) => !is_asked_again || !unrepeatable.is_empty(),
                Err(_) if self.request.from_step.is_some() => !is_asked_again,
                // The code has dealt with this failure, and gone on to other work.
                Err(_) => last_failure.is_some_and(|last| *returned_at <= last.position && !is_same(chain, last)),
            }
        });
        let key = self.key_to_repeat(chain, &ran).filter(|_| !has_undone_step);
        let stands = |&&(position, step): &&(u32, &StepRecord)| {
            // The outside knows a repeated call by its key. But `record` would run twice if it has committed, as an abandoned one may.
            let is_unrecorded = step.outcome != StepOutcome::Succeeded && chain.result.is_some();
            let is_repeated_safely = position == chain.position && key.is_some() && is_unrecorded;
            step.outcome != StepOutcome::Failed && !self.is_undone(chain, position) && !is_repeated_safely
        };
        let reuse = match (result, ran.iter().find(stands)) {
            (Some((_, result)), _) => Reuse::Result(result.clone()),
            _ if !unrepeatable.is_empty() && !crate::mutant("a-fork-repeats-a-call") => Reuse::Hold,
            (_, Some(&(position, _))) if !is_asked_again => {
                let why = "may still stand, and would run again with the rest of its chain";
                return Err(format!(
                    "{} {why}. If that does no harm, fork from step {}",
                    self.name(position),
                    chain.position
                ));
            }
            _ => Reuse::RunAgain,
        };
        Ok(EarlierChain {
            digest: digest_of(&chain.command),
            input: chain.command.value().0,
            steps,
            unrepeatable,
            key,
            reuse,
        })
    }

    /// The key of the idempotent call that begins the chain, if that call may have acted or its refusal has passed the key on.
    fn key_to_repeat(&self, chain: &AskedChain, ran: &[(u32, &StepRecord)]) -> Option<CallKey> {
        let (AskedChain { position, command, result }, effect) = (chain, chain.command.hops[0].handler);
        let given = command.earlier_key.as_deref().cloned();
        match ran.first().map(|(_, step)| step.outcome) {
            _ if self.build.catalog.kind_of(effect) != Some(StepKind::Idempotent) => None,
            None => given,
            Some(StepOutcome::Failed) => result.as_ref()?.1.outcome.clone().err()?.take_next_key(),
            // A chain that has stopped part of the way gets its first call's answer again.
            Some(StepOutcome::Succeeded) if result.as_ref().is_some_and(|(_, it)| it.outcome.is_ok()) => None,
            Some(_) => given.or_else(|| {
                let digest = match self.build.catalog.is_remote(effect) {
                    true => value::untyped_digest(&command.input),
                    false => self.build.code.digest_of(effect, &command.input),
                };
                Some(CallKey::of(StepId { run: self.original, position: *position }, effect, digest))
            }),
        }
    }
}

/// Whether two chains are tries of the same work.
fn is_same(one: &AskedChain, other: &AskedChain) -> bool {
    (one.command.digest, &one.command.input) == (other.command.digest, &other.command.input)
}
