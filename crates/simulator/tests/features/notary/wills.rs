//! Workflows that are made of every combinator, and services that keep a ledger of what was done and undone.

use std::{
    cell::{Cell, RefCell},
    pin::Pin,
    rc::Rc,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Application, Effect, Either, Failure, Flow, Handler, Idempotent, Outside, Signal, State, Table, Workflow,
};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Undo {
    None,
    InChain,
    NamedBefore,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Means {
    Handler,
    AtMostOnce,
    Idempotent,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Deed {
    pub name: String,
    pub undo: Undo,
    pub is_refused: bool,
    /// How often its undo says "not now".
    pub delays: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Clause {
    Do(Means, Deed),
    Many(u32, Deed),
    Sleep(u64),
    Listen(bool, u64),
    Now,
    Toss(Box<[Clause; 2]>),
    Each(Vec<Clause>),
    Join(Vec<Clause>),
    Race(Box<[Clause; 2]>),
    Timeout(u64, Box<Clause>),
    Ignore(Box<Clause>),
    Shield(Box<Clause>),
    Patch(String, Box<[Clause; 2]>),
    Compensate,
    Fail,
    /// The first build panics here.
    Trip,
    Child(String, Box<Clause>, Option<Deed>),
    Spawn(String, Box<Clause>),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Page {
    pub undo: Option<Undo>,
    pub lines: Vec<String>,
    pub stamp: u64,
    delayed: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Note {
    Did(String, u64),
    Refused(String),
    Heard(bool, u64),
    Time(u64),
    Slept(bool),
    Compensating,
    Compensated(Vec<String>),
    ChildEnded(String, bool),
}

pub const LEDGER: Table<Page> = Table::new("ledger");
pub const DIARIES: Table<Vec<Note>> = Table::new("diaries");
const DO: Handler<Deed, (Deed, u64)> = Handler::new("desk", "do", enter);
const CHARGE: Effect<Deed, bool, (Deed, u64)> =
    Effect::new("desk", "charge", |state, deed, took| enter(state, Deed { is_refused: !took, ..deed }));
const MAIL: Effect<Deed, bool, (Deed, u64)> =
    Effect::new("desk", "mail", |state, deed, took| enter(state, Deed { is_refused: !took, ..deed }));
const PASS: Handler<(Deed, u64), (Deed, u64)> = Handler::new("hall", "pass", |_, it| Ok(it));
const UNDO: Handler<Deed, ()> = Handler::new("desk", "undo", |state, deed| {
    let mut page = state.get(&LEDGER, &deed.name).unwrap_or_default();
    let is_delayed = page.delayed < deed.delays;
    if is_delayed {
        page.delayed += 1
    } else {
        page.lines.push("undo".into())
    }
    state.put(&LEDGER, &deed.name, &page);
    if is_delayed { Err(Failure::retryable("not now").keeping_writes()) } else { Ok(()) }
});
const FILE: Handler<(String, Vec<Note>), ()> = Handler::new("hall", "file", |state, (id, diary)| {
    state.put(&DIARIES, &id, &diary);
    Ok(())
});
pub const WILL: Workflow<Clause, Vec<Note>> = Workflow::new("home", "will");
pub const WORDS: [Signal<u64>; 2] = [Signal::new("no"), Signal::new("yes")];

thread_local! {
    /// A step that is done again gives another, so a diary shows which one it heard of.
    pub static STAMP: Cell<u64> = const { Cell::new(0) };
}

fn enter(state: &mut State, deed: Deed) -> Result<(Deed, u64), Failure> {
    if deed.is_refused {
        return Err(Failure::new("refused"));
    }
    let mut page = state.get(&LEDGER, &deed.name).unwrap_or_default();
    (page.stamp, page.undo) = (STAMP.replace(STAMP.get() + 1), Some(deed.undo));
    page.lines.push("do".into());
    state.put(&LEDGER, &deed.name, &page);
    Ok((deed, page.stamp))
}

#[derive(Clone)]
struct Reader {
    flow: Flow,
    diary: Rc<RefCell<Vec<Note>>>,
    undoable: Rc<RefCell<Vec<String>>>,
    is_next_build: bool,
}

impl Reader {
    fn note(&self, note: Note) {
        self.diary.borrow_mut().push(note);
    }

    async fn act(&self, means: Means, deed: Deed) -> Result<(), Failure> {
        let (flow, key) = (&self.flow, &deed.name);
        if deed.undo == Undo::NamedBefore {
            flow.undo_with(&UNDO, key, &deed);
        }
        let chain = match means {
            Means::Handler => flow.call(&DO, key, &deed),
            Means::AtMostOnce => flow.call(&CHARGE, key, &deed),
            Means::Idempotent => flow.call(&MAIL, key, &deed),
        };
        let chain = if deed.undo == Undo::InChain { chain.undo_with(&UNDO) } else { chain };
        match chain.then(&PASS, key).await {
            Ok((_, stamp)) => {
                self.undoable.borrow_mut().extend((deed.undo != Undo::None).then(|| key.clone()));
                self.note(Note::Did(deed.name, stamp));
                Ok(())
            }
            Err(failure) => {
                if !failure.is_in_doubt() {
                    self.note(Note::Refused(deed.name));
                }
                Err(failure)
            }
        }
    }

    fn read(&self, clause: Clause) -> Pin<Box<dyn Future<Output = Result<(), Failure>>>> {
        let this = self.clone();
        Box::pin(async move {
            let (flow, millis) = (&this.flow, Duration::from_millis);
            let worst = |all: Vec<Result<(), Failure>>| {
                all.into_iter().filter_map(Result::err).min_by_key(|it| !it.is_in_doubt()).map_or(Ok(()), Err)
            };
            match clause {
                Clause::Do(means, deed) => this.act(means, deed).await?,
                Clause::Many(count, deed) => {
                    let deed = |number| Deed { name: format!("{}-{number}", deed.name), ..deed.clone() };
                    worst(flow.join_all((0..count).map(|number| this.act(Means::Handler, deed(number)))).await)?;
                }
                Clause::Sleep(span) => {
                    let before = flow.now().await;
                    flow.sleep(millis(span)).await?;
                    let after = flow.now().await;
                    this.note(Note::Slept(after >= before + millis(span)));
                }
                Clause::Listen(which, span) => {
                    let hear = async {
                        flow.signal(&WORDS[usize::from(which)]).await.map(|it| this.note(Note::Heard(which, it)))
                    };
                    flow.timeout(millis(span), hear).await?;
                }
                Clause::Now => {
                    let now = flow.now().await.duration_since(std::time::UNIX_EPOCH).unwrap();
                    this.note(Note::Time(now.as_micros() as u64));
                }
                Clause::Toss(sides) => this.read(sides[(flow.random().await % 2) as usize].clone()).await?,
                Clause::Each(all) => {
                    for clause in all {
                        this.read(clause).await?;
                    }
                }
                Clause::Join(all) => worst(flow.join_all(all.into_iter().map(|it| this.read(it))).await)?,
                Clause::Race(sides) => {
                    let [left, right] = (*sides).map(|it| this.read(it));
                    let (Either::Left(result) | Either::Right(result)) = flow.race(left, right).await;
                    result?;
                }
                Clause::Timeout(span, clause) => drop(flow.timeout(millis(span), this.read(*clause)).await?),
                Clause::Ignore(clause) => match this.read(*clause).await {
                    Err(failure) if failure.is_in_doubt() => return Err(failure),
                    _ => {}
                },
                Clause::Shield(clause) => Reader { flow: flow.shielded(), ..this.clone() }.read(*clause).await?,
                Clause::Patch(name, sides) => {
                    let name = if name == "a" { "a" } else { "b" };
                    this.read(sides[usize::from(this.is_next_build && flow.patched(name))].clone()).await?;
                }
                Clause::Compensate => {
                    let owed = this.undoable.borrow().clone();
                    this.note(Note::Compensating);
                    flow.compensate().await?;
                    this.note(Note::Compensated(owed));
                }
                Clause::Fail => return Err(Failure::new("failed")),
                Clause::Trip if !this.is_next_build => std::panic::resume_unwind(Box::new("tripped")),
                Clause::Trip => {}
                Clause::Child(id, clause, deed) => {
                    let mut clauses = vec![*clause];
                    if let Some(deed) = deed {
                        flow.undo_with(&UNDO, &deed.name, &deed);
                        clauses.push(Clause::Shield(Box::new(Clause::Do(Means::Handler, deed))));
                    }
                    let result = flow.joining().child(&WILL, &id, &Clause::Each(clauses)).await;
                    this.note(Note::ChildEnded(id, result.is_ok()));
                    result?;
                }
                Clause::Spawn(id, clause) => flow.joining().spawn(&WILL, &id, &clause).await?,
            }
            Ok(())
        })
    }
}

async fn will<const IS_NEXT_BUILD: bool>(flow: Flow, clause: Clause) -> Result<Vec<Note>, Failure> {
    let reader = Reader { flow, diary: Rc::default(), undoable: Rc::default(), is_next_build: IS_NEXT_BUILD };
    let result = reader.read(clause).await;
    let (id, diary) = (reader.flow.id(), reader.diary.take());
    if result.is_err() && diary.len() % 2 == 1 {
        reader.flow.shielded().call(&FILE, id, &(id.into(), diary.clone())).await?;
    }
    result.map(|()| diary)
}

pub fn application<const IS_NEXT_BUILD: bool>(
    world: impl Outside<Deed, bool> + Idempotent<Deed, bool> + Clone,
) -> Application {
    let application = Application::new().workflow(&WILL, will::<IS_NEXT_BUILD>).handler(&DO).handler(&UNDO);
    application.effect(&CHARGE, world.clone()).idempotent_effect(&MAIL, world).handler(&PASS).handler(&FILE)
}
