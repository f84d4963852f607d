//! What a backup has captured of a shard, and has yet to read.

use tidewater_protocol::{BackupStep, Outcome, Request, ShardRequest, codec};
use tidewater_simulator::Response;

use crate::stage::*;

fn take_step(stage: &mut Stage, step: BackupStep) -> Outcome {
    match stage.insist(&Request::Shard(ALPHA, ShardRequest::Backup(step))) {
        Ok(Response::Answer(outcome)) => outcome,
        other => panic!("{other:?}"),
    }
}

#[test]
#[should_panic(expected = "the capture is gone")] // Known issue: journal/bugs/long-copies-start-over.md
fn a_capture_outlasts_its_leader() {
    let mut stage = Stage::new();
    let ticket = codec::decode(&take_step(&mut stage, BackupStep::Hold { backup: 1 }).unwrap()).unwrap();
    take_step(&mut stage, BackupStep::Capture { ticket }).unwrap();
    let leader = stage.leader_of(ALPHA);
    stage.leave(leader);
    stage.await_new_leader(ALPHA);
    take_step(&mut stage, BackupStep::Read { ticket, number: 0 }).expect("the capture is gone");
}
