//! A worker's decision, in the form that a journal keeps.
//!
//! Names are resolved before it is journaled, so that a replay needs no catalog. Commands' numbers are left out, since they
//! follow from their order.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    Answer, BUILT_IN_SERVICE, Catalog, Envelope, Failure, HandlerId, Hop, Hops, Keys, Labels, Layout, Purpose, Retry,
    application::built_in::map::{Batch, MapSettings},
    frames,
    step_keys::{KeysBuilder, carried_part},
};

/// What a worker's code did on one activation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[doc(hidden)]
pub struct Decision {
    /// The code's clock during that activation.
    pub(super) time_ms: u64,
    /// Only a run's first decision has it.
    pub(super) seed: Option<Seed>,
    /// `None` if it is that of the decision before. In the node's own decision, the build that has moved a timer.
    pub(super) build: Option<Arc<str>>,
    pub(super) commands: Vec<Command>,
}

pub(crate) type Seed = [u8; 16];

/// As [`frames::Command`]. Journals store it, so variants may only be appended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[doc(hidden)]
pub enum Command {
    Ask(frames::Flags, Wait),
    Undo {
        hop: Hop,
        key: String,
        input: Bytes,
    },
    Drop(u32),
    Lost(u32),
    Patch {
        name: String,
        is_required: bool,
    },
    Return(Bytes),
    Fail(Failure),
    ContinueAs(Bytes),
    /// Stands for all the commands of a decision that no journal could hold.
    TooLarge,
    Label {
        name: String,
        value: String,
    },
    Publish {
        name: String,
        value: Bytes,
    },
    /// The node's own: the code no longer sets this label, so it takes up no room. From runtime version 23.
    Unlabel(String),
    /// The node's own: the code now sets this timer differently. A decision that has one has nothing else, and answers no
    /// activation. From runtime version 23.
    Retime {
        number: u32,
        flags: frames::Flags,
        until_ms: u64,
    },
    /// How many random values the code has drawn so far, from its flow and by other means.
    Drew([u64; 2]),
    /// To the question that the wait with this number has taken.
    Answer {
        number: u32,
        answer: Answer,
    },
    Emit(crate::Emitted),
}

