//! The calls that the operator has listed for a run: those that a lost cluster made for it after the backup.
//!
//! `resolve` names a call by an id, and the outside may say no more than that it took one. That answer must not pass for
//! the answer to another input, such as a dearer order that is sent under the same id after the restore. So while a
//! listed call is outstanding, the run's steps of that effect either agree with it, or are refused. The step that agrees
//! uses the line up, and later steps call as usual.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::discriminant,
};

use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::keys::{Sender, step_in};
use crate::{HandlerId, StepId, value};

/// One line of a list.
#[derive(Clone, Copy, Debug, Default)]
pub struct ListedCall<'a> {
    /// Such as `payment/charge`.
    pub effect: &'a str,
    /// JSON with the fields of the input that must be the same for the outside's answer to hold.
    pub input: &'a str,
    /// JSON with the fields that tell this call from the run's others. Without it, any of them might be this one.
    pub identity: Option<&'a str>,
    /// The idempotency key that the outside has logged.
    pub key: Option<&'a str>,
}

/// What a run's list says about one step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Listing<'a> {
    Unlisted,
    /// The lost cluster has made this very call.
    Same {
        key: Option<&'a str>,
    },
    /// It may have made this call with another input, or the list leaves open whether it has.
    OtherTerms,
}

/// The lines for a run. They travel with each of its chains.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Terms(Vec<(HandlerId, Line)>);

#[derive(Clone, Debug, PartialEq, Eq)]
enum Line {
    Call(Call),
    /// Every input of the effect must have these fields, for good, and no input has those of an empty string. A bare id
    /// is such a line, and so is every line of a restore in format 13.
    Lasting(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Call {
    input: String,
    identity: Option<String>,
    key: Option<String>,
    /// The run must ask about it before it ends. A descendant need not, since another may have.
    pub is_owed: bool,
    pub met: Option<Meeting>,
    /// A predecessor was owed it, and could not tell whether it was accounted for. Or an ancestor was, and had ended.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unsure: bool,
    #[serde(default, skip_serializing_if = "Sender::is_unknown")]
    pub sender: Sender,
}

/// A call's input, identity and key.
pub(super) type AsListed<'a> = (&'a str, Option<&'a str>, Option<&'a str>);

/// A step has come upon a line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Meeting {
    pub(super) step: u32,
    /// The step is the listed call, so the line holds up no other.
    pub(super) uses_it_up: bool,
}

/// Runs and endings have this form in format 13. There each string is an input, and so never begins with [`CALL`].
type Stored = Vec<(HandlerId, String)>;
const CALL: char = '+';

impl From<Stored> for Terms {
    fn from(stored: Stored) -> Terms {
        let read = |text: String| match text.strip_prefix(CALL).map(serde_json::from_str) {
            Some(Ok(call)) => Line::Call(call),
            _ => Line::Lasting(text),
        };
        Terms(stored.into_iter().map(|(effect, text)| (effect, read(text))).collect())
    }
}

