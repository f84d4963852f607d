//! What a shard's log holds. One Raft entry is any number of items.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{
    CarryingChange, EvictedRun, Eviction, Inheritance, Kill, LowWatermark, ShareChange, StepDigest, is_past_signal,
    repeated_input::{cut_input, restore_input},
};
use crate::{
    Failure, HandlerId, Leftovers, Micros, NodeId, Occurrence, Outcome, Point, Response, RunId, SECOND, Settings,
    ShardId, Slot, StepId,
    application::StandingMarks,
    backup::{Ancestors, Doubt, Met, Terms},
    catalog::StepKind,
    codec,
    history::CallAttempts,
    message::{ChainResult, IntentId},
    speculation::Tag,
    value::BodyDigest,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Item<'a> {
    /// Only logs of formats 13 and 14 have these two: an action in its [old layout](super::old_formats), and a list to settle.
    OldAction(#[serde(with = "serde_bytes")] &'a [u8]),
    OldSettled(Vec<u64>),
    Discarded(Vec<u64>),
    LowWatermark(LowWatermark),
    /// The endings, or the index's rows, with these keys are forgotten.
    Aged {
        aging: Aging,
        expired: Vec<Bytes>,
    },
    Share(Box<ShareChange>),
    /// The calls of these intents have not been made, and never will be.
    NeverCalled(Vec<IntentId>),
    /// The run was abandoned with steps under way, so every shard must be told when it is over.
    Killed(RunId),
    KillsHeard(Vec<RunId>),
    Eviction(Box<Eviction>),
    /// No later action is stamped before this time, which is just after a listing's fence. From runtime version 23.
    EarliestStamp(crate::WallTime),
    /// Like [`Item::Discarded`], for the orphans of one cut. It is one rollback of each run. From runtime version 23.
    DiscardedByCut(Vec<u64>),
    /// An [action](super::action). It takes the next action number, and stays undecided until a verdict covers that number.
    Action(#[serde(with = "serde_bytes")] &'a [u8]),
    /// The action `first` takes effect, and then those that are still undecided among the `more` numbers after it.
    Settled {
        first: u64,
        more: u64,
    },
    Carrying(CarryingChange),
    /// The rows that begin with `table` are now written with this lifetime.
    Lifetime {
        table: Bytes,
        seconds: u32,
    },
    /// Rows whose deadlines have passed.
    ExpiredRows(Vec<(Bytes, crate::Slot)>),
}

impl Item<'_> {
    /// What the encoding of an [`Item::Action`] begins with.
    pub(super) const ACTION: u8 = 12;
    /// Likewise for [`Item::Settled`].
    pub(super) const SETTLED: u8 = 13;
}

/// How far a shard has got with forgetting old endings.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Aging {
    /// For how long the shard has had a leader, at least.
    pub age: Micros,
    /// The key from which the pass under way goes on, and the age at which the next may begin.
    pub cursor: Bytes,
    pub next_pass: Micros,
    /// The retention that its replicas were given, by an operator or by default, or the longest if they differ.
    pub given_retention: Micros,
}

impl Aging {
    /// A leader logs its age before it settles anything, if the log is further behind than this.
    pub const MOST_LAG: Micros = SECOND / 2;
    /// That, and what may have passed since the leader's last tick.
    pub const MOST_UNLOGGED: Micros = SECOND;

    /// A machine that is new, has lost its folder or has an old file does not know what the others were told.
    pub fn retention(&self, settings: &Settings) -> Micros {
        settings.retention.max(self.given_retention)
    }
}

/// One action, decoded. Steps are logged and settled without one.
#[derive(Clone, Debug, Default)]
pub struct Record {
    /// Without the action's own point, which is where the record stands.
    pub tag: Tag,
    pub origin: Option<Origin>,
    /// The undecided actions of this shard that it built on. They settle first, whichever fate is learnt first.
    pub after: SmallVec<[u64; 2]>,
    pub writes: Writes,
    /// Of a step's key. It labels the rows that the step writes. Other actions have slot zero, which never moves.
    pub slot: Slot,
}

impl Record {
    /// Whether it is an action of a workflow, as against a step in a service.
    pub fn advances_run(&self) -> bool {
        matches!(
            self.writes.first(),
            Some(
                Write::Start(_)
                    | Write::Journal { .. }
                    | Write::Occurred(_)
                    | Write::Asked(_)
                    | Write::Killed(_)
                    | Write::Leftovers(_)
                    | Write::End(_)
                    | Write::History(_)
            )
        )
    }
}

