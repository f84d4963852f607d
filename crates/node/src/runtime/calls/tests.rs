//! Calls on their real thread, with the test as the shard thread and the watchdog.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

use tidewater_protocol::{
    CallAnswer, Effect, HandlerId, Idempotent, Input, Limit, OutsideKind, RunId, ShardId, StepId, Unclear, value,
};

use super::*;
use crate::runtime::mailbox::{Envelope, Mail};

const TIME_LIMIT: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(60);

static FREE: Effect<String, (), ()> = Effect::new("mail", "free", |_, _, ()| Ok(()));
static LIMITED: Effect<String, (), ()> = Effect::new("mail", "limited", |_, _, ()| Ok(()));

/// A call that blocks does so until the flag is set.
struct Mailer(Arc<AtomicBool>);

impl Idempotent<String, ()> for Mailer {
    async fn call(&self, _: String, kind: String) -> Result<(), Unclear> {
        let is_released = self.0.clone();
        let block = move || {
            while !is_released.load(Relaxed) {
                thread::sleep(Duration::from_millis(1));
            }
        };
        match kind.as_str() {
            "blocks" => block(),
            "spawns" => spawn_blocking(block).await.unwrap(),
            "hangs" => std::future::pending().await,
            _ => tokio::task::yield_now().await,
        }
        Ok(())
    }
}

struct Node {
    calls: Arc<Calls>,
    origin: Arc<Origin>,
    mail: Mail,
    is_released: Arc<AtomicBool>,
}

impl Node {
    fn start(file_limit: usize) -> Node {
        let is_released = Arc::<AtomicBool>::default();
        let application = Application::new()
            .idempotent_effect(&FREE, Mailer(is_released.clone()))
            .idempotent_effect(&LIMITED, Mailer(is_released.clone()))
            .limit_step(&LIMITED, Limit::concurrency(1));
        let (files, mailboxes) = (Files::new(file_limit, application.catalog()), Mailboxes::new(1));
        mailboxes.open_for(Some(0));
        let origin = Arc::new(Origin { mailboxes, thread: ThreadId::MAIN, boot_id: 0 });
        Node {
            calls: Calls::start(0, Arc::new(application), files).unwrap(),
            origin,
            mail: Mail::default(),
            is_released,
        }
    }

    fn call(&self, ticket: u64, effect: &str, kind: &str, time_limit: Duration) {
        let (effect, input) = (HandlerId::of("mail", effect), value::encode(&kind.to_owned()).unwrap());
        let call = OutsideCall {
            effect,
            step: StepId { run: RunId { home: ShardId(1), incarnation: 1, serial: ticket }, position: 0 },
            kind: OutsideKind::Call,
            errand: Errand::new(ShardId(1), effect, &[&input]),
            input,
            digest: 0,
            listed_key: None,
            is_restored: false,
            time_limit,
            begin_within: None,
        };
        self.calls.begin(&self.origin, [(ticket, call)].into_iter());
    }

    /// The next answer's ticket, and whether its outcome is known.
    fn answer(&mut self) -> (u64, bool) {
        let began = Instant::now();
        loop {
            assert!(
                began.elapsed() < PATIENCE && self.origin.mailboxes.of(ThreadId::MAIN).collect(0, [], &mut self.mail)
            );
            if let Some(Envelope::Input(Input::OutsideAnswered { ticket, answer })) = self.mail.next(|| true) {
                return (ticket, matches!(answer, CallAnswer::Ok(Ok(_))));
            }
            self.calls.look();
            thread::sleep(Duration::from_millis(1));
        }
    }
}

#[test]
fn each_of_more_calls_than_the_node_has_permits_for_is_answered_once() {
    let mut node = Node::start(1_024);
    (0..2_000).for_each(|ticket| node.call(ticket, "free", "quick", PATIENCE));
    let mut answers = Vec::from_iter((0..2_000).map(|_| node.answer()));
    answers.sort_unstable();
    assert!(answers.into_iter().eq((0..2_000).map(|ticket| (ticket, true))));
    assert_eq!(node.calls.errands(), []);
}

#[test]
fn a_short_time_limit_holds_behind_a_long_one() {
    let mut node = Node::start(1_024);
    node.call(1, "free", "hangs", Duration::MAX);
    node.call(2, "free", "hangs", 10 * PATIENCE);
    node.call(3, "free", "hangs", TIME_LIMIT);
    assert_eq!(node.answer(), (3, false));
}

#[test]
fn a_call_that_outlives_its_time_limit_is_given_up_if_its_effect_has_no_limit_on_concurrency() {
    for kind in ["blocks", "spawns"] {
        let mut node = Node::start(1_024);
        node.call(1, "free", kind, TIME_LIMIT);
        assert_eq!(node.answer(), (1, false), "{kind}");
        node.is_released.store(true, Relaxed);
        node.call(2, "free", "hangs", 10 * TIME_LIMIT);
        assert_eq!(node.answer(), (2, false), "a call that {kind} was answered twice");
    }
}

#[test]
fn a_call_that_outlives_its_time_limit_keeps_its_place_under_a_limit_on_concurrency_until_its_code_ends() {
    for kind in ["blocks", "spawns"] {
        let mut node = Node::start(1_024);
        node.call(1, "limited", kind, TIME_LIMIT);
        node.call(2, "limited", "hangs", 20 * TIME_LIMIT);
        assert_eq!(node.answer(), (2, false), "{kind}");
        node.is_released.store(true, Relaxed);
        assert_eq!(node.answer().0, 1);
    }
}