impl From<Terms> for Stored {
    fn from(Terms(lines): Terms) -> Stored {
        let write = |line| match line {
            Line::Call(call) => format!("{CALL}{}", serde_json::to_string(&call).expect("it is plain data")),
            Line::Lasting(input) => input,
        };
        lines.into_iter().map(|(effect, line)| (effect, write(line))).collect()
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fit {
    No,
    /// The step's input lacks the fields of the line's identity.
    Unknown,
    /// The step has the line's identity, or the line has none.
    Yes,
    ByKey,
}

impl Call {
    /// Whether the step with this position and input is this call.
    fn fit(&self, step: u32, input: &[u8]) -> Fit {
        match &self.identity {
            _ if self.met.is_some_and(|met| met.uses_it_up && met.step != step) => Fit::No,
            _ if self.sender == Sender::EarlierStep(step) => Fit::ByKey,
            Some(identity) if !value::is_part(identity.as_bytes(), input) => {
                if has_fields_of(identity.as_bytes(), input) { Fit::No } else { Fit::Unknown }
            }
            _ => Fit::Yes,
        }
    }

    /// Whether an input has all the fields that are listed, in `input` and in `identity`.
    pub fn agrees_with(&self, input: &[u8]) -> bool {
        [&self.input].into_iter().chain(&self.identity).all(|part| value::is_part(part.as_bytes(), input))
    }

    pub fn has_identity(&self) -> bool {
        self.identity.is_some()
    }

    pub fn is_like(&self, other: &Call) -> bool {
        (&self.input, &self.identity) == (&other.input, &other.identity)
    }

    /// The step that its key names.
    pub fn step(&self) -> Option<StepId> {
        step_in(self.key.as_deref()?)
    }

    pub fn is_used_up(&self) -> bool {
        self.met.is_some_and(|met| met.uses_it_up)
    }

    /// What the operator wrote, without what has become of it.
    pub fn as_listed(&self) -> AsListed<'_> {
        (&self.input, self.identity.as_deref(), self.key.as_deref())
    }
}

/// Only other values, null among them, rule a step out. A field that its input lacks, or has as another type, may be a
/// mistake in the list, which must not leave the call free to be made again.
fn has_fields_of(identity: &[u8], input: &[u8]) -> bool {
    fn has_form(form: &Value, of: &Value) -> bool {
        match form {
            _ if of.is_null() || form.is_null() => true,
            Value::Object(fields) => {
                fields.iter().all(|(name, field)| of.get(name).is_some_and(|it| has_form(field, it)))
            }
            Value::Array(items) if let Some(others) = of.as_array().filter(|it| it.len() == items.len()) => {
                items.iter().zip(others).all(|(item, other)| has_form(item, other))
            }
            _ => discriminant(form) == discriminant(of),
        }
    }
    let read = |json| serde_json::from_slice(json).ok();
    read(identity).zip(read(input)).is_some_and(|(form, of)| has_form(&form, &of))
}

impl Terms {
    pub(crate) const NONE: Terms = Terms(Vec::new());

    pub(super) const MOST_BYTES: usize = 64 << 10;
    /// About what a stored [`Call`] takes beside the operator's text.
    const BYTES_OF_A_CALL: usize = 64;

    /// An input that is not JSON agrees with none, and such an identity rules out none.
    pub(super) fn of(effect: HandlerId, call: ListedCall) -> Terms {
        let (input, identity) =
            (value::compact(call.input).unwrap_or_default(), call.identity.and_then(value::compact));
        let (key, sender) = (call.key.map(Into::into), Sender::Unknown);
        let call = Call { input, identity, key, is_owed: true, met: None, is_unsure: false, sender };
        Terms(vec![(effect, Line::Call(call))])
    }

    /// For an id that has called, when nothing more is known.
    pub(super) fn bare() -> Terms {
        Terms(vec![(HandlerId(0), Line::Lasting(String::new()))])
    }

