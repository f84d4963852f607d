//! A node's saved list of hosts. One copy is in `hosts/` and one with the node's data, so that it outlasts the loss of either.

use std::{fs, io, path::Path};

use serde::{Deserialize, Serialize};
use tidewater_node::{Generations, Oustings};
use tidewater_protocol::{NodeId, codec};
use tidewater_storage::is_corruption;

use super::{Folder, private_file};
use crate::Error;

const HOSTS: &str = "hosts";

pub struct HostList {
    folder: Folder,
    cluster: String,
    node: String,
}

/// A value after its checksum. Claims spread, and the latest wins, so one that corruption had made up would oust a sound
/// machine everywhere.
type Checked<T> = (String, T);

/// The file's first checksum covers the claims alone, which is all that runtime version 22 reads or writes.
#[derive(Deserialize)]
struct Extension {
    oustings: Option<Checked<Oustings>>,
}

impl HostList {
    pub fn new(folder: &Folder, cluster: &str, node: &str) -> HostList {
        HostList { folder: folder.clone(), cluster: cluster.into(), node: node.into() }
    }

    pub fn read(&self, own: NodeId) -> Result<Generations, Error> {
        let mut list = read(&self.folder.path().join(HOSTS).join(&self.node))?;
        let has_run_here = list.has_claim_of(own) && list.oustings.owner.map_or(self.has_data(), |owner| owner == own);
        let copy = match self.has_data() {
            true => read(&self.folder.data(&self.node).join(self.name_in_data()))?,
            false => Generations::default(),
        };
        list.lacks_former_hosts = [&list, &copy].iter().any(|it| it.has_claim_of(own) && it.oustings.owner.is_none());
        list = list.with_copy(copy);
        if !has_run_here {
            list.succeed_own_claim(own);
        }
        list.oustings.owner = Some(own);
        Ok(list)
    }

    /// Writes only the copies that differ. One that can be neither read nor replaced is left to the other.
    pub fn save(&self, list: &Generations) -> Result<(), Error> {
        let mut json = serde_json::json!((checksum(list), list));
        json[1]["oustings"] = serde_json::json!((checksum(&list.oustings), &list.oustings));
        let text = format!("{json:#}");
        let mut has_spare_copy = self.has_data();
        let mut update = |folder: &Path, name: &str| {
            let replace = || private_file::replace(folder, name, text.as_bytes());
            match fs::read(folder.join(name)) {
                Ok(saved) if saved == text.as_bytes() => Ok(()),
                Err(error) if is_corruption(&error) => {
                    replace().or_else(|error| if std::mem::take(&mut has_spare_copy) { Ok(()) } else { Err(error) })
                }
                _ => replace(),
            }
        };
        update(&self.folder.keep_up(HOSTS)?, &self.node)?;
        if self.has_data() { update(&self.folder.data(&self.node), &self.name_in_data()) } else { Ok(()) }
    }

    fn has_data(&self) -> bool {
        tidewater_storage::belongs_to(&self.folder.data(&self.node), &self.cluster)
    }

    /// It has the node's name, in case the data is another node's.
    fn name_in_data(&self) -> String {
        format!("{HOSTS}-of-{}.json", self.node)
    }
}

fn read(path: &Path) -> Result<Generations, Error> {
    let list = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Some(Generations::default()),
        Err(error) if is_corruption(&error) => None,
        read => decode(&read.map_err(Error::file(path))?),
    };
    Ok(list.unwrap_or_else(|| {
        tracing::error!(file = %path.display(), "the list of hosts is damaged, and is learnt anew. Check the disk");
        Generations::default()
    }))
}

fn decode(json: &[u8]) -> Option<Generations> {
    let mut list: Generations = checked(serde_json::from_slice(json).ok()?)?;
    let (_, Extension { oustings }): Checked<Extension> = serde_json::from_slice(json).ok()?;
    if let Some(oustings) = oustings {
        list.oustings = checked(oustings)?;
    }
    Some(list)
}

pub(super) fn checked<T: Serialize>((found, value): Checked<T>) -> Option<T> {
    (found == checksum(&value)).then_some(value)
}

pub(super) fn checksum(value: &impl Serialize) -> String {
    blake3::hash(&codec::encode(value)).to_hex().to_string()
}
