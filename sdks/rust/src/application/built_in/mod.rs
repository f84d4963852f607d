//! The runtime's own handlers and workflows, which every application has: those of [`schedules`] and [`limits`], and the step
//! that takes a [`message`] to a run.
//!
//! They are ordinary code, so rollback, failover, eviction, splits and backups need no rule for them. Their service has no
//! shards. Each of their keys and ids begins with the name of an application's service, and lives on that service's shards.

pub(crate) mod limits;
pub(crate) mod message;
pub mod schedules;

use bytes::Bytes;
use serde::Serialize;

use super::{Application, BUILT_IN_SERVICE};

pub(super) fn add_to(application: Application) -> Application {
    schedules::add_to(limits::add_to(application.handler(&message::DELIVER)))
}

pub(super) fn to_json(plain_data: &impl Serialize) -> Bytes {
    serde_json::to_vec(plain_data).expect("it is plain data").into()
}
