//! What a cluster stores of one service's manifests: the one in force, and the names that only earlier ones had.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
};

use serde::{Deserialize, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64;

use super::schemas::{FieldSet, without_defaults};
use crate::frames::ServiceManifest;

/// A worker with an older manifest than these needs the coordinator to connect, as a new one does.
const MANIFESTS_REMEMBERED: usize = 16;
const FORMER_FIELDS_REMEMBERED: usize = 1_000;

/// It is stored as JSON text and never written anew, because a layout's digest covers those bytes.
#[derive(Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct StoredManifests {
    text: String,
    contents: Contents,
    /// Of the objects in the current manifest's schemas.
    field_sets: BTreeSet<FieldSet>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Contents {
    current: ServiceManifest,
    retired: ServiceManifest,
    /// The current one's comes last.
    digests: Vec<ManifestDigest>,
    /// The same, in the order in which each was first in force. Empty if that is their order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    arrivals: Vec<ManifestDigest>,
    /// Those of them that have defaults, each with the digest that it would have without any.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    outlines: Vec<(ManifestDigest, ManifestDigest)>,
    /// Of the objects that earlier manifests had, unless a current object has all of those fields. The latest comes first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    former_field_sets: Vec<FieldSet>,
}

/// Tells apart the manifests of one service. Two builds that declare the same have one digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestDigest(u64);

impl ManifestDigest {
    /// The number of shards is left out, since it counts only when the service is added.
    pub fn of(ServiceManifest { shards: _, handlers, effects, workflows, limits }: &ServiceManifest) -> ManifestDigest {
        ManifestDigest(xxh3_64(&serde_json::to_vec(&(handlers, effects, workflows, limits)).expect("it is plain data")))
    }

    /// A default may come from the environment, and so differ between the processes of one build.
    fn of_outline(manifest: &ServiceManifest) -> ManifestDigest {
        ManifestDigest::of(&without_defaults(manifest).0)
    }
}

impl StoredManifests {
    /// Puts `current` in force, after the `earlier` ones.
    pub(crate) fn new(current: &ServiceManifest, earlier: Option<&StoredManifests>) -> StoredManifests {
        let (handlers, effects, workflows, limits) = Default::default();
        let mut retired = ServiceManifest { shards: None, handlers, effects, workflows, limits };
        for manifest in earlier.into_iter().flat_map(StoredManifests::parts) {
            retire(&manifest.handlers, current, &mut retired.handlers);
            retire(&manifest.effects, current, &mut retired.effects);
            retire(&manifest.workflows, current, &mut retired.workflows);
            retire(&manifest.limits, current, &mut retired.limits);
        }
        retired.limits.retain(|name, _| !current.limits.contains_key(name));
        // Only signals are still taken for retired code, so the other schemas would only take room.
        retired.handlers.values_mut().for_each(|it| (it.input, it.output) = Default::default());
        retired.effects.values_mut().for_each(|it| (it.input, it.output) = Default::default());
        retired.workflows.values_mut().for_each(|it| (it.input, it.output) = Default::default());

        let mut contents = match earlier {
            Some(earlier) => earlier.contents_knowing(current),
            None => {
                let (digests, arrivals, outlines, former_field_sets) = Default::default();
                Contents {
                    current: current.clone(),
                    retired: retired.clone(),
                    digests,
                    arrivals,
                    outlines,
                    former_field_sets,
                }
            }
        };
        (contents.current, contents.retired) = (current.clone(), retired);
        contents.move_last(ManifestDigest::of(current));
        contents.into_stored()
    }

    /// Makes a manifest known, and leaves in force the one that is.
    pub(crate) fn knowing(&self, manifest: &ServiceManifest) -> StoredManifests {
        let mut contents = self.contents_knowing(manifest);
        contents.move_last(ManifestDigest::of(manifest));
        self.contents.digests.last().into_iter().for_each(|&current| contents.move_last(current));
        contents.into_stored()
    }

    /// A new manifest is as old as the last that differs from it only in defaults.
    fn contents_knowing(&self, manifest: &ServiceManifest) -> Contents {
        let (mut contents, digest) = (self.contents.clone(), ManifestDigest::of(manifest));
        contents.arrivals = self.arrivals().to_vec();
        if !self.knows(digest) {
            let place = self.age_of_outline(manifest).map_or(contents.arrivals.len(), |age| age + 1);
            contents.arrivals.insert(place, digest);
        }
        contents.note_outline(&self.contents.current);
        contents.note_outline(manifest);
        contents.former_field_sets.splice(..0, self.field_sets.iter().cloned());
        contents
    }

    /// How this manifest's age compares with that of the one in force. `None` if no known one is like it but for defaults.
    pub(crate) fn compare_outline(&self, manifest: &ServiceManifest) -> Option<Ordering> {
        Some(self.age_of_outline(manifest)?.cmp(&self.age_of_outline(self.current())?))
    }

    fn age_of_outline(&self, manifest: &ServiceManifest) -> Option<usize> {
        let (sought, current) = (ManifestDigest::of_outline(manifest), ManifestDigest::of_outline(self.current()));
        let outline_of = |digest| match self.contents.outlines.iter().find(|it| it.0 == digest) {
            Some(&(_, outline)) => outline,
            None if self.is_current(digest) => current,
            None => digest,
        };
        self.arrivals().iter().rposition(|&known| outline_of(known) == sought)
    }

    /// The manifest whose limits, schemas and routes are in force.
    pub fn current(&self) -> &ServiceManifest {
        &self.contents.current
    }

    /// The names that only earlier manifests had. Runs under way may need them.
    pub fn retired(&self) -> &ServiceManifest {
        &self.contents.retired
    }

    pub fn knows(&self, digest: ManifestDigest) -> bool {
        self.contents.digests.contains(&digest)
    }

    pub fn is_current(&self, digest: ManifestDigest) -> bool {
        self.contents.digests.last() == Some(&digest)
    }

    /// Compares two manifests by when each was first in force. One that has been forgotten is the oldest.
    pub fn age_order(&self, digest: ManifestDigest) -> Option<usize> {
        self.arrivals().iter().position(|&known| known == digest)
    }

    pub fn is_newer_than_current(&self, digest: ManifestDigest) -> bool {
        self.age_order(digest) > self.contents.digests.last().and_then(|&current| self.age_order(current))
    }

    fn arrivals(&self) -> &[ManifestDigest] {
        if self.contents.arrivals.is_empty() { &self.contents.digests } else { &self.contents.arrivals }
    }

    /// The fields of each object that the service's schemas describe, or have described.
    pub(super) fn field_sets(&self) -> impl Iterator<Item = &FieldSet> {
        self.field_sets.iter().chain(&self.contents.former_field_sets)
    }

    pub(crate) fn parts(&self) -> [&ServiceManifest; 2] {
        [self.retired(), self.current()]
    }

    pub(crate) fn size(&self) -> usize {
        self.text.len()
    }
}

impl Contents {
    fn move_last(&mut self, digest: ManifestDigest) {
        self.digests.retain(|&known| known != digest);
        self.digests.push(digest);
    }

    fn note_outline(&mut self, manifest: &ServiceManifest) {
        let pair = (ManifestDigest::of(manifest), ManifestDigest::of_outline(manifest));
        if pair.0 != pair.1 && !self.outlines.contains(&pair) {
            self.outlines.push(pair);
        }
    }

    fn into_stored(mut self) -> StoredManifests {
        let (field_sets, mut seen, mut count) = (without_defaults(&self.current).1, BTreeSet::new(), 0);
        let Contents { digests, arrivals, outlines, former_field_sets, .. } = &mut self;
        former_field_sets.retain(|former| {
            let is_gone = !field_sets.contains(former) && !field_sets.iter().any(|it| it.is_superset(former));
            is_gone && seen.insert(former.clone()) && {
                count += former.len();
                count <= FORMER_FIELDS_REMEMBERED
            }
        });
        digests.drain(..digests.len().saturating_sub(MANIFESTS_REMEMBERED));
        outlines.retain(|(known, _)| digests.contains(known));
        arrivals.retain(|known| digests.contains(known));
        if arrivals == digests {
            arrivals.clear();
        }
        StoredManifests { text: serde_json::to_string(&self).expect("it is plain data"), contents: self, field_sets }
    }
}

fn retire<T: Clone>(earlier: &BTreeMap<String, T>, current: &ServiceManifest, retired: &mut BTreeMap<String, T>) {
    let ServiceManifest { handlers, effects, workflows, .. } = current;
    let is_kept = |name| handlers.contains_key(name) || effects.contains_key(name) || workflows.contains_key(name);
    retired.extend(earlier.iter().filter(|(name, _)| !is_kept(*name)).map(|(name, it)| (name.clone(), it.clone())));
}

impl Serialize for StoredManifests {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.text.serialize(serializer)
    }
}

impl TryFrom<String> for StoredManifests {
    type Error = serde_json::Error;

    fn try_from(text: String) -> Result<StoredManifests, serde_json::Error> {
        let contents: Contents = serde_json::from_str(&text)?;
        Ok(StoredManifests { field_sets: without_defaults(&contents.current).1, contents, text })
    }
}
