//! The sagas' plain steps, and a provider that never answers. The outside writes down what was done.

use std::{
    collections::BTreeMap,
    error::Error,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{Application, Effect, Failure, Flow, Idempotent, PlainStep, Unclear};

use super::interpreter::{RETRY, SERVICE};
use crate::Dice;

type Post = PlainStep<(String, Errand), ()>;

static POST: Post = Post::new(SERVICE, "post").with_retry(RETRY);
static POST_WITH_UNDO: Post = Post::new(SERVICE, "post-with-undo").with_retry(RETRY).with_undo(&UNPOST);
static POST_SOON: Post = Post::new(SERVICE, "post-soon").with_retry(RETRY).with_deadline(Duration::from_millis(15));
static UNPOST: Post = Post::new(SERVICE, "unpost");
pub static DEAD: Effect<String, (), ()> = Effect::new(SERVICE, "dead", |_, _, ()| Ok(()));

const DECLINED: &str = "Declined";

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Errand {
    pub has_undo: bool,
    has_deadline: bool,
    is_shielded: bool,
    is_declined: bool,
    /// How many attempts meet an error first.
    pub errors: u32,
}

impl Errand {
    pub fn draw(dice: &mut Dice) -> Errand {
        Errand {
            has_undo: dice.chance(0.3),
            has_deadline: dice.chance(0.2),
            is_shielded: dice.chance(0.2),
            is_declined: dice.chance(0.1),
            errors: dice.pick(&[0, 0, 0, 0, 1, 2, 9]),
        }
    }

    /// Also says whether the step's own outcome has reached the code.
    pub async fn run(self, flow: &Flow, name: &str) -> (bool, Result<(), Failure>) {
        let step = if self.has_undo { &POST_WITH_UNDO } else { [&POST, &POST_SOON][usize::from(self.has_deadline)] };
        let flow = if self.is_shielded { flow.shielded() } else { flow.clone() };
        let result = flow.step(step, (name.into(), self)).await;
        let Err(failure) = &result else { return (true, result) };
        let is_wrong = (failure.is_still_open() && (flow.check_cancelled().is_ok() || !failure.is_cancelled()))
            || (failure.reason() == DECLINED && failure.data_of::<String>(DECLINED).as_deref() != Some(name));
        assert!(!is_wrong, "the code of `{name}` has received {failure:?}");
        (failure.reason() == DECLINED, result)
    }
}

#[derive(Debug, Default)]
pub struct Deeds {
    attempts: u32,
    /// `Some` once the step has acted.
    pub errand: Option<Errand>,
    pub was_undone: bool,
}

/// By the name of each step's place in its plan.
#[derive(Clone, Default)]
pub struct PostOffice(Arc<Mutex<BTreeMap<String, Deeds>>>);

impl PostOffice {
    pub fn deeds(&self) -> MutexGuard<'_, BTreeMap<String, Deeds>> {
        self.0.lock().expect("nothing panics while holding the lock")
    }

    pub fn add_to(&self, application: Application) -> Application {
        let (office, undoer) = (self.clone(), self.clone());
        let post = move |name, errand| std::future::ready(office.post(name, errand));
        let unpost = move |name, _| {
            undoer.deeds().entry(name).or_default().was_undone = true;
            std::future::ready(Ok::<(), Failure>(()))
        };
        let application = application.step(&UNPOST, unpost).idempotent_effect(&DEAD, Dead);
        [&POST, &POST_WITH_UNDO, &POST_SOON].into_iter().fold(application, |all, step| all.step(step, post.clone()))
    }

    fn post(&self, name: String, errand: Errand) -> Result<(), Box<dyn Error + Send + Sync>> {
        let mut all = self.deeds();
        let deeds = all.entry(name.clone()).or_default();
        deeds.attempts += 1;
        if deeds.attempts <= errand.errors {
            return Err("an error".into());
        } else if errand.is_declined {
            return Err(Failure::new(DECLINED).with_class(DECLINED, &name).into());
        }
        deeds.errand = Some(errand);
        Ok(())
    }
}

struct Dead;

impl Idempotent<String, ()> for Dead {
    async fn call(&self, _: String, _: String) -> Result<(), Unclear> {
        Err(Unclear)
    }

    /// A run that has named an undo waits for the call.
    fn attempts(&self) -> Option<u32> {
        Some(6)
    }

    fn is_interruptible(&self) -> bool {
        true
    }
}