/// A command that has a result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Wait {
    Chain(Box<Steps>),
    Sleep {
        until_ms: u64,
    },
    Signal(String),
    Child {
        hop: Hop,
        id: String,
        input: Bytes,
        purpose: Purpose,
    },
    Compensate,
    Acquire {
        limiter: String,
        key: String,
    },
    /// The hop only names the step. The service is the run's own.
    Map {
        hop: Hop,
        service: String,
        batch: Arc<Batch>,
        settings: MapSettings,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Steps {
    pub hops: Hops,
    pub keys: Keys,
    /// Each undo, with the number of the step that it undoes.
    pub undos: SmallVec<[(u32, HandlerId); 4]>,
    /// A large one may be [a delta](super::long_inputs).
    pub input: Bytes,
    /// The attempts, and the first and the longest pause in milliseconds.
    retry: Option<(u32, u64, u64)>,
}

impl Steps {
    pub fn retry(&self) -> Option<Retry> {
        let (attempts, first, longest) = self.retry?;
        Some(Retry {
            attempts,
            first_pause: Duration::from_millis(first),
            longest_pause: Duration::from_millis(longest),
        })
    }
}

/// Why a worker's decision is not journaled. Another worker may do better, or this one with a later catalog.
pub(crate) type Misfit = String;

impl Decision {
    /// A step that it names and the catalog lacks, as a new leader's may for a moment.
    pub fn unknown_step(&self, catalog: &Catalog) -> Option<HandlerId> {
        let hops = self.commands.iter().flat_map(Command::hops);
        hops.map(|hop| hop.handler).find(|&step| catalog.kind_of(step).is_none())
    }
}

impl Command {
    pub fn is_ending(&self) -> bool {
        matches!(self, Command::Return(_) | Command::Fail(_) | Command::ContinueAs(..) | Command::TooLarge)
    }

    /// Whether it only shows something to people, so that code may change it with no patch.
    pub fn is_for_show(&self) -> bool {
        matches!(self, Command::Label { .. } | Command::Unlabel(_) | Command::Publish { .. } | Command::Emit(_))
    }

    fn hops(&self) -> &[Hop] {
        match self {
            Command::Ask(_, Wait::Chain(steps)) => &steps.hops,
            Command::Ask(_, Wait::Child { hop, .. } | Wait::Map { hop, .. }) | Command::Undo { hop, .. } => {
                std::slice::from_ref(hop)
            }
            _ => &[],
        }
    }

    /// Whether code that gives `replayed` here can go on with the run. The journal's flags and retry settings hold.
    pub fn is_matched_by(&self, replayed: &Command, names: Names) -> bool {
        match (self, replayed) {
            (Command::Ask(_, Wait::Chain(first)), Command::Ask(_, Wait::Chain(again))) => {
                (&first.hops, &first.keys, &first.undos) == (&again.hops, &again.keys, &again.undos)
                    && first.hops.first().is_some_and(|hop| {
                        first.has_digest(&again.input) || names.is_same_input(hop.handler, &first.input, &again.input)
                    })
            }
            (
                Command::Ask(_, Wait::Child { hop, id, input, purpose }),
                Command::Ask(_, Wait::Child { hop: hop_again, id: id_again, input: again, purpose: purpose_again }),
            ) => {
                (hop, id, purpose) == (hop_again, id_again, purpose_again)
                    && names.is_same_input(hop.handler, input, again)
            }
            (Command::Ask(_, Wait::Map { hop, batch, .. }), Command::Ask(_, Wait::Map { batch: again, .. })) => {
                let is_same =
                    |(first, again): (&Bytes, &Bytes)| first == again || names.is_same_input(hop.handler, first, again);
                (&batch.step, &batch.keys, batch.items.len()) == (&again.step, &again.keys, again.items.len())
                    && batch.items.iter().zip(&again.items).all(is_same)
            }
            (Command::Ask(_, Wait::Sleep { .. }), Command::Ask(_, Wait::Sleep { .. })) => true,
            (Command::Ask(_, first), Command::Ask(_, again)) => first == again,
            (Command::Undo { hop, key, input }, Command::Undo { hop: hop_again, key: key_again, input: again }) => {
                (hop, key) == (hop_again, key_again) && names.is_same_input(hop.handler, input, again)
            }
            (Command::Answer { number, answer }, Command::Answer { number: number_again, answer: again }) => {
                (number, answer.is_refusal()) == (number_again, again.is_refusal())
            }
            _ => self == replayed,
        }
    }

    /// For the reason of a pause.
    pub fn describe(&self, catalog: &Catalog) -> String {
        let steps: Vec<_> = self.hops().iter().map(|hop| catalog.name_of(hop.handler)).collect();
        let steps = steps.join("`, `");
        match self {
            Command::Ask(_, Wait::Chain(_)) => format!("a chain of `{steps}`"),
            Command::Ask(_, Wait::Child { .. }) => format!("a child `{steps}`"),
            Command::Ask(_, Wait::Map { batch, .. }) => format!("a map of `{steps}` over {} items", batch.items.len()),
            Command::Ask(_, Wait::Sleep { until_ms }) => format!("a timer for {until_ms} ms"),
            Command::Ask(_, Wait::Signal(name)) => format!("a wait for {}", crate::Awaitable::Signal(name.clone())),
            Command::Answer { number, answer: Answer::Refused(_) } => format!("the refusal of question {number}"),
            Command::Answer { number, .. } => format!("the reply to question {number}"),
            Command::Ask(_, Wait::Compensate) => "a compensation".into(),
            Command::Ask(_, Wait::Acquire { limiter, .. }) => format!("a permit of `{limiter}`"),
            Command::Undo { .. } => format!("an undo `{steps}`"),
            Command::Drop(number) => format!("the end of wait {number}"),
            Command::Lost(number) => format!("the loss of result {number}"),
            Command::Patch { name, .. } => format!("patch `{name}`"),
            _ => "its end".into(),
        }
    }
}

/// Resolves the names in commands.
#[derive(Clone, Copy)]
#[doc(hidden)]
pub struct Names<'a> {
    pub catalog: &'a Catalog,
    pub layout: &'a Layout,
}

