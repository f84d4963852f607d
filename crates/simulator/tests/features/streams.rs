//! Workflows and their calls write to streams, which readers follow. Each story is told of linked code, and of code in a worker.

use tidewater_protocol::{
    Action, Application, Cause, Effect, Event, Failure, Flow, Handler, Idempotent, MILLISECOND, NodeId, Response,
    RunOrder, SECOND, Settings, Shown, Signal, Stream, StreamCursor, StreamEvent, StreamPage, StreamRead, Table, Trace,
    Unclear, Until, Workflow, emit,
};
use tidewater_simulator::{
    Cluster, Reshaped, ShortTurns, Ticket, WorkerPlan, check, generated::GeneratedStories, sweep, value,
};

use crate::stage::{self, Role};

/// Carries out each note that it is sent.
static DIARY: Workflow<(), ()> = Workflow::new("diaries", "diary");
const ADA: Role<(), ()> = Role(DIARY, "ada");
static NOTE: Signal<Note> = Signal::new("note");
static LINES: Stream<String> = Stream::new("lines");

#[derive(Clone, PartialEq, serde::Serialize, serde::Deserialize)]
enum Note {
    Say(String),
    /// Emits a number that a handler has drawn.
    Draw,
    /// A call emits so many lines of so many bytes, and then succeeds or not.
    Dictate(usize, usize, bool),
    Continue,
    End,
}

static LAST: Table<u64> = Table::new("last");
static DRAW: Handler<(), u64> = Handler::new("numbers", "draw", |state, ()| {
    let number = state.get(&LAST, state.key()).unwrap_or(0) + 1;
    state.put(&LAST, state.key(), &number);
    Ok(number)
});
static DICTATE: Effect<(usize, usize, bool), (), ()> =
    Effect::new("model", "dictate", |_, (.., succeeds), ()| succeeds.then_some(()).ok_or(Failure::new("no")));

struct Model;

impl Idempotent<(usize, usize, bool), ()> for Model {
    async fn call(&self, _: String, (lines, bytes, _): (usize, usize, bool)) -> Result<(), Unclear> {
        (0..lines).for_each(|line| emit(&LINES, &format!("{line}{}", " ".repeat(bytes))));
        Ok(())
    }
}

async fn diary(flow: Flow, (): ()) -> Result<(), Failure> {
    loop {
        match flow.signal(&NOTE).await? {
            Note::Say(line) => flow.emit(&LINES, &line),
            Note::Draw => flow.emit(&LINES, &flow.call(&DRAW, "all", &()).await?.to_string()),
            Note::Dictate(lines, bytes, succeeds) => _ = flow.call(&DICTATE, "all", &(lines, bytes, succeeds)).await,
            Note::Continue => return flow.continue_as(&DIARY, &()).await,
            Note::End => return Ok(()),
        }
    }
}

fn tell(settings: Settings, story: fn(&mut Cluster)) {
    let application = || Application::new().workflow(&DIARY, diary).handler(&DRAW).idempotent_effect(&DICTATE, Model);
    let blueprint = || stage::blueprint(application(), settings.clone());
    let workers = WorkerPlan { count: 1, ..WorkerPlan::of(&["diaries", "model"]) };
    for mut cluster in [Cluster::start(blueprint()), Cluster::start_with_workers(blueprint(), workers)] {
        cluster.run_for(5 * SECOND);
        ADA.start(&mut cluster, &());
        story(&mut cluster);
        ADA.order(&mut cluster, RunOrder::Kill);
        cluster.come_to_rest().unwrap();
        assert_eq!(check(&mut cluster), []);
    }
}

fn members_of(cluster: &Cluster, service: &str) -> Vec<NodeId> {
    cluster.members(cluster.layout().service(service).unwrap().shards[0])
}

/// Does not wait for the note to be durable.
fn send(cluster: &mut Cluster, note: Note) {
    let signal = DIARY.signal(cluster.layout(), ADA.1, &NOTE, &cluster.now().to_string(), &note);
    cluster.submit(members_of(cluster, "diaries")[0], signal);
    cluster.run_for(100 * MILLISECOND);
}

fn say(line: &str) -> Note {
    Note::Say(line.into())
}

fn submit(cluster: &mut Cluster, read: StreamRead) -> Ticket {
    cluster.submit(members_of(cluster, "diaries")[0], DIARY.read_stream(cluster.layout(), ADA.1, read))
}

fn page_of(response: Option<&Response>) -> StreamPage {
    let Some(Response::Stream(page)) = response else { panic!("{response:?} is no page") };
    (**page).clone()
}

