//! What the operator knows of the calls that a lost cluster made for a run.
//!
//! `resolve` names a call by an id, and the outside may say no more than that it took one. That answer must not pass for
//! the answer to another input, such as a dearer order that is sent under the same id after the restore.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{HandlerId, value};

/// Effects, each with as much of an input as the operator has listed, in JSON.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms(Vec<(HandlerId, String)>);

impl Terms {
    /// They travel with each of the run's chains.
    pub(super) const MOST_BYTES: usize = 16 << 10;

    /// An input that is not JSON agrees with none.
    pub(super) fn of(effect: HandlerId, input: &str) -> Terms {
        Terms(vec![(effect, value::compact(input).unwrap_or_default())])
    }

    pub fn add(&mut self, more: &Terms) {
        for call in &more.0 {
            let is_barred = |(effect, input): &(HandlerId, String)| *effect == call.0 && input.is_empty();
            if !self.0.iter().any(|had| had == call || is_barred(had)) {
                self.0.push(call.clone());
            }
        }
    }

    /// A line of ancestors may be of any length. Past the bound, no input of their effects is allowed.
    pub fn inherit(&mut self, ancestors: &Terms) {
        self.add(ancestors);
        if self.bytes() > Self::MOST_BYTES {
            let effects: BTreeSet<_> = self.0.iter().map(|&(effect, _)| effect).collect();
            self.0 = effects.into_iter().map(|effect| (effect, String::new())).collect();
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn bytes(&self) -> usize {
        self.0.iter().map(|(_, input)| input.len()).sum()
    }

    /// Every listed call of the effect must agree, since the outside does not say which of them its answer is to.
    pub fn allow(&self, effect: HandlerId, input: &[u8]) -> bool {
        self.0.iter().filter(|(it, _)| *it == effect).all(|(_, part)| value::is_part(part.as_bytes(), input))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    const PAY: HandlerId = HandlerId::of("bank", "pay");

    #[test]
    fn an_input_must_have_every_field_of_every_listed_call_of_its_effect() {
        let mut terms = Terms::of(PAY, &json!({"amount": 100, "to": {"name": "ada"}, "note": null}).to_string());
        assert!(terms.allow(PAY, br#"{"to":{"name":"ada","town":"x"},"seats":[2],"amount":100}"#));
        for other in [r#"{"to":{"name":"bob"},"amount":100}"#, r#"{"to":{"name":"ada"}}"#, "100", "{"] {
            assert!(!terms.allow(PAY, other.as_bytes()), "{other}");
        }
        assert!(terms.allow(HandlerId::of("post", "send"), b"7"));

        terms.add(&Terms::of(PAY, &json!({"amount": 200}).to_string()));
        assert!(!terms.allow(PAY, br#"{"to":{"name":"ada"},"amount":100}"#));
    }

    #[test]
    fn numbers_that_would_round_to_one_float_are_not_the_same() {
        for (listed, other) in [
            ("100000000000000000000", "100000000000000000001"),
            ("[-9223372036854775809]", "[-9223372036854775810]"),
            (r#"{"ether":1.000000000000000001}"#, r#"{"ether":1.000000000000000002}"#),
        ] {
            let terms = Terms::of(PAY, listed);
            assert!(terms.allow(PAY, listed.as_bytes()));
            assert!(!terms.allow(PAY, other.as_bytes()), "{other} passed for {listed}");
        }
    }

    #[test]
    fn a_whole_number_is_the_same_with_or_without_its_point() {
        let terms = Terms::of(PAY, r#"{"amount":100,"parts":[60.0,40],"note":"1.0"}"#);
        assert!(terms.allow(PAY, br#"{"amount":100.0,"parts":[60,4e1],"note":"1.0"}"#));
        assert!(!terms.allow(PAY, br#"{"amount":100.5,"parts":[60,40],"note":"1.0"}"#));
        assert!(!terms.allow(PAY, br#"{"amount":100,"parts":[60,40],"note":"1"}"#));
    }

    #[test]
    fn a_long_line_of_ancestors_leaves_terms_that_are_short_and_no_laxer() {
        let mut terms = Terms::default();
        for month in 0..5_000 {
            terms.inherit(&Terms::of(PAY, &json!({"month": month}).to_string()));
            assert!(terms.bytes() <= Terms::MOST_BYTES);
            assert_eq!(terms.allow(PAY, format!(r#"{{"month":{month}}}"#).as_bytes()), month == 0);
        }
        assert!(terms.allow(HandlerId::of("post", "send"), b"7"));
    }
}
