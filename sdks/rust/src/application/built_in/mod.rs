//! The runtime's own handlers and workflows, which every application has: those of [`schedules`], [`limits`], [`map`] and
//! [`starts`], and the step that takes a [`message`] to a run.
//!
//! They are ordinary code, so rollback, failover, eviction, splits and backups need no rule for them. Their service has no
//! shards. Each of their keys and ids begins with the name of an application's service, and lives on that service's shards.

pub(crate) mod limits;
pub(crate) mod map;
pub(crate) mod message;
pub mod schedules;
pub(crate) mod starts;

use bytes::Bytes;
use serde::Serialize;

use super::{Application, BUILT_IN_SERVICE};
use crate::{HandlerId, Micros};

pub(super) fn add_to(application: Application) -> Application {
    let parts = [limits::add_to, schedules::add_to, map::add_to, starts::add_to];
    parts.into_iter().fold(application.handler(&message::DELIVER), |application, add_to| add_to(application))
}

/// For the runtime's own workflows, which take no harm from being woken early. An alarm that lies further ahead was set by a
/// wall clock that has since gone back.
#[doc(hidden)]
pub fn longest_sleep(workflow: HandlerId) -> Option<Micros> {
    let sleeps =
        [(limits::DISPATCHER.id, limits::queue::LONGEST_PAUSE), (schedules::TIMER.id, schedules::LONGEST_SLEEP)];
    sleeps.into_iter().find(|&(id, _)| id == workflow).map(|(_, sleep)| sleep)
}

pub(super) fn to_json(plain_data: &impl Serialize) -> Bytes {
    serde_json::to_vec(plain_data).expect("it is plain data").into()
}