/// The run that an action was done for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Origin {
    pub run: RunId,
    pub attempt: u8,
    /// The shard whose result it acted on.
    pub previous: ShardId,
    /// A shard that is sent notices for this action's tag, and so a good one to ask.
    pub listener: ShardId,
}

impl Origin {
    pub fn attempt_bit(attempt: u8) -> u64 {
        1 << attempt.min(63)
    }
}

/// Room for a take, a row and the dedup record.
pub type Writes = SmallVec<[Write; 3]>;

pub type Items = SmallVec<[u32; 4]>;

/// With `&[u8]` for `B`, it is decoded in place.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Write<B = Bytes> {
    Set {
        key: B,
        value: Option<B>,
    },
    /// To a counter.
    Add {
        key: B,
        amount: i64,
    },
    /// Takes a pool's items, or puts them back.
    Mark {
        key: B,
        items: Items,
        taken: bool,
    },
    Remember {
        position: u32,
        dedup: DedupRecord<B>,
    },
    Start(Box<Start>),
    Journal {
        position: u32,
        result: ChainResult<B>,
    },
    /// The encoded [`Ending`].
    End(B),
    Occurred(Box<Occurrence>),
    Asked(StepDigest),
    /// One for each chain that the `Asked` before it has added, in order.
    Chain {
        steps: SmallVec<[HandlerId; 10]>,
        input: GivenInput<B>,
    },
    /// Follows the result of a chain that has come upon calls that a restore had listed.
    Met(Box<Met>),
    Killed(Box<Kill>),
    /// Follows the start of a successor.
    Inherit(Box<Inheritance>),
    /// The ending's [appendix](Ending::appendix), if it has one, just before the end.
    Leftovers(B),
    /// Follows a signal that was read from JSON. The same body is a retry, even if its type fills in the time.
    SignalBody {
        name: String,
        id: String,
        body: BodyDigest,
    },
    /// This and the next two are `Set`, `Add` and `Mark` for the row that the step's key names. They label it as that key's
    /// own, which format 13 could not know of a row with the same bytes for a key.
    SetOwn {
        key: B,
        value: Option<B>,
    },
    AddOwn {
        key: B,
        amount: i64,
    },
    MarkOwn {
        key: B,
        items: Items,
        taken: bool,
    },
    /// Comes before the first chain in which a run asks for a workflow, unless format 13 wrote that.
    JoinsHeld,
    /// Encoded lines of the run's [history](crate::history). Each of a run's actions has this first, or just after its start.
    History(B),
    Repair(Box<super::Repair>),
}

/// What the encodings of some [`Write`]s begin with. Settling takes these apart without decoding them.
pub(super) mod variant {
    pub const START: u8 = 4;
    pub const ASKED: u8 = 8;
    pub const CHAIN: u8 = 9;
    pub const HISTORY: u8 = 19;
}

impl<B> Write<B> {
    pub fn is_to_own_row(&self) -> bool {
        matches!(self, Write::SetOwn { .. } | Write::AddOwn { .. } | Write::MarkOwn { .. })
    }
}

/// What a journal keeps of a chain's first input.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GivenInput<B = Bytes> {
    /// It is the run's own input.
    AsStarted,
    Whole(B),
    /// Of its very bytes, which a replay can check cheaply, and of what it means, if those differ.
    Digest {
        bytes: u64,
        meaning: u64,
    },
    /// It follows from a worker's decision, which is in the journal.
    Decided,
    /// It has the run's own input in it, between these bytes.
    AroundStart(B, B),
    /// How it differs from [an earlier input](crate::application::EarlierInputs).
    Delta(B),
}

impl Write {
    /// Whether a workflow's code runs after being given it.
    pub fn wakes_code(&self) -> bool {
        match self {
            Write::Occurred(occurrence) => occurrence.wakes_code(),
            write => matches!(write, Write::Start(_) | Write::Journal { .. }),
        }
    }
}

