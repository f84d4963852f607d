//! What a cluster file says of zones: a machine's `zone`, `leader_zone`, and the `zones` of a `[[growth]]` section.

use std::collections::BTreeMap;

use tidewater_protocol::LayoutError;

use super::{ClusterFile, Machine};
use crate::{Error, cluster::Topology};

impl ClusterFile {
    /// The zone of each of these machines' failure domains. Fails unless all or none have one.
    pub(super) fn zones_of(&self, machines: &[Machine]) -> Result<BTreeMap<String, String>, Error> {
        let mut zones = BTreeMap::new();
        for machine in machines.iter().filter(|_| machines.iter().any(|it| it.zone.is_some())) {
            let refuse = |error: LayoutError| self.error(machine.name.span(), error.to_string());
            let asked = machine.zone.as_ref().filter(|zone| !zone.is_empty());
            let asked = asked.ok_or_else(|| refuse(LayoutError::NoZone(machine.name.to_string())))?;
            let zone = zones.entry(machine.domain().clone()).or_insert_with(|| asked.clone());
            if zone != asked {
                return Err(refuse(LayoutError::OtherZone { domain: machine.domain().clone(), zone: zone.clone() }));
            }
        }
        Ok(zones)
    }

    /// Fails at a zone or a leader zone that was edited at the top of the file, where it would change nothing.
    pub(super) fn check_zones_against(&self, Topology { layout, .. }: &Topology) -> Result<(), Error> {
        for machine in self.machines() {
            let zone = layout.machines.iter().zip(&layout.zones).find(|it| it.0 == machine.domain()).map(|it| it.1);
            let problem = match (zone, &machine.zone) {
                (None, Some(_)) => {
                    "the cluster began without zones; give them as `zones` in a `[[growth]]` section".into()
                }
                (Some(zone), Some(asked)) if zone != asked => {
                    LayoutError::OtherZone { domain: machine.name.to_string(), zone: zone.clone() }.to_string()
                }
                _ => continue,
            };
            return Err(self.error(machine.name.span(), problem));
        }
        // The first leaders were in the leader zone with which the cluster began, whatever growth has made of it since.
        let began_in = |zone: &String| layout.zone_of(layout.shards[0].founders[0]) == zone;
        let fits = |zone: &String| layout.leader_zone.as_ref() == Some(zone) || layout.version > 0 && began_in(zone);
        match self.contents.leader_zone.as_ref().filter(|zone| !zone.get_ref().is_empty() && !fits(zone.get_ref())) {
            Some(zone) => Err(self.error(
                zone.span(),
                format!("the cluster did not begin with the leader zone `{zone}`; set it in a `[[growth]]` section"),
            )),
            None => Ok(()),
        }
    }
}