fn in_words(shown: Vec<Shown>) -> Vec<String> {
    let line = |line: &[u8]| value::decode::<String>(line).unwrap().trim().to_owned();
    let in_words = |shown| match shown {
        Shown::Durable { event: StreamEvent::Item(item), .. } => line(&item),
        Shown::Durable { id, event: StreamEvent::Abort { first } } => format!("abort {}", id - first),
        Shown::Tentative(item) => line(&item) + "?",
        Shown::Gap { .. } => "gap".into(),
        Shown::Retract => "retract".into(),
        Shown::End { has_succeeded } => format!("end {has_succeeded}"),
    };
    shown.into_iter().map(in_words).collect()
}

fn cursor() -> StreamCursor {
    StreamCursor::new(LINES.name().into(), None)
}

/// Until a page is empty or the last.
fn read_on(cluster: &mut Cluster, cursor: &mut StreamCursor) -> Vec<String> {
    let mut shown = vec![];
    loop {
        let page =
            page_of(cluster.insist(&DIARY.read_stream(cluster.layout(), ADA.1, cursor.durable_read())).ok().as_ref());
        let is_last = page.events.is_empty() || page.end.is_some();
        cursor.take_durable(page, &mut shown);
        if is_last {
            return in_words(shown);
        }
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_reader_gets_each_item_once_through_power_cuts_an_eviction_a_continuation_and_the_end() {
    tell(Settings::default(), |cluster| {
        let (mut reader, mut read) = (cursor(), vec![]);
        for note in [say("a"), Note::Draw, Note::Dictate(2, 0, true), Note::Continue, say("b")] {
            send(cluster, note);
            stage::cut_power(cluster);
            cluster.run_for(30 * SECOND);
            read.extend(read_on(cluster, &mut reader));
        }
        send(cluster, Note::End);
        read.extend(read_on(cluster, &mut reader));
        assert_eq!(read, ["a", "1", "0", "1", "b", "end true"]);
        assert_eq!(read_on(cluster, &mut cursor()), read);
    });
}

#[test]
fn a_waiting_reader_gets_an_item_once_the_step_that_it_shows_is_durable() {
    tell(Settings::default(), |cluster| {
        let numbers = members_of(cluster, "numbers");
        numbers.iter().for_each(|&node| cluster.hold_flushes(node));
        let reading = submit(cluster, cursor().durable_read());
        send(cluster, Note::Draw);
        assert_eq!(cluster.response(reading), None);
        numbers.iter().for_each(|&node| cluster.release_flushes(node));
        cluster.run_for(50 * MILLISECOND);
        assert_eq!(page_of(cluster.response(reading)).events.len(), 1);
    });
}

#[test]
fn a_rollback_retracts_a_tentative_item_and_shows_nothing_of_it_to_a_durable_reader() {
    tell(Settings::default(), |cluster| {
        let (numbers, mut reader, mut shown) = (members_of(cluster, "numbers"), cursor(), vec![]);
        numbers.iter().for_each(|&node| cluster.hold_flushes(node));
        let [durable, tentative] =
            [reader.durable_read(), reader.tentative_read().unwrap()].map(|it| submit(cluster, it));
        send(cluster, Note::Draw);
        reader.take_tentative(page_of(cluster.response(tentative)), &mut shown);
        let tentative = submit(cluster, reader.tentative_read().unwrap());
        numbers.iter().for_each(|&node| cluster.crash(node));
        numbers.iter().for_each(|&node| cluster.restart(node));
        cluster.mend_everything();
        assert!(
            cluster
                .run_until(5 * SECOND, |cluster| [durable, tentative].iter().all(|it| cluster.response(*it).is_some()))
        );
        reader.take_tentative(page_of(cluster.response(tentative)), &mut shown);
        assert_eq!(in_words(shown), ["1?", "retract"]);
        let lasting = submit(cluster, reader.durable_read());
        cluster.run_for(SECOND);
        assert_eq!(page_of(cluster.response(durable)), page_of(cluster.response(lasting)));
        assert_eq!(read_on(cluster, &mut reader), ["1"]);
    });
}

#[test]
fn the_items_of_a_call_whose_step_fails_are_aborted() {
    tell(Settings::default(), |cluster| {
        [Note::Dictate(2, 0, false), Note::Dictate(1, 0, true), say("a")]
            .into_iter()
            .for_each(|note| send(cluster, note));
        assert_eq!(read_on(cluster, &mut cursor()), ["0", "1", "abort 2", "0", "a"]);
    });
}

#[test]
fn a_calls_items_are_taken_once_and_before_its_result_though_its_home_is_slow_to_save_them() {
    tell(Settings::default(), |cluster| {
        let (homes, model) = (members_of(cluster, "diaries"), members_of(cluster, "model"));
        model.iter().for_each(|&node| cluster.hold_outside_calls(node));
        send(cluster, Note::Dictate(2, 0, true));
        send(cluster, say("after"));
        homes.iter().for_each(|&node| cluster.hold_flushes(node));
        model.iter().for_each(|&node| cluster.release_outside_calls(node));
        cluster.run_for(400 * MILLISECOND);
        homes.iter().for_each(|&node| cluster.release_flushes(node));
        assert_eq!(read_on(cluster, &mut cursor()), ["0", "1", "after"]);
    });
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_call_may_emit_more_than_a_journal_holds_but_an_item_over_a_mebibyte_aborts_its_try() {
    tell(Settings::default(), |cluster| {
        send(cluster, Note::Dictate(12_000, 100, true));
        send(cluster, Note::Dictate(2, 1 << 20, true));
        cluster.run_for(5 * SECOND);
        let expected = (0..12_000).map(|line| line.to_string()).chain(["abort 0".into()]);
        assert!(read_on(cluster, &mut cursor()).into_iter().eq(expected));
    });
}

/// Its call emits so many lines, evenly over the time that the outside takes.
static SPEECH: Workflow<usize, ()> = Workflow::new("diaries", "speech");

async fn speech(flow: Flow, lines: usize) -> Result<(), Failure> {
    flow.call(&DICTATE, "all", &(lines, 0, true)).await
}

fn begin_speeches(count: usize, lines: usize, outside_takes: u64) -> Cluster {
    let application = Application::new().workflow(&SPEECH, speech).idempotent_effect(&DICTATE, Model);
    let mut cluster = stage::start(application, Settings::default());
    cluster.run_for(5 * SECOND);
    cluster.delay_outside(outside_takes);
    for id in 0..count {
        let start = SPEECH.start(cluster.layout(), &id.to_string(), &lines, Until::Accepted);
        cluster.submit(members_of(&cluster, "diaries")[0], start);
        cluster.run_for(MILLISECOND);
    }
    cluster
}

/// How many items the homes have logged, and in how many actions.
fn logged_items(cluster: &Cluster) -> (usize, usize) {
    let count = |is_sought: fn(&Trace) -> bool| {
        cluster.history().events(0).filter(|(_, event)| matches!(event, Event::Trace(it) if is_sought(it))).count()
    };
    let takes_items = |trace: &Trace| match trace {
        Trace::Acted { action, .. } => matches!(**action, Action::Advance { cause: Cause::Items, .. }),
        _ => false,
    };
    (count(|trace| matches!(trace, Trace::Streamed { .. })), count(takes_items))
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn calls_that_emit_make_room_for_more_before_any_has_ended() {
    let mut cluster = begin_speeches(2_000, 1, 8 * SECOND);
    cluster.run_for(SECOND);
    assert_eq!(logged_items(&cluster).0, 2_000);
}

#[test]
fn a_calls_items_go_one_by_one_to_a_prompt_home_and_together_to_a_late_one() {
    let mut cluster = begin_speeches(1, 1_000, SECOND);
    cluster.run_for(300 * MILLISECOND);
    let (items, actions) = logged_items(&cluster);
    assert!(items > 200 && actions == items, "{items} items in {actions} actions");

    let homes = members_of(&cluster, "diaries");
    homes.iter().for_each(|&node| cluster.hold_flushes(node));
    cluster.run_for(200 * MILLISECOND);
    homes.iter().for_each(|&node| cluster.release_flushes(node));
    cluster.run_for(2 * SECOND);
    let (items, actions) = logged_items(&cluster);
    assert!(items == 1_000 && actions < 900, "{items} items in {actions} actions");
    cluster.come_to_rest().unwrap();
    assert_eq!(check(&mut cluster), []);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_reader_is_told_of_items_that_have_expired_and_ids_go_on_rising() {
    let application = Application::new().workflow(&DIARY, diary).handler(&DRAW).idempotent_effect(&DICTATE, Model);
    let mut cluster = stage::start(application, Settings { retention: 100 * SECOND, ..Settings::default() });
    let (cluster, mut reader) = (&mut cluster, cursor());
    ADA.start(cluster, &());
    for (line, pause) in [("a", 0), ("b", 80), ("c", 80)] {
        send(cluster, say(line));
        cluster.run_for(pause * SECOND);
    }
    assert_eq!(read_on(cluster, &mut reader), ["gap", "c"]);
    cluster.run_for(200 * SECOND);
    send(cluster, say("d"));
    assert_eq!(read_on(cluster, &mut reader), ["gap", "d"]);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn under_faults_a_stream_holds_each_lasting_item_once_in_order_and_shows_none_early() {
    let Some(coverage) = sweep::<GeneratedStories>(0..60) else { return };
    for rare in ["item undone", "try aborted", "run reloaded"] {
        assert!(coverage.count(rare) > 0, "no seed reached `{rare}`");
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn streams_outlast_splits_and_short_turns() {
    sweep::<ShortTurns<Reshaped<GeneratedStories>>>(0..40);
}
