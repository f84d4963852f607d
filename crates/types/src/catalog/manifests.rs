//! Converting between a catalog and workers' manifests, and the rules that a manifest must meet.

use std::{collections::BTreeMap, num::NonZeroU32, sync::Arc, time::Duration};

use tidewater_worker_protocol::{
    EffectKind, EffectManifest, HandlerManifest, Manifest, ServiceManifest, WorkflowManifest,
};

use super::{
    CallLimits, Catalog, Collision, Declaration, Remote, StepKind,
    serial::{check_orders, limits_with_orders, order_parts},
};
use crate::{HandlerId, Layout, LayoutError};

/// Why a worker's manifest is refused. Sending it again would not help.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum ManifestError {
    #[error("{0:?} cannot be a name; use 1 to 64 letters, digits, `.`, `_` or `-`, with no dot in front")]
    BadName(String),
    #[error("a service cannot be named `coordinator`, which is the cluster's own; rename it")]
    Reserved,
    #[error("service `{0}` is linked into the nodes; rename it, or first roll out nodes that declare it remote")]
    Linked(String),
    #[error("the cluster knows `{name}` as {known}, and this worker has it as {new}; give the new one another name")]
    OtherKind { name: String, known: &'static str, new: &'static str },
    #[error("`{workflow}` cannot be serial by `{field}`: {why}")]
    BadOrder { workflow: String, field: String, why: String },
    #[error(transparent)]
    Collision(#[from] Collision),
    #[error(
        "service `{service}` would have {shards} shards, and a worker may add {most}; ask for fewer, and `grow` later"
    )]
    TooManyShards { service: String, shards: usize, most: usize },
    #[error("the cluster's manifests would take {bytes} bytes, and may take {most}; give smaller schemas")]
    TooLarge { bytes: usize, most: usize },
    #[error(
        "service `{0}` is new, and every node of this cluster is dedicated to another; declare it remote in the nodes' \
         build, and add it with `grow`"
    )]
    NoSharedNodes(String),
    #[error(transparent)]
    Layout(#[from] LayoutError),
}

impl Catalog {
    /// This catalog with a worker's code in it. Names that the manifest lacks stay, since runs under way may need them.
    pub fn with_manifest(&self, manifest: &Manifest) -> Result<Catalog, ManifestError> {
        let mut catalog = self.clone();
        manifest.services.iter().try_for_each(|(name, service)| catalog.merge(name, service))?;
        Ok(catalog)
    }

    /// A build's own catalog, with the manifests that the layout stores. Where the two disagree, the build is right.
    pub fn with_layout(self: &Arc<Self>, layout: &Layout) -> Arc<Catalog> {
        let mut catalog = self.clone();
        for (service, stored) in layout.manifests.iter().filter(|(service, _)| !self.is_linked_service(service)) {
            let declarations = stored.parts().into_iter().flat_map(|part| declarations(service, part));
            declarations.for_each(|declaration| _ = Arc::make_mut(&mut catalog).redeclare(declaration));
            let limits = stored.parts().into_iter().flat_map(limits_with_orders).collect();
            Arc::make_mut(&mut catalog).set_limits_in(service, &limits);
        }
        if !layout.shared_shards.shards.is_empty() {
            let prefixes = catalog.declarations.iter().map(|(&id, it)| (id, layout.row_prefix(&it.service))).collect();
            Arc::make_mut(&mut catalog).row_prefixes = prefixes;
        }
        catalog
    }

    fn merge(&mut self, service: &str, manifest: &ServiceManifest) -> Result<(), ManifestError> {
        check_name(service)?;
        if service == "coordinator" {
            return Err(ManifestError::Reserved);
        } else if self.is_linked_service(service) {
            return Err(ManifestError::Linked(service.into()));
        }
        let signals_and_views = manifest.workflows.values().flat_map(|it| it.signals.keys().chain(it.views.keys()));
        let questions_and_streams =
            manifest.workflows.values().flat_map(|it| it.questions.keys().chain(it.streams.keys()));
        signals_and_views
            .chain(questions_and_streams)
            .chain(manifest.limits.keys())
            .try_for_each(|name| check_name(name))?;
        check_orders(service, manifest)?;
        self.set_limits_in(service, &limits_with_orders(manifest));
        declarations(service, manifest).try_for_each(|declaration| self.redeclare(declaration))
    }

    fn redeclare(&mut self, new: Declaration) -> Result<(), ManifestError> {
        check_name(&new.name)?;
        let known = self.declarations.get_mut(&HandlerId::of(&new.service, &new.name));
        match known.filter(|known| (&known.service, &known.name) == (&new.service, &new.name)) {
            Some(known) if known.kind != new.kind => {
                let (known, name, new) = (known.kind.in_words(), new.full_name(), new.kind.in_words());
                return Err(ManifestError::OtherKind { name, known, new });
            }
            // Only an `Application` can declare that answer.
            Some(known) => *known = Declaration { answer_to_other_terms: known.answer_to_other_terms.take(), ..new },
            None => _ = self.declare(new)?,
        }
        Ok(())
    }

