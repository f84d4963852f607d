//! A value that panics at one chosen place, of all those where an application's code can run.

use std::{
    cell::RefCell,
    collections::BTreeSet,
    panic::resume_unwind,
    sync::{Arc, LazyLock},
    task::{Wake, Waker},
    thread,
};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

const TRAVELLING: &[&str] = &["Serialize", "Deserialize", "PartialEq", "Drop"];
const RETURNED: &[&str] = &["Serialize", "Deserialize", "PartialEq", "Drop", "Serialize and Drop"];

/// Each role that a mine has on its way through a run, with what is done to it there.
const ROLES: [(&str, &[&str]); 16] = [
    ("input", &["Deserialize", "workflow"]),
    ("step's input", &["Serialize", "Deserialize", "Drop", "handler"]),
    ("row", TRAVELLING),
    ("step's output", RETURNED),
    ("undo's input", &["Serialize", "Deserialize", "Drop", "handler"]),
    ("signal", &["Deserialize", "Drop"]),
    ("child's input", &["Serialize", "Deserialize", "Drop", "workflow"]),
    ("child's output", RETURNED),
    ("call's input", &["Serialize", "Deserialize", "Drop", "begin", "before sending", "after sending", "resolve"]),
    ("answer", &["Serialize", "Deserialize", "Drop", "Serialize and Drop", "record"]),
    ("call's output", RETURNED),
    ("output", &["Serialize", "Drop", "Serialize and Drop"]),
    ("query's input", &["Deserialize", "Drop", "handler"]),
    ("waker", &["wake", "Drop"]),
    ("guard", &["Drop", "Drop, even while unwinding"]),
    ("guard in each branch", &["Drop, even while unwinding"]),
];

/// Such as `row: Deserialize`.
pub static PLACES: LazyLock<Vec<String>> = LazyLock::new(|| {
    ROLES.iter().flat_map(|(role, uses)| uses.iter().map(move |used| format!("{role}: {used}"))).collect()
});

thread_local! {
    /// A simulation has one thread.
    pub static GONE_OFF: RefCell<BTreeSet<String>> = RefCell::default();
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fuse {
    pub run: String,
    pub role: String,
    /// One of [`PLACES`], or empty.
    pub place: String,
    /// Whether its panic's payload panics in turn, as it is dropped.
    pub has_echo: bool,
}

/// A mended build has the same code, but its mines are not live.
pub struct Mine<const IS_LIVE: bool>(pub Fuse);

impl<const IS_LIVE: bool> Mine<IS_LIVE> {
    pub fn as_a(&self, role: &str) -> Self {
        Mine(Fuse { role: role.into(), ..self.0.clone() })
    }

    pub fn tread(&self, used: &str) {
        let Fuse { role, place, has_echo, .. } = &self.0;
        if IS_LIVE && place.split_once(": ") == Some((role, used)) {
            GONE_OFF.with_borrow_mut(|places| places.insert(place.clone()));
            // Unlike `panic!`, this prints nothing.
            resume_unwind(if *has_echo { Box::new(Echo) } else { Box::new(place.clone()) });
        }
    }

    pub fn defuse(mut self) {
        self.0.place.clear();
    }
}

impl<const IS_LIVE: bool> Serialize for Mine<IS_LIVE> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.tread("Serialize");
        self.tread("Serialize and Drop");
        self.0.serialize(to)
    }
}

impl<'de, const IS_LIVE: bool> Deserialize<'de> for Mine<IS_LIVE> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Fuse::deserialize(from).map(Mine).inspect(|mine: &Self| mine.tread("Deserialize"))
    }
}

impl<const IS_LIVE: bool> PartialEq for Mine<IS_LIVE> {
    fn eq(&self, other: &Self) -> bool {
        self.tread("PartialEq");
        self.0 == other.0
    }
}

impl<const IS_LIVE: bool> Drop for Mine<IS_LIVE> {
    fn drop(&mut self) {
        self.tread("Serialize and Drop");
        self.tread("Drop, even while unwinding");
        if !thread::panicking() {
            self.tread("Drop");
        }
    }
}

struct Echo;

impl Drop for Echo {
    fn drop(&mut self) {
        resume_unwind(Box::new(Echo));
    }
}

pub struct MinedWaker<const IS_LIVE: bool>(pub Mine<IS_LIVE>, pub Waker);

impl<const IS_LIVE: bool> Wake for MinedWaker<IS_LIVE> {
    fn wake(self: Arc<Self>) {
        self.0.tread("wake");
        self.1.wake_by_ref();
    }
}
