//! Clients ask running workflows, which reply or refuse. Each story is told of linked code, and of code in a worker.

use tidewater_protocol::{
    Answer, Application, Failure, Flow, Handler, MILLISECOND, NodeId, Question, Request, Response, RunOrder, RunState,
    SECOND, Settings, Signal, Table, Workflow,
};
use tidewater_simulator::{Cluster, Reshaped, ShortTurns, WorkerPlan, check, generated::GeneratedTills, sweep, value};

use crate::stage::{self, Role};

/// Gives the last total. Its input is how many questions a run takes before it continues.
static TAB: Workflow<u32, i64> = Workflow::new("tabs", "tab");
const ADA: Role<u32, i64> = Role(TAB, "ada");
static ORDER: Question<i64, i64> = Question::new("order");
static PAID: Signal<()> = Signal::new("paid");

const CLOSE: i64 = 0;
const AWAIT_PAYMENT: i64 = 1_000;
const IGNORE: i64 = 1_001;

static TOTALS: Table<i64> = Table::new("totals");
static ADD: Handler<i64, i64> = Handler::new("bar", "add", |state, amount| {
    let total = state.get(&TOTALS, state.key()).unwrap_or(0) + amount;
    state.put(&TOTALS, state.key(), &total);
    if total > 100 { Err(Failure::new("over the limit")) } else { Ok(total) }
});

/// It refuses amounts below `LEAST`, skips other negative ones, and multiplies its replies by `SCALE`.
async fn tab<const LEAST: i64, const SCALE: i64>(flow: Flow, questions: u32) -> Result<i64, Failure> {
    for _ in 0..questions {
        let asked = flow.question(&ORDER).await?;
        match asked.value {
            IGNORE => {}
            AWAIT_PAYMENT => flow.signal(&PAID).await.map(|()| asked.reply(&0))?,
            CLOSE => return flow.call(&ADD, "all", &0).await.inspect(|total| asked.reply(total)),
            amount if amount < LEAST => asked.refuse("too little"),
            ..0 => asked.reply(&0),
            amount => match flow.call(&ADD, "all", &amount).await {
                Ok(total) => asked.reply(&(total * SCALE)),
                Err(failure) => asked.refuse(failure),
            },
        }
    }
    flow.continue_as(&TAB, &questions).await
}

fn build<const LEAST: i64, const SCALE: i64>() -> Application {
    Application::new().workflow(&TAB, tab::<LEAST, SCALE>).handler(&ADD)
}

/// `ADA` continues after so many questions.
fn tell(questions: u32, story: fn(&mut Cluster)) {
    let blueprint = || stage::blueprint(build::<1, 1>(), Settings::default());
    let workers = WorkerPlan { count: 1, ..WorkerPlan::of(&["tabs"]) };
    for mut cluster in [Cluster::start(blueprint()), Cluster::start_with_workers(blueprint(), workers)] {
        cluster.run_for(5 * SECOND);
        ADA.start(&mut cluster, &questions);
        story(&mut cluster);
        ADA.order(&mut cluster, RunOrder::Kill);
        cluster.come_to_rest().unwrap();
        let is_planned_pause = |what: &str| what.contains("answers question") || what.contains("refusal of question");
        assert_eq!(Vec::from_iter(check(&mut cluster).into_iter().filter(|it| !is_planned_pause(&it.what))), []);
    }
}

fn question(cluster: &Cluster, id: &str, amount: i64) -> Request {
    TAB.ask(cluster.layout(), ADA.1, &ORDER, id, &amount)
}

fn ask(cluster: &mut Cluster, id: &str, amount: i64) -> Response {
    cluster.insist(&question(cluster, id, amount)).unwrap()
}

fn reply(total: i64) -> Response {
    Response::Answered(Answer::Replied(value::encode(&total).unwrap()))
}

fn refusal(reason: &str) -> Response {
    Response::Answered(Answer::Refused(reason.into()))
}

fn is_unanswered(response: &Response) -> bool {
    matches!(response, Response::Answered(Answer::Unanswered(_)))
}