    /// The terms that were saved for a listed id. Format 13 has none for a bare one.
    pub(crate) fn or_bare(self) -> Terms {
        if self.is_empty() { Terms::bare() } else { self }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether they leave open which calls were made, so that all of the run's are in doubt.
    pub(crate) fn is_open_ended(&self) -> bool {
        self.0.iter().any(|(_, line)| matches!(line, Line::Lasting(_)))
    }

    pub(super) fn bytes(&self) -> usize {
        let bytes = |(_, line): &(HandlerId, Line)| match line {
            Line::Call(call) => {
                let (input, identity, key) = call.as_listed();
                Self::BYTES_OF_A_CALL + input.len() + identity.map_or(0, str::len) + key.map_or(0, str::len)
            }
            Line::Lasting(input) => input.len(),
        };
        self.0.iter().map(bytes).sum()
    }

    /// Each call with its number, which stays the same when lines are added.
    pub(super) fn calls(&self) -> impl Iterator<Item = (u32, HandlerId, &Call)> {
        (0..).zip(&self.0).filter_map(|(number, (effect, line))| match line {
            Line::Call(call) => Some((number, *effect, call)),
            Line::Lasting(_) => None,
        })
    }

    /// The lines of a restore in format 13 that have an input.
    pub(super) fn lasting_calls(&self) -> impl Iterator<Item = (HandlerId, &str)> {
        self.0.iter().filter_map(|(effect, line)| match line {
            Line::Lasting(input) if !input.is_empty() => Some((*effect, input.as_str())),
            _ => None,
        })
    }

    /// For a run in the backup, whose `next` step had not been asked for.
    pub(super) fn note_senders(&mut self, next: StepId) {
        for (_, line) in &mut self.0 {
            if let Line::Call(call) = line {
                call.sender = Sender::of(call.key.as_deref(), next);
            }
        }
    }

    /// Whether a step of this effect could still come upon a line.
    pub(crate) fn holds_up(&self, effect: HandlerId) -> bool {
        self.0.iter().any(|(of, line)| *of == effect && !matches!(line, Line::Call(call) if call.is_used_up()))
    }

    pub(super) fn call_mut(&mut self, number: u32) -> Option<&mut Call> {
        match self.0.get_mut(number as usize)? {
            (_, Line::Call(call)) => Some(call),
            (_, Line::Lasting(_)) => None,
        }
    }

    /// Two lines that are alike are two calls, unless they have an identity or a key to show that they are one.
    pub(super) fn add(&mut self, more: &Terms) {
        let had = self.0.len();
        for entry in &more.0 {
            let may_be_another = matches!(&entry.1, Line::Call(Call { identity: None, key: None, .. }));
            let is_the_same = |held: &(HandlerId, Line)| match (held, entry) {
                ((of, Line::Call(held)), (effect, Line::Call(call))) => {
                    (of, held.as_listed(), held.is_owed) == (effect, call.as_listed(), call.is_owed)
                }
                _ => held == entry,
            };
            if !self.bars(entry.0) && (may_be_another || !self.0[..had].iter().any(is_the_same)) {
                self.0.push(entry.clone());
            }
        }
    }

    fn bars(&self, effect: HandlerId) -> bool {
        self.0.contains(&(effect, Line::Lasting(String::new())))
    }

    /// A line of ancestors may be of any length. Past the bound, no input of their effects is allowed.
    pub(super) fn bound(&mut self) {
        if self.bytes() > Self::MOST_BYTES {
            let effects: BTreeSet<_> = self.0.iter().map(|&(effect, _)| effect).collect();
            self.0 = effects.into_iter().map(|effect| (effect, Line::Lasting(String::new()))).collect();
        }
    }

    /// Takes on the calls that an ancestor had not met, except for those that are here already.
    pub(crate) fn inherit(&mut self, ancestors: &Terms) {
        let mut held = self.0.clone();
        let mut ancestors = ancestors.clone();
        ancestors.withhold_keys(|_| false);
        for (effect, line) in &ancestors.0 {
            let line = match line {
                Line::Call(call) if call.is_used_up() => continue,
                Line::Call(call) => Line::Call(Call {
                    is_owed: false,
                    met: None,
                    is_unsure: false,
                    sender: Sender::Unknown,
                    ..call.clone()
                }),
                lasting => lasting.clone(),
            };
            if self.bars(*effect) {
                continue;
            }
            match held.iter().position(|(of, it)| of == effect && it.is_like(&line)) {
                Some(twin) => drop(held.swap_remove(twin)),
                None => self.0.push((*effect, line)),
            }
        }
        self.bound();
    }

    /// Makes them those of a run that goes on from this one, with its steps numbered anew.
    pub(super) fn carry_over(&mut self) {
        self.0.retain_mut(|(_, line)| {
            let Line::Call(call) = line else { return true };
            call.sender = Sender::Unknown;
            !call.met.take().is_some_and(|met| met.uses_it_up)
        });
    }

    /// The line that fits a step best, how well, and whether the step is that very call.
    ///
    /// For that its input must agree with all the lines that fit as well, since the outside does not say which of them
    /// its answer is to. Lines with one identity and different keys are tries of one call. They are taken in the order in
    /// which they were made, which their keys show only if runs on one home made them all.
    fn line_for(&self, step: u32, effect: HandlerId, input: &[u8]) -> Option<(u32, &Call, Fit, bool)> {
        let of_effect = self.calls().filter(|&(_, of, _)| of == effect);
        let mut fitting = Vec::from_iter(of_effect.map(|(number, _, call)| (number, call, call.fit(step, input))));
        let best = fitting.iter().map(|&(.., fit)| fit).max().filter(|&best| best != Fit::No)?;
        fitting.retain(|&(.., fit)| fit == best);
        let &(number, first, _) = fitting.iter().min_by_key(|(_, call, _)| (call.step().is_none(), call.step()))?;
        let is_in_order = |call: &Call| {
            let is_of_one_home =
                call.step().zip(first.step()).is_some_and(|(one, other)| one.run.home == other.run.home);
            is_of_one_home || call.key == first.key || call.key.is_none() || !call.has_identity()
        };
        Some((number, first, best, fitting.iter().all(|(_, call, _)| call.agrees_with(input) && is_in_order(call))))
    }

    /// Whether two lines of one effect differ, with nothing to say which step is which.
    pub(super) fn is_ambiguous(&self) -> bool {
        let mut inputs = BTreeMap::new();
        let mut unnamed = self.calls().filter(|(.., call)| call.identity.is_none());
        unnamed.any(|(_, effect, call)| *inputs.entry(effect).or_insert(&call.input) != &call.input)
    }

    /// A key that went to the wrong step would have the outside drop a new call as a repeat. So that of a line without
    /// an identity is kept only where `is_certain` says that there is no other call of its effect to confuse it with.
    pub(super) fn withhold_keys(&mut self, is_certain: impl Fn(HandlerId) -> bool) {
        for (effect, line) in &mut self.0 {
            if let Line::Call(Call { identity: None, key, .. }) = line {
                key.take_if(|_| !is_certain(*effect));
            }
        }
    }

    pub(crate) fn look_up(&self, step: u32, effect: HandlerId, input: &[u8]) -> Listing<'_> {
        let mut listing = match self.line_for(step, effect, input) {
            Some((_, call, _, true)) => Listing::Same { key: call.key.as_deref() },
            Some(_) => return Listing::OtherTerms,
            None => Listing::Unlisted,
        };
        for (_, line) in self.0.iter().filter(|(of, _)| *of == effect) {
            match line {
                Line::Lasting(part) if !value::is_part(part.as_bytes(), input) => return Listing::OtherTerms,
                Line::Lasting(_) if listing == Listing::Unlisted => listing = Listing::Same { key: None },
                _ => {}
            }
        }
        listing
    }