impl<'a> Names<'a> {
    /// `asked` counts the commands that have results. Values are copied, or each would keep a whole buffer of frames alive.
    pub(super) fn resolve(self, command: frames::Command, asked: &mut u32) -> Result<Command, Misfit> {
        use frames::Command as Sent;
        let copy = |value: frames::Value| Bytes::copy_from_slice(value.as_str().as_bytes());
        let child = |name: &str, id: Option<frames::Text>, input, purpose| {
            let id = &*id.expect("the history has derived any id that was left out");
            Ok::<_, Misfit>(Wait::Child {
                hop: self.hop(name, id, true)?.1,
                id: id.into(),
                input: copy(input),
                purpose,
            })
        };
        let (number, flags, wait) = match command {
            Sent::Chain { number, flags, input, steps, retry } => {
                (number, flags, Wait::Chain(self.steps(&steps, copy(input), retry)?))
            }
            Sent::Sleep { number, flags, until_ms } => (number, flags, Wait::Sleep { until_ms }),
            Sent::Signal { number, flags, name } => (number, flags, Wait::Signal(name.0.into())),
            Sent::Child { number, flags, name, id, input } => {
                (number, flags, child(&name, id, input, Purpose::AwaitEnd)?)
            }
            Sent::Spawn { number, flags, name, id, input } => (number, flags, child(&name, id, input, Purpose::Start)?),
            Sent::Map { number, flags, name, items, keys, concurrency, retry, deadline_ms } => {
                let is_child = self.catalog.id_of(&name).is_some_and(|id| self.catalog.is_workflow(id));
                if !keys.is_empty() && (is_child || keys.len() != items.len()) {
                    return Err(format!("its map of `{:.200}` has keys that fit no items", &*name));
                }
                let (items, keys) = (items.into_iter().map(copy).collect(), keys.into_iter().map(|key| key.0.into()));
                let batch = Arc::new(Batch { step: name.to_string(), is_child, items, keys: keys.collect() });
                let (hop, settings) =
                    (self.hop(&name, "", is_child)?.1, MapSettings { concurrency, retry, deadline_ms });
                (number, flags, Wait::Map { hop, service: String::new(), batch, settings })
            }
            Sent::SendSignal { number, flags, name, id, signal, value } => {
                (number, flags, Wait::Chain(self.signal_step((&name, &id), &signal, value)?))
            }
            Sent::Acquire { number, flags, name, key } => {
                let service =
                    name.split_once('/').filter(|(_, name)| frames::is_name(name)).map(|(service, _)| service);
                service.and_then(|service| self.layout.service(service)).ok_or_else(|| unknown(&name))?;
                (number, flags, Wait::Acquire { limiter: name.0.into(), key: key.0.into() })
            }
            Sent::Publish { name, value } => return Ok(Command::Publish { name: name.0.into(), value: copy(value) }),
            Sent::Emit { stream, value } => {
                return Ok(Command::Emit(crate::Emitted { stream: stream.0.into(), value: copy(value) }));
            }
            Sent::Reply { number, value } => {
                return Ok(Command::Answer { number, answer: Answer::Replied(copy(value)) });
            }
            Sent::Refuse { number, reason } => {
                return Ok(Command::Answer { number, answer: Answer::Refused(reason.0.into()) });
            }
            Sent::Compensate { number } => (number, frames::Flags::default(), Wait::Compensate),
            Sent::Undo { name, key, input } => {
                let (hop, key) = (self.hop(&name, &key, false)?.1, carried_part(&key).into());
                return Ok(Command::Undo { hop, key, input: copy(input) });
            }
            Sent::Drop { number } | Sent::Lost { number } if !(1..=*asked).contains(&number) => {
                return Err(format!("its worker gave up command {number}, which it had not sent"));
            }
            Sent::Drop { number } => return Ok(Command::Drop(number)),
            Sent::Lost { number } => return Ok(Command::Lost(number)),
            Sent::Patch { name, is_required } => return Ok(Command::Patch { name: name.0.into(), is_required }),
            Sent::Label { name, value } => {
                Labels::check_name(&name)?;
                return Ok(Command::Label { name: name.0.into(), value: Labels::kept_part(&value).into() });
            }
            Sent::Drew { from_flow, by_other_means } => return Ok(Command::Drew([from_flow, by_other_means])),
            Sent::Return { output } => return Ok(Command::Return(copy(output))),
            Sent::Fail { failure } => return Ok(Command::Fail(failure.into())),
            Sent::ContinueAs { input, .. } => return Ok(Command::ContinueAs(copy(input))),
        };
        *asked += 1;
        if number != *asked {
            return Err(format!("its worker gave command {asked} the number {number}"));
        }
        Ok(Command::Ask(flags, wait))
    }

