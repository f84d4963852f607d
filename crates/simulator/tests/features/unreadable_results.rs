//! A child that has succeeded is never reported as failed, though its parent cannot read what it returned. Nor is a signal lost so.

use tidewater_protocol::{Application, Failure, Flow, RunState, SECOND, Settings, Signal, Value, Workflow};

use crate::stage::{self, Role};

static PARENT: Workflow<(), ()> = Workflow::new("home", "parent");
static CHILD: Workflow<(), u32> = Workflow::new("home", "child");

fn build_that_expects<Output: Value>() -> Application {
    async fn parent<Output: Value>(flow: Flow, (): ()) -> Result<(), Failure> {
        flow.child(&Workflow::<(), Output>::new("home", "child"), "child", &()).await.map(drop)
    }
    Application::new().workflow(&PARENT, parent::<Output>).workflow(&CHILD, |_, ()| async { Ok(7) })
}

#[test]
fn a_parent_that_cannot_read_its_childs_result_waits_for_a_build_that_can() {
    let (mut cluster, run) = (stage::start(build_that_expects::<bool>(), Settings::default()), Role(PARENT, "one"));
    run.start(&mut cluster, &());
    cluster.run_for(SECOND);
    let state = run.describe(&mut cluster).state;
    assert!(matches!(&state, RunState::Paused { why } if why.starts_with("step 0 has succeeded")), "{state:?}");

    cluster.deploy(build_that_expects::<u32>());
    stage::cut_power(&mut cluster);
    assert_eq!(run.result(&mut cluster), Ok(()));
}

static LOAN: Workflow<(), bool> = Workflow::new("home", "loan");
static OPEN: Signal<()> = Signal::new("open");
static APPROVAL: Signal<u32> = Signal::new("approval");

fn bank_that_expects<Approval: Value>() -> Application {
    async fn loan<Approval: Value>(flow: Flow, (): ()) -> Result<bool, Failure> {
        flow.signal(&OPEN).await?;
        Ok(flow.signal(&Signal::<Approval>::new("approval")).await.is_ok())
    }
    Application::new().workflow(&LOAN, loan::<Approval>)
}

#[test]
fn a_signal_that_a_later_build_cannot_read_waits_for_one_that_can() {
    let (mut cluster, run) = (stage::start(bank_that_expects::<u32>(), Settings::default()), Role(LOAN, "one"));
    run.start(&mut cluster, &());
    cluster.insist(&LOAN.signal(cluster.layout(), "one", &APPROVAL, "1", &7)).unwrap();
    cluster.deploy(bank_that_expects::<String>());
    stage::cut_power(&mut cluster);
    cluster.insist(&LOAN.signal(cluster.layout(), "one", &OPEN, "1", &())).unwrap();
    cluster.run_for(SECOND);

    cluster.deploy(bank_that_expects::<u32>());
    stage::cut_power(&mut cluster);
    assert_eq!(run.result(&mut cluster), Ok(true), "the approval was dropped");
}
