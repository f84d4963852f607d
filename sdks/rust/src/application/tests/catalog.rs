use rustc_hash::FxHashMap;

use crate::{Application, Effect, Handler, HandlerId, Idempotent, Unclear, Workflow, catalog::*, codec};

static ORDER: Workflow<(), ()> = Workflow::new("shop", "order");
static HOLD: Handler<(), ()> = Handler::new("stock", "hold", |_, ()| Ok(()));
static MAIL: Effect<(), (), ()> = Effect::new("post", "mail", |_, (), ()| Ok(()));

struct Mailer;

impl Idempotent<(), ()> for Mailer {
    async fn call(&self, _: String, (): ()) -> Result<(), Unclear> {
        Ok(())
    }

    fn attempts(&self) -> Option<u32> {
        Some(3)
    }
}

#[test]
fn a_catalog_that_was_sent_as_bytes_knows_what_its_application_declared() {
    let application = Application::new().workflow(&ORDER, |_, ()| async { Ok(()) }).handler(&HOLD);
    let bytes = codec::encode(&**application.idempotent_effect(&MAIL, Mailer).catalog());
    let catalog: Catalog = codec::decode(&bytes).unwrap();
    assert_eq!(catalog.name_of(HOLD.id()), "stock/hold");
    assert_eq!([catalog.runs_workflows("shop"), catalog.runs_workflows("stock")], [true, false]);
    assert_eq!((catalog.effects(), catalog.kind_of(MAIL.id())), (vec![MAIL.id()], Some(StepKind::Idempotent)));
    assert_eq!([2, 3].map(|made| catalog.call_limits(MAIL.id()).allows_more_than(made)), [true, false]);

    let reordered = Application::new().idempotent_effect(&MAIL, Mailer).handler(&HOLD);
    assert_eq!(codec::encode(&**reordered.workflow(&ORDER, |_, ()| async { Ok(()) }).catalog()), bytes);
}

#[test]
fn a_catalog_with_two_steps_of_one_id_is_refused() {
    let twice = [StepKind::Handler, StepKind::Workflow].map(|kind| Declaration::new("shop", "order", kind));
    assert!(codec::decode::<Catalog>(&codec::encode(&(&twice[..], None::<Limits>))).is_err());
}

fn shop() -> Application {
    Application::new().workflow(&ORDER, |_, ()| async { Ok(()) }).handler(&HOLD).idempotent_effect(&MAIL, Mailer)
}

#[test]
fn an_applications_manifest_declares_the_same_as_making_it_remote_does() {
    let manifest = shop().manifest("one", shop().services());
    let declared = shop().all_remote().catalog().clone();
    assert_eq!(Application::new().catalog().with_manifest(&manifest).unwrap(), *declared);
    assert_eq!(declared.with_manifest(&manifest).unwrap(), *declared);
}

#[test]
fn a_service_that_is_declared_remote_keeps_its_names_and_leaves_the_others_linked() {
    let catalog = shop().remote(&["stock"]).catalog().clone();
    assert_eq!([HOLD.id(), MAIL.id()].map(|id| catalog.is_remote(id)), [true, false]);
    assert_eq!(catalog.remote(HOLD.id()).unwrap().name, "stock/hold");
    assert_eq!(["stock/hold", "stock/free", "stock"].map(|name| catalog.id_of(name)), [Some(HOLD.id()), None, None]);
    assert!(catalog.has_remote() && !shop().catalog().has_remote());
}

#[test]
fn a_manifest_cannot_claim_a_linked_service_or_change_a_kind_or_reuse_an_id() {
    let catalog = shop().remote(&["stock"]).catalog().clone();
    let refusal = |service: &str, like: &str, handlers: &[&str]| {
        let mut manifest = shop().manifest("two", &[like]);
        let mut described = manifest.services.remove(like).unwrap();
        let handler = shop().catalog().manifest_of("stock").handlers.remove("hold").unwrap();
        described.handlers = handlers.iter().map(|&name| (name.into(), handler.clone())).collect();
        described.workflows = described.workflows.into_values().map(|it| ("hold".into(), it)).collect();
        manifest.services.insert(service.into(), described);
        catalog.with_manifest(&manifest).unwrap_err().to_string()
    };
    assert!(refusal("post", "post", &[]).starts_with("service `post` is linked"));
    assert!(refusal("stock", "shop", &[]).contains("`stock/hold` as a handler, and this worker has it as a workflow"));
    assert!(refusal("coordinator", "stock", &["hold"]).contains("the cluster's own"));
    assert!(refusal("stock", "stock", &["a/b"]).contains("cannot be a name"));

    let mut seen = FxHashMap::default();
    let name = |number: u64| format!("step-{:x}", number.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let twins = (0..).find_map(|new| Some([seen.insert(HandlerId::of("stock", &name(new)), new)?, new])).unwrap();
    assert!(refusal("stock", "stock", &[&name(twins[0]), &name(twins[1])]).contains("has the same id as"));
}
