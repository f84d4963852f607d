//! What an HTTP thread does once it refuses most of the workflows that it is asked for.
//!
//! A refusal costs a tenth of what a workflow does, nearly all of it in HTTP. A backlog of ten seconds, retrying every
//! second or two, would take most of the processor, and so would never go.

use std::{cell::Cell, thread, time::Duration};

/// From this share on, refusals are no accident.
const SOME: f32 = 1.0 / 16.0;
/// From this one on, the thread works in batches, as a busy network driver polls instead of taking interrupts.
const MANY: f32 = 0.5;
const BETWEEN_BATCHES: Duration = Duration::from_millis(20);
/// From this one on it keeps its refusals back, which is the only way to slow clients who ignore `Retry-After`.
const TOO_MANY: f32 = 0.8;
/// Less than a client is likely to wait.
const HOLD: Duration = Duration::from_millis(1_400);
/// How many requests it takes to forget the earlier ones.
const MEMORY: f32 = 512.0;

thread_local! {
    /// An application's own threads have none, since they may have no timers.
    static CROWD: Cell<Option<Crowd>> = const { Cell::new(None) };
}

#[derive(Clone, Copy, Default)]
struct Crowd {
    /// The share of recent workflows that found the cluster saturated.
    refused: f32,
    should_pause: bool,
}

pub fn watch_on_this_thread() {
    CROWD.set(Some(Crowd::default()));
}

/// Counts a request to start a workflow. Says how long after its coming it should be answered, if not at once.
pub fn count(is_refused: bool) -> Option<Duration> {
    let refused = CROWD.get()?.refused;
    let refused = refused + (f32::from(is_refused) - refused) / MEMORY;
    CROWD.set(Some(Crowd { refused, should_pause: refused > MANY }));
    (is_refused && refused > TOO_MANY).then_some(HOLD)
}

/// Whether this HTTP thread has lately refused a fair share of its workflows for want of capacity.
pub fn is_facing_a_crowd() -> bool {
    CROWD.get().is_some_and(|crowd| crowd.refused > SOME)
}

/// For a thread that has run out of work.
pub fn let_a_batch_form() {
    if let Some(crowd) = CROWD.get().filter(|crowd| crowd.should_pause) {
        CROWD.set(Some(Crowd { should_pause: false, ..crowd }));
        thread::sleep(BETWEEN_BATCHES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of every ten requests, so many are refused. Says how many of the last ten were held.
    fn held(refused: usize) -> usize {
        let ten = |_| (0..10).filter_map(|number| count(number < refused)).count();
        (0..300).map(ten).fold(0, |_, last| last)
    }

    #[test]
    fn refusals_are_held_only_while_they_are_nearly_all_the_answers() {
        assert_eq!(held(10), 0, "this is not yet an HTTP thread");
        watch_on_this_thread();
        assert_eq!([held(7), held(9), held(7)], [0, 9, 0]);
    }

    #[test]
    fn a_thread_stops_pausing_when_the_crowd_has_gone_though_nobody_comes_after_it() {
        let should_pause = || CROWD.get().is_some_and(|crowd| crowd.should_pause);
        watch_on_this_thread();
        held(7);
        assert!(should_pause());
        let_a_batch_form();
        assert!(!should_pause());
    }
}
