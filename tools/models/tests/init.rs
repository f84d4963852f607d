//! However many volumes are away, a cluster begins a second time only if an operator asks for that.

use tidewater_models::init::{Flaw, Init, Step};

fn orders(steps: &[Step]) -> usize {
    steps.iter().filter(|step| **step == Step::Order).count()
}

#[test]
fn a_second_cluster_needs_a_second_init_and_every_volume_away() {
    Init { flaw: None }.verify();
}

#[test]
fn founders_that_need_no_order_begin_a_second_cluster() {
    Init::refute(Flaw::FoundsUnasked);
}

#[test]
fn an_order_that_survives_restarts_begins_a_second_cluster() {
    assert!(orders(&Init::refute(Flaw::OrderIsKept)) > 0);
}

#[test]
fn a_stray_init_that_asks_only_the_founders_begins_a_second_cluster() {
    Init::refute(Flaw::ProbeSkipsOthers);
}

#[test]
fn a_stray_init_that_goes_by_earlier_answers_begins_a_second_cluster() {
    assert!(orders(&Init::refute(Flaw::OldAnswersCount)) > 1);
}