fn members_of(cluster: &Cluster, service: &str) -> Vec<NodeId> {
    cluster.members(cluster.layout().service(service).unwrap().shards[0])
}

fn deploy(cluster: &mut Cluster, application: Application) {
    let workers = cluster.workers();
    workers.iter().for_each(|&worker| cluster.kill_worker(worker));
    cluster.deploy(application);
    workers.iter().for_each(|_| _ = cluster.start_worker("new"));
    stage::cut_power(cluster);
    cluster.run_for(5 * SECOND);
}

#[test]
fn a_question_id_keeps_its_answer_through_a_power_cut_a_continuation_and_the_end() {
    tell(3, |cluster| {
        let answers = [
            (60, reply(60)),
            (-1, refusal("too little")),
            (50, refusal("over the limit")),
            (7, reply(67)),
            (CLOSE, reply(67)),
        ];
        for asked in 1..=answers.len() {
            for (id, (amount, answer)) in answers[..asked].iter().enumerate() {
                assert_eq!(ask(cluster, &id.to_string(), *amount), *answer);
            }
            stage::cut_power(cluster);
        }
        assert_eq!(ADA.result(cluster), Ok(67));
        assert_eq!(ask(cluster, "4", CLOSE), reply(67));
        assert_eq!(ask(cluster, "0", 61), Response::SignalIdTaken(value::encode(&60).unwrap()));
        assert!(matches!(ask(cluster, "late", 1), Response::Ended { leftovers: None, .. }));
    });
}

#[test]
fn a_question_its_step_and_its_answer_take_no_longer_than_a_signal_and_one_round_of_steps() {
    tell(100, |cluster| {
        let mut time = |request: &dyn Fn(&Cluster, &str) -> Request| {
            let began = cluster.now();
            for id in 0..20 {
                let ticket = cluster.submit(cluster.nodes()[0], request(cluster, &id.to_string()));
                assert!(cluster.run_until(SECOND, |cluster| cluster.response(ticket).is_some()));
            }
            cluster.now() - began
        };
        let one_flush = time(&|cluster, id| TAB.signal(cluster.layout(), ADA.1, &PAID, id, &()));
        let asking = time(&|cluster, id| question(cluster, id, 1));
        assert!(asking < one_flush * 3 / 2, "questions took {asking} µs, and signals {one_flush}");
    });
}

#[test]
fn an_answer_waits_until_the_step_that_it_shows_is_durable() {
    tell(100, |cluster| {
        let bar = members_of(cluster, "bar");
        bar.iter().for_each(|&node| cluster.hold_flushes(node));
        let asked = cluster.submit(members_of(cluster, "tabs")[0], question(cluster, "a", 5));
        cluster.run_for(200 * MILLISECOND);
        assert_eq!(cluster.response(asked), None);
        bar.iter().for_each(|&node| cluster.release_flushes(node));
        cluster.run_for(200 * MILLISECOND);
        assert_eq!(cluster.response(asked), Some(&reply(5)));
    });
}