    /// What a worker that has this service's code says of it. Nothing is exposed, and every schema allows any value.
    pub fn manifest_of(&self, service: &str) -> ServiceManifest {
        let (mut handlers, mut effects, mut workflows) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        for declaration in self.declarations.values().filter(|it| it.service == service) {
            let (name, limits, (input, output)) =
                (declaration.name.clone(), declaration.call_limits, Default::default());
            let kind = match declaration.kind {
                StepKind::Handler => {
                    let (query, reads_outside, time_limit_ms) = (false, false, None);
                    handlers.insert(name, HandlerManifest { input, output, query, reads_outside, time_limit_ms });
                    continue;
                }
                StepKind::Workflow => {
                    let (signals, views, questions, streams) = Default::default();
                    let serial_by = self.serial_by(HandlerId::of(service, &name)).map(String::from);
                    workflows.insert(
                        name,
                        WorkflowManifest {
                            input,
                            output,
                            exposed: false,
                            signals,
                            views,
                            questions,
                            streams,
                            serial_by,
                        },
                    );
                    continue;
                }
                StepKind::AtMostOnce => EffectKind::AtMostOnce,
                StepKind::Idempotent => EffectKind::Idempotent,
            };
            let effect = EffectManifest {
                input,
                output,
                kind,
                records: true,
                small_results: declaration.has_small_results,
                time_limit_ms: limits.time_limit.map(to_milliseconds),
                // The first attempt is made whatever the limit.
                attempts: limits.attempts.map(|most| NonZeroU32::new(most).unwrap_or(NonZeroU32::MIN)),
                deadline_ms: limits.deadline.map(to_milliseconds),
                may_repeat_after_restore: kind == EffectKind::Idempotent && !limits.needs_first_key,
                interruptible: limits.is_interruptible,
            };
            effects.insert(name, effect);
        }
        let limits = self.limits_in(service).into_iter().filter(|(name, _)| order_parts(name).is_none()).collect();
        ServiceManifest { shards: None, handlers, effects, workflows, limits }
    }
}

fn declarations(service: &str, manifest: &ServiceManifest) -> impl Iterator<Item = Declaration> {
    let declare =
        move |name: &str, kind, remote| Declaration { remote: Some(remote), ..Declaration::new(service, name, kind) };
    let handlers = manifest.handlers.iter().map(move |(name, handler)| {
        let (reads_outside, time_limit) = (handler.reads_outside, handler.time_limit_ms.map(from_milliseconds));
        declare(name, StepKind::Handler, Remote { reads_outside, time_limit, ..Remote::new(service, name) })
    });
    let effects = manifest.effects.iter().map(move |(name, effect)| {
        let time_limit = effect.time_limit_ms.map(from_milliseconds);
        let (kind, call_limits) = match effect.kind {
            EffectKind::AtMostOnce => (StepKind::AtMostOnce, CallLimits { time_limit, ..CallLimits::default() }),
            EffectKind::Idempotent => {
                let (attempts, deadline) = (effect.attempts.map(u32::from), effect.deadline_ms.map(from_milliseconds));
                let (needs_first_key, is_interruptible) = (!effect.may_repeat_after_restore, effect.interruptible);
                (StepKind::Idempotent, CallLimits { attempts, deadline, time_limit, needs_first_key, is_interruptible })
            }
        };
        let remote = Remote { records: effect.records, ..Remote::new(service, name) };
        Declaration { call_limits, has_small_results: effect.small_results, ..declare(name, kind, remote) }
    });
    let workflows =
        manifest.workflows.keys().map(move |name| declare(name, StepKind::Workflow, Remote::new(service, name)));
    handlers.chain(effects).chain(workflows)
}

/// A century. A longer span could overflow when it is added to a time.
const LONGEST_SPAN_MS: u64 = 100 * 365 * 86_400_000;

fn from_milliseconds(span: u64) -> Duration {
    Duration::from_millis(span.min(LONGEST_SPAN_MS))
}

pub fn to_milliseconds(span: Duration) -> u64 {
    span.as_micros().div_ceil(1_000).min(LONGEST_SPAN_MS.into()) as u64
}

fn check_name(name: &str) -> Result<(), ManifestError> {
    if crate::frames::is_name(name) { Ok(()) } else { Err(ManifestError::BadName(name.chars().take(100).collect())) }
}

impl StepKind {
    fn in_words(self) -> &'static str {
        match self {
            StepKind::Handler => "a handler",
            StepKind::AtMostOnce => "an at-most-once effect",
            StepKind::Idempotent => "an idempotent effect",
            StepKind::Workflow => "a workflow",
        }
    }
}
