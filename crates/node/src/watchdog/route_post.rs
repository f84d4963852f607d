//! Watching a thread that runs routes, also between them: a task that one has spawned, or its `Drop`, can keep the thread too.
//!
//! While no route runs, the thread's runtime is given an empty task now and then. Until that has run, the thread counts as
//! still being in its last route.

use std::sync::Arc;

use tidewater_protocol::visit::Glimpse;
use tokio::runtime::{Handle, RuntimeFlavor};

use super::post::{Activity, Post};

const LOOKS_BETWEEN_PROBES: u32 = 25;

pub struct RoutePost {
    pub post: Post,
    runtime: Option<Handle>,
    /// A probe has a copy until it has run.
    probe: Arc<()>,
    last_visit: u64,
    quiet_looks: u32,
}

impl RoutePost {
    pub fn of_this_thread() -> RoutePost {
        let runtime = Handle::try_current().ok().filter(|it| it.runtime_flavor() == RuntimeFlavor::CurrentThread);
        RoutePost { post: Post::of_this_thread(), runtime, probe: Arc::default(), last_visit: 0, quiet_looks: 0 }
    }

    pub fn look(&mut self) -> Option<(Glimpse, Activity)> {
        self.post.look().or_else(|| self.look_between_visits())
    }

    fn look_between_visits(&mut self) -> Option<(Glimpse, Activity)> {
        let last = self.post.doorway.last_route();
        if Arc::strong_count(&self.probe) > 1 {
            return Some((last, self.post.activity()?));
        }
        let is_quiet = std::mem::replace(&mut self.last_visit, last.number) == last.number;
        self.quiet_looks = if is_quiet { self.quiet_looks % LOOKS_BETWEEN_PROBES + 1 } else { 0 };
        if self.quiet_looks == LOOKS_BETWEEN_PROBES {
            let probe = self.probe.clone();
            self.runtime.as_ref()?.spawn(async move { drop(probe) });
        }
        None
    }
}
