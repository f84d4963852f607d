//! Generated payers are backed up, lost and restored at random moments, and take other courses afterwards. The bank's
//! ledger then judges what they say: nothing is paid twice or on other terms, no payment goes unreported, and payments
//! go on.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Application, Effect, Failure, Flow, Handler, Idempotent, ListedCall, MILLISECOND, Micros, Outside, Response,
    Restoration, SECOND, Settings, Unclear, Until, Workflow,
};
use tidewater_simulator::{Blueprint, Cluster, Conditions, Dice, narration, value};

use crate::stage;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Shape {
    Loop,
    AllAtOnce,
    Children,
    Successors,
    Continues,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Plan {
    payer: String,
    shape: Shape,
    months: std::ops::Range<u32>,
    pause_ms: u64,
    price: u32,
    /// Some months then cost more, and not the same ones after a restore.
    has_surges: bool,
    is_transfer: bool,
    /// By the runs that this one continues.
    reported: Report,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Payment {
    payer: String,
    run: String,
    month: u32,
    amount: u32,
    reference: u64,
}

/// Each month that the run has tried to pay, with the amount if it was told that it had.
type Report = Vec<(u32, Option<u32>)>;

static PAYER: Workflow<Plan, Report> = Workflow::new("payers", "payer");
static CHECK: Handler<Payment, Payment> = Handler::new("audit", "check", |_, payment| Ok(payment));
static CHARGE: Effect<Payment, bool, bool> = Effect::new("bank", "charge", |_, _, is_paid| Ok(is_paid));
static TRANSFER: Effect<Payment, bool, bool> = Effect::new("bank", "transfer", |_, _, is_paid| Ok(is_paid));

async fn pay(flow: &Flow, plan: &Plan, month: u32) -> (u32, Option<u32>) {
    let reference = flow.random().await;
    let amount = plan.price + u32::from(plan.has_surges && reference.is_multiple_of(3));
    let payment = Payment { payer: plan.payer.clone(), run: flow.id().into(), month, amount, reference };
    let effect = if plan.is_transfer { &TRANSFER } else { &CHARGE };
    let is_paid = flow.chain(&payment).then(&CHECK, &plan.payer).then(effect, &plan.payer).await;
    (month, (is_paid == Ok(true)).then_some(amount))
}

async fn payer(flow: Flow, plan: Plan) -> Result<Report, Failure> {
    let (mut report, months) = (plan.reported.clone(), plan.months.clone());
    for month in months.clone() {
        flow.sleep(Duration::from_millis(plan.pause_ms)).await?;
        match plan.shape {
            Shape::Loop => report.push(pay(&flow, &plan, month).await),
            Shape::AllAtOnce => return Ok(flow.join_all(months.map(|month| pay(&flow, &plan, month))).await),
            Shape::Children => {
                let child = Plan { shape: Shape::Loop, months: month..month + 1, pause_ms: 0, ..plan.clone() };
                report.extend(flow.child(&PAYER, &format!("{}/{month}", plan.payer), &child).await?);
            }
            Shape::Continues => {
                report.push(pay(&flow, &plan, month).await);
                let rest = Plan { months: month + 1..months.end, reported: report, ..plan };
                return flow.continue_as(&PAYER, &rest).await;
            }
            Shape::Successors => {
                let (paid, rest) =
                    (pay(&flow, &plan, month).await, Plan { months: month + 1..months.end, ..plan.clone() });
                flow.spawn(&PAYER, &format!("{}/{}", plan.payer, month + 1), &rest).await?;
                return Ok(vec![paid]);
            }
        }
    }
    Ok(report)
}

#[derive(Default)]
struct Ledger {
    /// With the key of a transfer.
    taken: Vec<(Payment, Option<String>)>,
    closed: BTreeSet<(String, u32)>,
}

/// It knows a charge by its payer and month, and compares nothing else.
#[derive(Clone, Default)]
struct Bank(Arc<Mutex<Ledger>>);

impl Outside<Payment, bool> for Bank {
    async fn call(&self, payment: Payment) -> Result<bool, Unclear> {
        let mut ledger = self.0.lock().unwrap();
        let is_open = !ledger.closed.contains(&(payment.payer.clone(), payment.month));
        ledger.taken.extend(is_open.then_some((payment, None)));
        Ok(is_open)
    }

    async fn resolve(&self, Payment { payer, month, .. }: Payment) -> Result<bool, Unclear> {
        let mut ledger = self.0.lock().unwrap();
        let is_taken = ledger.taken.iter().any(|(it, _)| (&it.payer, it.month) == (&payer, month));
        ledger.closed.extend((!is_taken).then_some((payer, month)));
        Ok(is_taken)
    }
}

impl Idempotent<Payment, bool> for Bank {
    async fn call(&self, key: String, payment: Payment) -> Result<bool, Unclear> {
        let (mut ledger, key) = (self.0.lock().unwrap(), Some(key));
        if ledger.taken.iter().all(|(_, earlier)| *earlier != key) {
            ledger.taken.push((payment, key));
        }
        Ok(true)
    }
}

impl Bank {
    fn application(&self) -> Application {
        let application = Application::new().workflow(&PAYER, payer).handler(&CHECK);
        application.effect(&CHARGE, self.clone()).idempotent_effect(&TRANSFER, self.clone())
    }

    fn taken(&self) -> Vec<(Payment, Option<String>)> {
        self.0.lock().unwrap().taken.clone()
    }
}

/// How the operator lists one payer's calls.
#[derive(Clone, Copy, Debug)]
struct Style {
    has_identities: bool,
    is_whole_log: bool,
    is_under_first_id: bool,
}

fn draw(dice: &mut Dice, number: usize) -> (Plan, Style) {
    let plan = Plan {
        payer: format!("payer-{number}"),
        shape: dice.pick(&[Shape::Loop, Shape::Continues, Shape::AllAtOnce, Shape::Children, Shape::Successors]),
        months: 0..dice.pick(&[1, 3, 12]),
        pause_ms: dice.pick(&[0, 20, 150]),
        price: 100,
        has_surges: dice.chance(0.3),
        is_transfer: dice.chance(0.5),
        reported: vec![],
    };
    // A restore refuses lines that differ and have no identities.
    let has_identities = plan.has_surges || dice.chance(0.5);
    (plan, Style { has_identities, is_whole_log: dice.chance(0.5), is_under_first_id: dice.chance(0.5) })
}

fn list(restoration: &mut Restoration, (payment, key): &(Payment, Option<String>), style: Style) {
    let (input, identity) =
        (format!(r#"{{"amount":{}}}"#, payment.amount), format!(r#"{{"month":{}}}"#, payment.month));
    let effect = if key.is_some() { "bank/transfer" } else { "bank/charge" };
    let call =
        ListedCall { effect, input: &input, identity: style.has_identities.then_some(&identity), key: key.as_deref() };
    let id = if style.is_under_first_id { &payment.payer } else { &payment.run };
    restoration.list_call(("payers/payer", id), call).unwrap();
}

fn run_amid_crashes(cluster: &mut Cluster, dice: &mut Dice, crashes: usize, span: Micros) {
    for _ in 0..crashes {
        cluster.run_for(dice.within(1..=span));
        let node = dice.pick(&cluster.nodes());
        cluster.crash(node);
        cluster.restart(node);
    }
}

/// What all of a payer's runs have reported. `None` if one of them has ended in doubt.
fn report_of(cluster: &mut Cluster, plan: &Plan) -> Option<Report> {
    let successors = (1..12).filter(|_| plan.shape == Shape::Successors).map(|month| format!("{}/{month}", plan.payer));
    let mut report = vec![];
    for id in [plan.payer.clone()].into_iter().chain(successors) {
        match cluster.insist(&PAYER.look(cluster.layout(), &id, Until::Ended)).unwrap() {
            Response::Ended { outcome: Ok(bytes), .. } => report.extend(value::decode::<Report>(&bytes).unwrap()),
            Response::Ended { outcome: Err(failure), .. } if failure.is_in_doubt() => return None,
            Response::NotFound => break,
            other => panic!("{id} has ended as {other:?}"),
        }
    }
    Some(report)
}

/// Gives how many listed payments were reported as paid, and how many payers ended in doubt.
fn lose_and_restore(seed: u64) -> [usize; 2] {
    println!("seed {seed}");
    let (mut dice, bank) = (Dice::new(seed), Bank::default());
    let mut payers: Vec<_> = (0..16).map(|number| draw(&mut dice, number)).collect();
    let mut old = stage::start(bank.application(), Settings::default());
    old.run_for(3 * SECOND);
    let start = |cluster: &mut Cluster, dice: &mut Dice, (plan, _): &(Plan, Style)| {
        cluster.insist(&PAYER.start(cluster.layout(), &plan.payer, plan, Until::Accepted)).unwrap();
        cluster.run_for(dice.within(0..=20 * MILLISECOND));
    };
    payers[..10].iter().for_each(|payer| start(&mut old, &mut dice, payer));
    let before = bank.taken().len();
    let backup = old.back_up(|old| old.run_for(dice.within(0..=5 * MILLISECOND))).unwrap();
    payers[10..].iter().for_each(|payer| start(&mut old, &mut dice, payer));
    old.run_for(dice.within(0..=300 * MILLISECOND));

    let lost = bank.taken();
    let mut restoration = old.restoration(&backup, lost.iter().filter_map(|(_, key)| key.as_deref()));
    for (place, call) in lost.iter().enumerate() {
        let (_, style) = payers.iter().find(|(plan, _)| plan.payer == call.0.payer).unwrap();
        if place >= before || style.is_whole_log {
            list(&mut restoration, call, *style);
        }
    }
    let (layout, settings) = (old.layout().clone(), old.settings().clone());
    let (application, conditions) = (bank.application().into(), Conditions::default());
    let blueprint = Blueprint { seed, layout, application, settings, conditions, narration: narration() };
    let mut new = Cluster::restore(blueprint, &backup, &restoration);
    for payer in &mut payers[10..] {
        match dice.below(4) {
            0 => payer.0.price = 900,
            1 => payer.0.months = 0..0,
            _ => {}
        }
        start(&mut new, &mut dice, payer);
    }
    let crashes = dice.pick(&[0, 3]);
    run_amid_crashes(&mut new, &mut dice, crashes, 300 * MILLISECOND);
    new.run_for(30 * SECOND);

    let mut taken = BTreeMap::new();
    for (payment, _) in bank.taken() {
        let twice = taken.insert((payment.payer.clone(), payment.month), payment.amount);
        assert_eq!(twice, None, "paid twice: {payment:?}");
    }
    let [mut met, mut in_doubt] = [0, 0];
    for (plan, style) in &payers {
        let is_lost = |month| lost[before..].iter().any(|(it, _)| (&it.payer, it.month) == (&plan.payer, month));
        let Some(report) = report_of(&mut new, plan) else {
            let is_same_course = plan.price == 100 && !plan.months.is_empty();
            assert!(
                !is_same_course || !style.has_identities,
                "it asked about all, and is in doubt: {plan:?} {style:?}"
            );
            in_doubt += 1;
            continue;
        };
        for &(month, paid) in report.iter().filter(|(_, paid)| paid.is_some()) {
            assert_eq!(taken.get(&(plan.payer.clone(), month)).copied(), paid, "month {month} of {plan:?} {style:?}");
            met += usize::from(is_lost(month));
        }
        let is_listed_itself = lost[before..].iter().any(|(it, _)| it.run == plan.payer);
        assert!(!(is_listed_itself && report.is_empty()), "a payment has gone unreported: {plan:?} {style:?}");
        // Without a crash, only the chains that were under way in the backup may be closed.
        if style.has_identities && crashes == 0 && plan.shape != Shape::AllAtOnce {
            let unpaid = report.iter().filter(|&&(month, paid)| paid.is_none() && !is_lost(month)).count();
            assert!(unpaid <= 1, "{unpaid} new payments have failed: {plan:?} {style:?}");
        }
    }
    [met, in_doubt]
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn restored_payers_pay_nothing_twice_report_truly_and_go_on_paying() {
    let seeds = 0..if cfg!(feature = "slow") { 200 } else { 5 };
    let [met, in_doubt] = seeds.map(lose_and_restore).fold([0, 0], |sum, one| [sum[0] + one[0], sum[1] + one[1]]);
    assert!(met > 0 && in_doubt > 0, "{met} listed payments were met, and {in_doubt} payers ended in doubt");
}