    /// Leaves out any chain that could not be sent.
    pub fn hops_of_chains<'c>(self, commands: impl Iterator<Item = frames::Command<'c>>) -> impl Iterator<Item = Hop> {
        let chains = commands.filter_map(move |command| match command {
            frames::Command::Chain { steps, .. } => self.steps(&steps, Bytes::new(), None).ok(),
            _ => None,
        });
        chains.flat_map(|chain| chain.hops)
    }

    fn steps(self, sent: &[frames::Hop], input: Bytes, retry: Option<frames::Retry>) -> Result<Box<Steps>, Misfit> {
        let (mut hops, mut keys, mut undos) = (Hops::new(), KeysBuilder::default(), SmallVec::new());
        for frames::Hop(name, key, undo) in sent {
            let (service, hop) = self.hop(name, key, false)?;
            if let Some(undo) = undo.as_deref() {
                let (service_of_undo, handler) = self.step(undo, false)?;
                if service_of_undo != service {
                    return Err(format!("`{undo}` must be in `{service}`, whose step it undoes"));
                }
                undos.push((hops.len() as u32, handler));
            }
            hops.push(hop);
            keys.push(carried_part(key).as_bytes());
        }
        if hops.is_empty() {
            return Err("its worker sent a chain with no step".into());
        }
        let retry = retry.map(|retry| (retry.attempts.get(), retry.first_pause_ms, retry.longest_pause_ms));
        Ok(Box::new(Steps { hops, keys: keys.build(), undos, input, retry }))
    }

    fn signal_step(self, (name, id): (&str, &str), signal: &str, value: frames::Value) -> Result<Box<Steps>, Misfit> {
        let (receiver, mut keys) = (self.hop(name, id, true)?.1, KeysBuilder::default());
        keys.push(carried_part(id).as_bytes());
        let input = Envelope::encode_signal(receiver.handler, id, signal, value.as_str().as_bytes());
        let hops = Hops::from_iter([Hop { handler: Envelope::STEP, ..receiver }]);
        Ok(Box::new(Steps { hops, keys: keys.build(), undos: SmallVec::new(), input, retry: None }))
    }

    /// With the name of its service.
    fn hop(self, name: &str, key: &str, is_child: bool) -> Result<(&'a str, Hop), Misfit> {
        let (service, handler) = self.step(name, is_child)?;
        let (shard, slot) = self.layout.address_of(service, key).ok_or_else(|| unknown(name))?;
        Ok((service, Hop { handler, shard, slot, service: self.layout.service_tag(service) }))
    }

    fn step(self, name: &str, is_child: bool) -> Result<(&'a str, HandlerId), Misfit> {
        let known = self.catalog.id_of(name).and_then(|id| Some((self.catalog.service_of(id)?, id)));
        let (service, id) = known.filter(|(service, _)| *service != BUILT_IN_SERVICE).ok_or_else(|| unknown(name))?;
        match (is_child, self.catalog.is_workflow(id)) {
            (true, false) => Err(format!("its code starts `{name}`, which is not a workflow")),
            (false, true) => Err(format!("its code calls `{name}`, a workflow, as a step")),
            _ => Ok((service, id)),
        }
    }
}

fn unknown(name: &str) -> Misfit {
    format!("its code asks for `{name:.200}`, which no worker has brought yet")
}