/// What a service keeps of a step, so that sending it again is safe.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DedupRecord<B = Bytes> {
    /// An outside call may have been made.
    Intent {
        handler: HandlerId,
        /// A build that has the effect as another kind would not know how to finish the call safely.
        kind: StepKind,
        input: B,
        /// For an idempotency key. It is kept, because another build may read the input differently.
        digest: u64,
        caller: Caller,
    },
    Done {
        handler: HandlerId,
        outcome: Result<B, Failure>,
    },
    /// The step has joined a workflow that it did not start. The ending with this key is kept as long as this record.
    Joined {
        handler: HandlerId,
        key: B,
    },
    /// Beside the outcome of a call that needed several attempts, under a position of its own.
    Attempts(Box<CallAttempts>),
    /// Beside an intent, under a position of its own: how many attempts have begun. From runtime version 23.
    Calling {
        attempts: u32,
        /// If they get no clear answer: how much of the deadline had been used, and when.
        failing: Option<(crate::Micros, crate::WallTime)>,
    },
}

/// Who logged an intent, and where. Nobody else may make its call.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Caller {
    pub node: NodeId,
    pub point: Point,
    /// A cluster that has been lost may have called with another input: it had not settled this intent when it was backed up.
    pub is_restored: bool,
}

impl DedupRecord {
    /// The key in an encoded [`DedupRecord::Joined`]. `None` for any other record, which is not decoded.
    pub fn joined_key_in(encoded: &[u8]) -> Option<&[u8]> {
        const JOINED: u8 = 2;
        codec::take::<(HandlerId, _)>(&mut encoded.strip_prefix(&[JOINED])?).ok().map(|(_, key)| key)
    }

    /// If it holds a provisional refusal, the final form of that.
    pub fn finalised(&self) -> Option<Failure> {
        let DedupRecord::Done { outcome: Err(failure), .. } = self else { return None };
        failure.is_provisional().then(|| failure.clone().of_step())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Start {
    /// The workflow and the client's id for it: the key under which its ending will be kept.
    pub key: Bytes,
    pub input: Bytes,
    /// What the input was read from, if a client sent it as JSON.
    pub body: Option<BodyDigest>,
    /// The step that started it, if it is a child.
    pub parent: Option<StepId>,
    /// The key of that step's run. Empty for a client's.
    pub parent_key: Bytes,
    pub ancestors: Ancestors,
    /// Which part of a crowded shard's room it was let into. A client's run has the first, zero.
    pub tier: u8,
    pub doubt: Doubt,
    /// Of the calls that were listed for it, or for a run that it descends from.
    pub terms: Terms,
    /// A restore listed its id while it ran. That may have been for a later run under the same id.
    pub is_listed: bool,
}

impl Start {
    pub const KEYS: &'static [u8] = crate::row_key::RUN_KEYS;

    pub fn key(workflow: HandlerId, id: &str) -> Bytes {
        crate::row_key::of_run(workflow, id)
    }

    pub fn workflow(&self) -> HandlerId {
        Self::workflow_in(&self.key)
    }

    pub fn workflow_in(key: &[u8]) -> HandlerId {
        HandlerId(u32::from_le_bytes(key[1..5].try_into().expect("four bytes")))
    }

    pub fn id(&self) -> &str {
        Self::id_in(&self.key)
    }

    pub fn id_in(key: &[u8]) -> &str {
        Self::try_id_in(key).expect("it was made from a string")
    }

    pub fn try_id_in(key: &[u8]) -> Option<&str> {
        crate::text_of(key.get(5..)?)
    }
}

/// How a workflow ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ending {
    /// The shard's age in seconds. It comes first, so that it can be decoded alone.
    pub ended_at: u32,
    pub outcome: Outcome,
    pub rollbacks: u32,
    /// They are logged apart, and follow all that a row of format 13 has.
    #[serde(skip)]
    pub leftovers: Option<Box<Leftovers>>,
    /// Those of a child that has succeeded, from runtime version 23 on. They follow the leftovers.
    #[serde(skip)]
    pub marks: Option<StandingMarks>,
}

impl Ending {
    /// Stands where an outcome has the number of its variant.
    const NO_OUTCOME: u32 = 2;

    /// What a client is told.
    pub fn into_response(self) -> Response {
        Response::Ended {
            outcome: self.outcome.map_err(Failure::for_client),
            rollbacks: self.rollbacks,
            leftovers: self.leftovers,
        }
    }

    /// What a parent is told. One that then fails must not hide what a success has left behind.
    pub fn for_parent(&self) -> Outcome {
        let has_notes = self.leftovers.as_ref().is_some_and(|leftovers| leftovers.names_standing_work());
        self.outcome.clone().and_then(|output| match &self.marks {
            _ if has_notes => Err(Failure::done_in_doubt(output)),
            Some(marks) => Ok(marks.in_front_of(&output)),
            None => Ok(output),
        })
    }

