//! What the watchdog can see of one thread that runs the application's code.

use std::{fs::File, os::unix::fs::FileExt, sync::Arc};

use parking_lot::Mutex;
use tidewater_protocol::{
    MILLISECOND, Micros, Offence, ThreadId,
    visit::{Doorway, Glimpse},
};

use super::aborts::{self, Aborted};

/// The unit in which Linux tells the processor time of a thread.
const JIFFY: Micros = 10 * MILLISECOND;

/// Threads that have come to be watched, and that the watchdog has yet to take.
pub type NewPosts = Arc<Mutex<Vec<(ThreadId, Post)>>>;

pub struct Post {
    pub doorway: &'static Doorway,
    aborted: &'static Aborted,
    /// It is opened beforehand, since there may be no file to spare later.
    stat: Option<File>,
}

/// Whether a thread waits of its own accord, and the processor time that it has had. One that is stopped, starved or
/// waiting for a disk does neither.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Activity {
    pub is_asleep: bool,
    pub has_run: Micros,
}

impl Activity {
    fn from_stat(text: &str) -> Option<Activity> {
        let mut fields = text.rsplit_once(") ")?.1.split(' ');
        // A main thread that has ended is a zombie while the others live. Any other has no state to read.
        let is_asleep = matches!(fields.next()?, "S" | "Z");
        let jiffies: Option<u64> = fields.skip(10).take(2).map(|field| field.parse::<u64>().ok()).sum();
        Some(Activity { is_asleep, has_run: jiffies? * JIFFY })
    }

    /// For a visit that has taken too long.
    pub fn overrun(self) -> Offence {
        if self.is_asleep { Offence::Hang } else { Offence::Endless }
    }
}

impl Post {
    pub fn of_this_thread() -> Post {
        let stat = File::open("/proc/thread-self/stat").ok();
        Post { doorway: Doorway::open_on_this_thread(), aborted: aborts::expect_on_this_thread(), stat }
    }

    /// Where the system does not tell, every thread seems asleep.
    pub fn look(&self) -> Option<(Glimpse, Activity)> {
        let before = self.doorway.glimpse()?;
        let activity = self.activity().unwrap_or(Activity { is_asleep: true, has_run: 0 });
        // The activity must be that of this visit.
        Some((self.doorway.glimpse().filter(|after| after.number == before.number)?, activity))
    }

    pub fn take_abort(&self) -> Option<Offence> {
        self.aborted.take()
    }

    pub fn activity(&self) -> Option<Activity> {
        let mut text = [0; 512];
        let length = self.stat.as_ref()?.read_at(&mut text, 0).ok()?;
        Activity::from_stat(&String::from_utf8_lossy(&text[..length]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_main_thread_that_has_ended_alone_counts_as_asleep() {
        let in_state = |state| Activity::from_stat(&format!("7 (shop) {state} 1 7 7 0 -1 0 0 0 0 0 3 2 0 0")).unwrap();
        assert_eq!(in_state("Z"), Activity { is_asleep: true, has_run: 5 * JIFFY });
        assert_eq!(["S", "R", "D", "T"].map(|state| in_state(state).is_asleep), [true, false, false, false]);
    }
}
