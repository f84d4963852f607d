//! Each test falsifies an honest record in one way, and names the rules that must catch it.

mod answers;
mod books;
mod doctor;
mod history;
mod model;

use std::collections::BTreeSet;

use self::{doctor::Doctor, model::CHECKOUTS};
use super::{judge, record::Record};

#[test]
fn an_honest_record_passes_though_it_has_every_kind_of_refusal() {
    let mut doctor = Doctor::new();
    doctor.assert_breaks(&[]);
    let reasons: BTreeSet<_> = (0..CHECKOUTS).filter_map(|number| doctor.outcome(number).reason).collect();
    assert_eq!(reasons.len(), 10, "all but payment_unresolved: {reasons:?}");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_record_is_judged_the_same_from_its_file() {
    let file = tempfile::NamedTempFile::new().unwrap();
    Doctor::new().record.write(file.path()).unwrap();
    let judgement = judge(&Record::read(file.path()).unwrap());
    assert!(judgement.verdict.is_clean(), "{}", judgement.verdict);
    assert_eq!(judgement.checkouts, CHECKOUTS);
}