    /// Encodes the parts that are logged apart, if it has any.
    pub fn appendix(&self) -> Option<Bytes> {
        match &self.marks {
            Some(marks) => Some(codec::encode(&(self.leftovers.as_deref().unwrap_or(&Leftovers::default()), marks))),
            None => self.leftovers.as_ref().map(codec::encode),
        }
    }

    /// Appends its encoding, without the bytes of the run's `input` if the output repeats those.
    pub fn append_beside(&self, input: &[u8], bytes: &mut Vec<u8>) {
        match self.outcome.as_ref().ok().and_then(|output| cut_input(output, input)) {
            Some(cut) => codec::append(&Ending { outcome: Ok(cut), leftovers: None, marks: None, ..*self }, bytes),
            None => codec::append(self, bytes),
        }
    }

    /// Completes one that has just been decoded, with its run's `input`, and its [`appendix`](Self::appendix) or no bytes.
    pub fn completed(mut self, input: &[u8], mut appendix: &[u8]) -> Result<Ending, codec::DecodeError> {
        self.outcome.iter_mut().for_each(|output| restore_input(output, input));
        if !appendix.is_empty() {
            self.leftovers = codec::take::<Leftovers>(&mut appendix)?.boxed();
            self.marks = (!appendix.is_empty()).then(|| codec::decode(appendix)).transpose()?;
        }
        Ok(self)
    }

    /// Appends the encoded ending, with a stamp no earlier than this age.
    pub fn append_stamped(mut encoded: &[u8], age: Micros, row: &mut Vec<u8>) {
        let stamp: u32 = codec::take(&mut encoded).unwrap_or_default();
        codec::append(&stamp.max(age.div_ceil(SECOND) as u32), row);
        row.extend_from_slice(encoded);
    }

    /// What a restore leaves in an ending's place for an id that is in doubt. It begins with a stamp, so that it moves and
    /// expires as an ending does, and is found by the look that every start takes anyway.
    pub fn doubt(age: Micros, terms: &Terms) -> Bytes {
        codec::encode(&(age.div_ceil(SECOND) as u32, Self::NO_OUTCOME, terms))
    }

    /// `None` if the row is an ending.
    pub fn doubt_in(mut row: &[u8]) -> Option<Terms> {
        let (_stamp, outcome): (u32, u32) = codec::take(&mut row).ok()?;
        (outcome == Self::NO_OUTCOME).then(|| codec::decode(row).ok().map(Terms::or_bare))?
    }
}

/// The row that is kept of a workflow that has ended.
#[derive(Serialize, Deserialize)]
pub struct EndedRun {
    /// It comes first, so that its stamp can be decoded alone. Only [`decode`](Self::decode) makes its output whole.
    pub ending: Ending,
    /// Whole, because a digest could not be compared with a retry from a build that has added a field.
    pub input: Bytes,
    pub body: Option<BodyDigest>,
    pub parent: Option<StepId>,
    pub parent_key: Bytes,
    /// What a restore has listed for its id. It holds for a child that takes this one's place before it has expired.
    pub listed: Option<Terms>,
    /// Its encoded lines, which fill the rest of the row. Empty if the run ended in format 13.
    #[serde(skip)]
    pub history: Bytes,
}

impl EndedRun {
    pub fn decode(mut row: &[u8]) -> Result<EndedRun, codec::DecodeError> {
        let mut ended: EndedRun = codec::take(&mut row)?;
        let appendix: &[u8] = if row.is_empty() { &[] } else { codec::take(&mut row)? };
        ended.ending = ended.ending.completed(&ended.input, appendix)?;
        ended.history = Bytes::copy_from_slice(row);
        Ok(ended)
    }

    /// Whether any row, without its label, is an ending of format 13.
    pub fn is_without_history(key: &[u8], row: &[u8]) -> bool {
        key.starts_with(Start::KEYS)
            && !is_past_signal(key)
            && !EvictedRun::is_row(row)
            && EndedRun::decode(row).is_ok_and(|ended| ended.history.is_empty())
    }

    /// About how many bytes its row has.
    pub fn size(&self) -> usize {
        let leftovers = self.ending.leftovers.as_ref().map_or(0, |it| it.size());
        self.input.len() + self.ending.outcome.as_ref().map_or(0, Bytes::len) + leftovers + self.history.len()
    }
}