#[test]
fn an_answer_that_a_rollback_takes_is_never_sent_and_its_client_gets_the_next() {
    tell(100, |cluster| {
        let (bar, lost_total) = (members_of(cluster, "bar"), 20 + 5);
        let other = Role(TAB, "bo");
        other.start(cluster, &100);
        bar.iter().for_each(|&node| cluster.hold_flushes(node));
        let ingress = members_of(cluster, "tabs")[0];
        cluster.submit(ingress, TAB.ask(cluster.layout(), other.1, &ORDER, "a", &20));
        cluster.run_for(50 * MILLISECOND);
        let asked = cluster.submit(ingress, question(cluster, "a", 5));
        cluster.run_for(50 * MILLISECOND);
        cluster.submit(ingress, TAB.order(cluster.layout(), other.1, RunOrder::Kill));
        bar.iter().for_each(|&node| cluster.crash(node));
        bar.iter().for_each(|&node| cluster.restart(node));
        cluster.mend_everything();
        cluster.run_for(4 * SECOND);
        let told = cluster.response(asked).cloned().filter(|it| matches!(it, Response::Answered(_)));
        let lasting = ask(cluster, "a", 5);
        assert!(told.is_none_or(|told| told == lasting) && [reply(5), reply(lost_total)].contains(&lasting));
        other.order(cluster, RunOrder::Kill);
    });
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_client_that_waits_while_its_run_is_evicted_gets_the_answer_when_that_comes() {
    tell(100, |cluster| {
        cluster.submit(cluster.nodes()[0], question(cluster, "a", AWAIT_PAYMENT));
        cluster.run_for(60 * SECOND);
        let asked = cluster.submit(cluster.nodes()[0], question(cluster, "a", AWAIT_PAYMENT));
        cluster.run_for(3 * SECOND);
        assert_eq!(cluster.response(asked), None);
        assert_eq!(cluster.insist(&TAB.signal(cluster.layout(), ADA.1, &PAID, "p", &())), Ok(Response::Done));
        cluster.run_for(100 * MILLISECOND);
        assert_eq!(cluster.response(asked), Some(&reply(0)));
    });
}

#[test]
fn a_question_that_is_taken_is_unanswered_once_its_run_continues_or_is_cancelled() {
    tell(1, |cluster| {
        assert!(is_unanswered(&ask(cluster, "ignored", IGNORE)));
        let [taken, unread] = [("taken", AWAIT_PAYMENT), ("unread", 5)].map(|(id, amount)| {
            let ticket = cluster.submit(cluster.nodes()[0], question(cluster, id, amount));
            cluster.run_for(100 * MILLISECOND);
            ticket
        });
        ADA.order(cluster, RunOrder::Cancel);
        cluster.run_for(100 * MILLISECOND);
        assert!(cluster.response(taken).is_some_and(is_unanswered));
        assert!(matches!(cluster.response(unread), Some(Response::Ended { .. })));
    });
}

#[test]
fn a_question_that_the_code_cannot_read_is_refused_and_the_run_goes_on() {
    tell(100, |cluster| {
        let other_type = Question::<String, i64>::new("order");
        let response = cluster.insist(&TAB.ask(cluster.layout(), ADA.1, &other_type, "a", &"five".into())).unwrap();
        assert!(matches!(response, Response::Answered(Answer::Refused(why)) if why.contains("malformed")));
        assert_eq!(ask(cluster, "b", 5), reply(5));
    });
}

#[test]
fn a_new_build_repeats_the_old_builds_reply_and_pauses_if_it_would_have_refused() {
    tell(100, |cluster| {
        assert_eq!(ask(cluster, "a", 5), reply(5));
        deploy(cluster, build::<1, 10>());
        assert_eq!([ask(cluster, "a", 5), ask(cluster, "b", -5)], [reply(5), refusal("too little")]);
        assert_eq!(ask(cluster, "c", 1), reply(60));
        deploy(cluster, build::<-10, 1>());
        cluster.submit(cluster.nodes()[0], question(cluster, "d", 1));
        cluster.run_for(SECOND);
        assert!(matches!(ADA.describe(cluster).state, RunState::Paused { .. }));
        assert_eq!(ask(cluster, "b", -5), refusal("too little"));
        deploy(cluster, build::<1, 1>());
        assert_eq!(ask(cluster, "d", 1), reply(7));
    });
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn under_faults_each_question_has_one_answer_that_is_true_and_never_early() {
    let Some(coverage) = sweep::<GeneratedTills>(0..60) else { return };
    let rare_paths = [
        "answer undone",
        "question replied to",
        "question refused",
        "question left unanswered",
        "question came too late",
    ];
    for rare in rare_paths {
        assert!(coverage.count(rare) > 0, "no seed reached `{rare}`");
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn answers_outlast_splits_and_short_turns() {
    sweep::<ShortTurns<Reshaped<GeneratedTills>>>(0..40);
}