    /// Whether the step is sent under a listed key, and the list has no later try of that call.
    pub(crate) fn is_last_try(&self, step: u32, effect: HandlerId, input: &[u8]) -> bool {
        let Some((_, call @ Call { key: Some(_), .. }, _, true)) = self.line_for(step, effect, input) else {
            return false;
        };
        let is_later = |other: &Call| other.identity == call.identity && other.key != call.key && !other.is_used_up();
        !self.calls().any(|(_, of, other)| of == effect && is_later(other))
    }

    /// Notes that a step has reached its effect. One that `may_be_older` than the list may only look like the listed
    /// call, and so uses a line up only if that has its key.
    pub(crate) fn meet(&mut self, step: u32, effect: HandlerId, input: &[u8], may_be_older: bool) {
        if let Some((number, _, fit @ (Fit::Yes | Fit::ByKey), agrees)) = self.line_for(step, effect, input)
            && let Some(call) = self.call_mut(number).filter(|call| !call.is_used_up())
        {
            call.met = Some(Meeting { step, uses_it_up: agrees && (fit == Fit::ByKey || !may_be_older) });
        }
    }
}

impl Line {
    fn is_like(&self, other: &Line) -> bool {
        match (self, other) {
            (Line::Call(one), Line::Call(other)) => one.is_like(other),
            _ => self == other,
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::codec;

    const PAY: HandlerId = HandlerId::of("bank", "pay");
    const SAME: Listing = Listing::Same { key: None };

    fn paid(input: &str) -> Terms {
        Terms::of(PAY, ListedCall { input, ..ListedCall::default() })
    }

    fn allows(terms: &Terms, input: &str) -> bool {
        terms.look_up(0, PAY, input.as_bytes()) != Listing::OtherTerms
    }

    #[test]
    fn an_input_must_have_every_field_of_every_listed_call_of_its_effect() {
        let mut terms = paid(&json!({"amount": 100, "to": {"name": "ada"}, "note": null}).to_string());
        assert_eq!(terms.look_up(0, PAY, br#"{"to":{"name":"ada","town":"x"},"seats":[2],"amount":100}"#), SAME);
        for other in [r#"{"to":{"name":"bob"},"amount":100}"#, r#"{"to":{"name":"ada"}}"#, "100", "{"] {
            assert!(!allows(&terms, other), "{other}");
        }
        assert_eq!(terms.look_up(0, HandlerId::of("post", "send"), b"7"), Listing::Unlisted);

        terms.add(&paid(r#"{"amount": 200}"#));
        assert!(terms.is_ambiguous() && !allows(&terms, r#"{"to":{"name":"ada"},"amount":100}"#));
    }

    #[test]
    fn lines_in_format_13_must_all_agree_and_are_never_used_up() {
        let stored = |inputs: &[&str]| -> Terms {
            codec::decode(&codec::encode(&inputs.iter().map(|&input| (PAY, input)).collect::<Vec<_>>())).unwrap()
        };
        let mut terms = stored(&["100"]);
        terms.meet(0, PAY, b"100", false);
        assert_eq!([b"100", b"200"].map(|input| terms.look_up(1, PAY, input)), [SAME, Listing::OtherTerms]);
        assert!(terms.is_open_ended() && !allows(&stored(&["100", "200"]), "100"));
    }

    #[test]
    fn only_a_step_that_agrees_and_is_newer_than_the_list_uses_a_line_up() {
        let mut terms = paid("100");
        terms.meet(0, PAY, b"900", false);
        terms.meet(1, PAY, b"100", true);
        assert_eq!(terms.look_up(2, PAY, b"900"), Listing::OtherTerms);

        terms.meet(2, PAY, b"100", false);
        let terms: Terms = codec::decode(&codec::encode(&terms)).unwrap();
        assert_eq!([2, 3].map(|step| terms.look_up(step, PAY, b"100")), [SAME, Listing::Unlisted]);
    }

    #[test]
    fn an_identity_rules_out_other_calls_unless_it_is_mistyped() {
        let look_up = |identity, input: &str| {
            let call = ListedCall { input: r#"{"amount":100}"#, identity: Some(identity), ..ListedCall::default() };
            Terms::of(PAY, call).look_up(0, PAY, input.as_bytes()) != Listing::Unlisted
        };
        assert!(look_up(r#"{"month":2}"#, r#"{"month":2,"amount":900}"#));
        assert!(!look_up(r#"{"month":2}"#, r#"{"month":3,"amount":100}"#));
        for mistyped in [r#"{"period":2}"#, r#"{"month":"2"}"#, "2"] {
            assert!(look_up(mistyped, r#"{"month":2,"amount":100}"#), "{mistyped}");
        }
    }

    #[test]
    fn an_identity_may_leave_out_fields_of_the_objects_in_an_array() {
        let look_up = |identity, input: &str| {
            let call = ListedCall { input: r#"{"amount":1}"#, identity: Some(identity), ..ListedCall::default() };
            Terms::of(PAY, call).look_up(0, PAY, input.as_bytes()) != Listing::Unlisted
        };
        let input = r#"{"amount":1,"items":[{"month":2,"note":null,"at":5}]}"#;
        assert!(look_up(r#"{"items":[{"month":2}]}"#, input) && look_up(r#"{"items":[{"period":2}]}"#, input));
        assert!(!look_up(r#"{"items":[{"month":3}]}"#, input));
        assert!(!look_up(r#"{"items":[{"month":2},{"month":3}]}"#, input));
    }

    #[test]
    fn numbers_that_would_round_to_one_float_are_not_the_same() {
        for (listed, other) in [
            ("100000000000000000000", "100000000000000000001"),
            ("[-9223372036854775809]", "[-9223372036854775810]"),
            (r#"{"ether":1.000000000000000001}"#, r#"{"ether":1.000000000000000002}"#),
        ] {
            assert!(allows(&paid(listed), listed));
            assert!(!allows(&paid(listed), other), "{other} passed for {listed}");
        }
    }

    #[test]
    fn a_whole_number_is_the_same_with_or_without_its_point() {
        let terms = paid(r#"{"amount":100,"parts":[60.0,40],"note":"1.0"}"#);
        assert!(allows(&terms, r#"{"amount":100.0,"parts":[60,4e1],"note":"1.0"}"#));
        assert!(!allows(&terms, r#"{"amount":100.5,"parts":[60,40],"note":"1.0"}"#));
        assert!(!allows(&terms, r#"{"amount":100,"parts":[60,40],"note":"1"}"#));
    }

    #[test]
    fn a_long_line_of_ancestors_leaves_terms_that_are_short_and_no_laxer() {
        let mut terms = Terms::default();
        for month in 0..5_000 {
            terms.inherit(&paid(&json!({"month": month}).to_string()));
            assert!(terms.bytes() <= Terms::MOST_BYTES);
            assert_eq!(allows(&terms, &format!(r#"{{"month":{month}}}"#)), month == 0);
        }
        assert_eq!(terms.look_up(0, HandlerId::of("post", "send"), b"7"), Listing::Unlisted);
    }
}
