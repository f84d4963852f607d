//! A run that awaits its chains in turn must leave the rare parts of its state unallocated.

use std::sync::Arc;

use crate::{Application, ChainResult, Failure, Flow, Handler, Layout, ShardId, Workflow, visit::Errand};

static HOLD: Handler<u8, u8> = Handler::new("shop", "hold", |_, count| Ok(count));
static FREE: Handler<u8, ()> = Handler::new("shop", "free", |_, _| Ok(()));
static ORDER: Workflow<u8, u8> = Workflow::new("shop", "order");

async fn order(flow: Flow, count: u8) -> Result<u8, Failure> {
    flow.label("status", "holding");
    let held = flow.chain(&count).then(&HOLD, "a").undo_with(&FREE).then(&HOLD, "b").await?;
    flow.call(&HOLD, "c", &held).await
}

#[test]
fn run_of_plain_chains_allocates_no_rare_state() {
    let application = Application::new().handler(&HOLD).handler(&FREE).workflow(&ORDER, order);
    let (catalog, machines) = (application.catalog(), ["a", "b", "c"].map(String::from));
    let manifest = application.manifest("a-build", &["shop"]);
    let layout = Layout::plan(&machines, &[]).unwrap().with_manifest(&manifest, &Arc::default(), &Default::default());
    let errand = Errand { shard: ShardId(1), code: ORDER.id, subject: 0, class: 0 };
    let mut run = application.code().execution(errand, "one", "1".into(), &Arc::new(layout.unwrap())).unwrap();
    for succeeded in [2, 1] {
        assert_eq!(run.advance(catalog), Ok(None));
        assert!(run.next_due().is_none() && run.take_fresh_patches().is_empty());
        let (position, command) = run.take_commands().pop().unwrap();
        let result = ChainResult { succeeded, bytes_handed_on: 0, last: HOLD.id, outcome: Ok("2".into()) };
        run.deliver(position, &command, result);
    }
    assert_eq!(run.advance(catalog), Ok(Some(Ok("2".into()))));
    assert_eq!(run.leftovers(true, catalog), Default::default());
    let exchange = run.flow.exchange();
    assert!(exchange.rare.is_unused() && exchange.inbox.is_unused());
    assert!(exchange.debts.rare.is_unused() && exchange.ledger.rare.is_unused());
}
