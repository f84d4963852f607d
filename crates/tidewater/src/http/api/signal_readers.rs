//! A Rust worker's side of the [check of a signal](super::signal_check).

use serde_json::value::RawValue;
use tidewater_protocol::{Application, Signal, Workflow, application::shorten, value};

use super::{Json, openapi::schema_of, schema::Schema};

const REASON_BYTES: usize = 1 << 10;

/// One exposed signal of one workflow.
#[derive(Clone)]
pub struct SignalReader {
    service: &'static str,
    names: (&'static str, &'static str),
    schema: Schema,
    read: fn(&[u8]) -> Result<(), value::Error>,
}

impl SignalReader {
    /// `None` if the schema says all, as that of a number does.
    pub fn new<Input: Json, Output: Json, V: Json>(
        workflow: &Workflow<Input, Output>,
        signal: &Signal<V>,
    ) -> Option<SignalReader> {
        let schema = schema_of::<V>();
        let is_judged_by_schema = match schema.get("type").and_then(|it| it.as_str()) {
            Some("string") => schema == schema_of::<String>(),
            Some(kind) => !matches!(kind, "object" | "array"),
            None => schema == schema_of::<serde_json::Value>(),
        };
        let (service, names) = (workflow.service(), (workflow.name(), signal.name()));
        (!is_judged_by_schema).then_some(SignalReader {
            service,
            names,
            schema,
            read: |it| value::decode::<V>(it).map(drop),
        })
    }
}

/// Gives each service that has such a signal the handler that an ingress asks.
pub fn add_checks(readers: &[SignalReader], application: Application) -> Application {
    application.services().to_vec().into_iter().fold(application, |application, service| {
        let own = Vec::from_iter(readers.iter().filter(|it| it.service == service).cloned());
        if own.is_empty() { application } else { application.signal_check(service, move |asked| fault_in(asked, &own)) }
    })
}

/// Another schema, or a field that the type lacks, may be another build's.
fn fault_in(asked: &[u8], readers: &[SignalReader]) -> Option<String> {
    let (workflow, signal, schema, sent): (String, String, Schema, &RawValue) = serde_json::from_slice(asked).ok()?;
    let reader = readers.iter().find(|it| it.names == (&*workflow, &*signal) && it.schema == schema)?;
    let error = (reader.read)(sent.get().as_bytes()).err().filter(|it| !it.is_loss())?;
    Some(shorten(error.to_string(), REASON_BYTES))
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use serde_json::json;
    use tidewater_protocol::frames::SIGNAL_CHECK;

    use super::*;

    static BAN: Workflow<(), ()> = Workflow::new("gate", "ban");

    #[test]
    fn a_worker_refuses_only_a_signal_that_its_own_schema_allows_and_its_type_cannot_read() {
        let readers = Vec::from_iter(SignalReader::new(&BAN, &Signal::<Ipv4Addr>::new("host")));
        let fault =
            |schema: &Schema, sent| fault_in(json!(["ban", "host", schema, sent]).to_string().as_bytes(), &readers);
        assert!(fault(&schema_of::<Ipv4Addr>(), "nobody").is_some());
        assert_eq!(fault(&schema_of::<Ipv4Addr>(), "127.0.0.1"), None);
        assert_eq!(fault(&schema_of::<String>(), "nobody"), None);

        let application = add_checks(&readers, Application::new().workflow(&BAN, |_, ()| async { Ok(()) }));
        assert!(application.manifest("", &["gate"]).services["gate"].handlers.contains_key(SIGNAL_CHECK));
    }

    #[test]
    fn a_signal_whose_schema_says_all_is_not_checked() {
        assert!(SignalReader::new(&BAN, &Signal::<String>::new("a")).is_none());
        assert!(SignalReader::new(&BAN, &Signal::<u32>::new("a")).is_none());
        assert!(SignalReader::new(&BAN, &Signal::<serde_json::Value>::new("a")).is_none());
    }
}
