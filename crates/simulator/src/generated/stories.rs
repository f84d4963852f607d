//! Workflows made up from the seed that write to a stream: from their code, and from calls that fail, are tried again, lose
//! races and run side by side, through sleeps and `continue_as`.
//!
//! A workflow returns the words that its stream should hold. Those are numbers that differ after a rollback, and in each try of a
//! call. A reader that drops what is aborted must be left with just them.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Application, Effect, Failure, Flow, Handler, Idempotent, Layout, ReadMode, Request, Response, Retry, RunOrder,
    Shown, Stream, StreamCursor, StreamEvent, StreamRead, Table, Unclear, Until, Workflow, emit, value,
};

use crate::{Cluster, Dice, Endings, Promise, Violation, Workload};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Part {
    /// The code emits a number that a handler has drawn, so many times.
    Draw(usize),
    /// A call emits so many words.
    Dictate(u64),
    /// The same, while another call writes to the other stream.
    DictateTwice(u64),
    /// A call to the other stream is given up after so many milliseconds, and goes on unawaited.
    Interrupt(u64),
    Sleep(u64),
    Continue,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Story {
    /// Last first.
    parts: Vec<Part>,
    words: Vec<u64>,
}

static STORY: Workflow<Story, Vec<u64>> = Workflow::new("stories", "story");
/// Awaits a story as its child, so that the start of a run that has emitted can be discarded.
static BOOK: Workflow<Story, Vec<u64>> = Workflow::new("books", "book");
static WORDS: Stream<u64> = Stream::new("words");
static ASIDES: Stream<u64> = Stream::new("asides");

static LAST: Table<u64> = Table::new("last");
static DRAW: Handler<(), u64> = Handler::new("numbers", "draw", |state, ()| {
    let number = state.get(&LAST, state.key()).unwrap_or(0) + 1;
    state.put(&LAST, state.key(), &number);
    Ok(number)
});

/// Takes how many words, and whether they are asides. The model answers with the words, unless it is busy.
static DICTATE: Effect<(u64, bool), Option<Vec<u64>>, Vec<u64>> =
    Effect::new("model", "dictate", |_, _, words| words.ok_or_else(|| Failure::retryable("busy")));

/// Counts its tries. Some break off, and some are refused at their end.
struct Model(Arc<AtomicU64>);

impl Idempotent<(u64, bool), Option<Vec<u64>>> for Model {
    async fn call(&self, _: String, (count, is_aside): (u64, bool)) -> Result<Option<Vec<u64>>, Unclear> {
        let number = self.0.fetch_add(1, Relaxed) + 1;
        let words = Vec::from_iter((0..count).map(|place| number * 1_000 + place));
        let (said, answer) = match number % 7 {
            2 => (words.len() / 2, Err(Unclear)),
            5 => (words.len(), Ok(None)),
            _ => (words.len(), Ok(Some(words.clone()))),
        };
        words[..said].iter().for_each(|word| emit(if is_aside { &ASIDES } else { &WORDS }, word));
        answer
    }
}

async fn story(flow: Flow, mut story: Story) -> Result<Vec<u64>, Failure> {
    let retry = Retry { first_pause: Duration::from_millis(5), ..Retry::forever() };
    let dictate = |input| {
        flow.retry(retry, {
            let flow = flow.clone();
            move || flow.call(&DICTATE, flow.id(), &input)
        })
    };
    while let Some(part) = story.parts.pop() {
        match part {
            Part::Draw(times) => {
                let drawn = vec![flow.call(&DRAW, "all", &()).await?; times];
                drawn.iter().for_each(|word| flow.emit(&WORDS, word));
                story.words.extend(drawn);
            }
            Part::Dictate(count) => story.words.extend(dictate((count, false)).await?),
            Part::DictateTwice(count) => {
                story.words.extend(flow.join(dictate((count, false)), dictate((count, true))).await.0?);
            }
            Part::Interrupt(millis) => _ = flow.timeout(Duration::from_millis(millis), dictate((3, true))).await?,
            Part::Sleep(millis) => flow.sleep(Duration::from_millis(millis)).await?,
            Part::Continue => return flow.continue_as(&STORY, &story).await,
        }
    }
    Ok(story.words)
}

async fn book(flow: Flow, story: Story) -> Result<Vec<u64>, Failure> {
    flow.child(&STORY, &flow.id().replace('b', "s"), &story).await
}

fn draw_part(dice: &mut Dice) -> Part {
    match dice.below(10) {
        0..3 => Part::Draw(1 + dice.below(3)),
        3..6 => Part::Dictate(dice.within(1..=6)),
        6 => Part::DictateTwice(dice.within(1..=6)),
        7 => Part::Interrupt(dice.magnitude(0..=50)),
        8 => Part::Sleep(dice.magnitude(1..=1_500)),
        _ => Part::Continue,
    }
}

#[derive(Default)]
pub struct GeneratedStories {
    started: usize,
    tries: Arc<AtomicU64>,
}

impl Workload for GeneratedStories {
    const RUNS_IN_WORKERS: bool = true;

    fn new(_: &mut Dice) -> GeneratedStories {
        GeneratedStories::default()
    }

    fn application(&self) -> Application {
        let workflows = Application::new().workflow(&STORY, story).workflow(&BOOK, book);
        workflows.handler(&DRAW).idempotent_effect(&DICTATE, Model(self.tries.clone()))
    }

    fn longest_sleep(&self) -> Duration {
        Duration::from_secs(15)
    }

    fn next_request(&mut self, dice: &mut Dice, layout: &Layout) -> Request {
        let recent = format!("s{}", self.started.saturating_sub(dice.pick(&[0, 0, 0, 1, 2])));
        match dice.below(30) {
            0 => STORY.order(layout, &recent, dice.pick(&[&RunOrder::Cancel, &RunOrder::Kill]).clone()),
            1..10 => {
                self.started += 1;
                let story = Story { parts: (0..dice.within(1..=7)).map(|_| draw_part(dice)).collect(), words: vec![] };
                let (workflow, letter) = dice.pick(&[(&STORY, 's'), (&STORY, 's'), (&BOOK, 'b')]);
                workflow.start(layout, &format!("{letter}{}", self.started), &story, Until::Accepted)
            }
            _ => {
                let stream = dice.pick(&[WORDS.name(), WORDS.name(), ASIDES.name()]).into();
                let mode = dice.pick(&[ReadMode::Durable, ReadMode::Durable, ReadMode::Tentative { after: None }]);
                STORY.read_stream(layout, &recent, StreamRead { stream, from: 0, mode })
            }
        }
    }

    fn audit(&self, cluster: &mut Cluster, endings: &Endings) -> Result<(), Violation> {
        for (id, ending) in endings.iter().filter(|(id, _)| id.starts_with('s')) {
            let read = read_to_the_end(cluster, id)?;
            let Ok(output) = ending else { continue };
            if value::decode::<Vec<u64>>(output).expect("it is the workflow's output") != read {
                return Err(
                    Promise::ApplicationRule.broken(format!("`{id}` gave {output:?}, and its reader has {read:?}"))
                );
            }
        }
        Ok(())
    }
}

/// The words that are not aborted.
fn read_to_the_end(cluster: &mut Cluster, run: &str) -> Result<Vec<u64>, Violation> {
    let (mut cursor, mut shown, mut words) = (StreamCursor::new(WORDS.name().into(), None), vec![], vec![]);
    while !matches!(shown.last(), Some(Shown::End { .. })) {
        match cluster.insist(&STORY.read_stream(cluster.layout(), run, cursor.durable_read()))? {
            Response::Stream(page) if page.end.is_some() || !page.events.is_empty() => {
                cursor.take_durable(*page, &mut shown)
            }
            other => return Err(Promise::ApplicationRule.broken(format!("`{run}` has ended, and gives {other:?}"))),
        }
    }
    for shown in shown {
        match shown {
            Shown::Durable { id, event: StreamEvent::Item(word) } => {
                words.push((id, value::decode(&word).expect("it is a word")));
            }
            Shown::Durable { event: StreamEvent::Abort { first }, .. } => {
                cluster.coverage.mark("try aborted");
                words.retain(|(id, _)| *id < first);
            }
            _ => {}
        }
    }
    Ok(words.into_iter().map(|(_, word)| word).collect())
}
