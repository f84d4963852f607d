//! What a cluster stores of one service's manifests: the one in force, and the names that only earlier ones had.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64;

use crate::frames::ServiceManifest;

/// A worker with an older manifest than these needs the coordinator to connect, as a new one does.
const MANIFESTS_REMEMBERED: usize = 16;

/// It is stored as JSON text and never written anew, because a layout's digest covers those bytes.
#[derive(Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct StoredManifests {
    text: String,
    contents: Contents,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Contents {
    current: ServiceManifest,
    retired: ServiceManifest,
    /// The current one's comes last.
    digests: Vec<ManifestDigest>,
    /// The same, in the order in which each was first in force. Empty if that is their order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    arrivals: Vec<ManifestDigest>,
}

/// Tells apart the manifests of one service. Two builds that declare the same have one digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestDigest(u64);

impl ManifestDigest {
    /// The number of shards is left out, since it counts only when the service is added.
    pub fn of(ServiceManifest { shards: _, handlers, effects, workflows, limits }: &ServiceManifest) -> ManifestDigest {
        ManifestDigest(xxh3_64(&serde_json::to_vec(&(handlers, effects, workflows, limits)).expect("it is plain data")))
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

        let (digest, mut digests) =
            (ManifestDigest::of(current), earlier.map_or(vec![], |it| it.contents.digests.clone()));
        digests.retain(|&known| known != digest);
        digests.push(digest);
        digests.drain(..digests.len().saturating_sub(MANIFESTS_REMEMBERED));
        let mut arrivals = earlier.map_or(vec![], |it| it.arrivals().to_vec());
        arrivals.extend((!arrivals.contains(&digest)).then_some(digest));
        arrivals.retain(|known| digests.contains(known));
        if arrivals == digests {
            arrivals.clear();
        }
        let contents = Contents { current: current.clone(), retired, digests, arrivals };
        StoredManifests { text: serde_json::to_string(&contents).expect("it is plain data"), contents }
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

    pub(crate) fn parts(&self) -> [&ServiceManifest; 2] {
        [self.retired(), self.current()]
    }

    pub(crate) fn size(&self) -> usize {
        self.text.len()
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
        Ok(StoredManifests { contents: serde_json::from_str(&text)?, text })
    }
}
