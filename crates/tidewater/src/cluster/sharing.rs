//! The flags that say which services of a new cluster share shards, and how many of those a node leads.

use std::num::NonZeroUsize;

use tidewater_protocol::{Layout, ServicePlan};

use crate::Error;

/// Stands for `--own-shards` where that is not given.
const OWN_SHARDS_VARIABLE: &str = "TIDEWATER_OWN_SHARDS";
const EVERY_SERVICE: &str = "all";

/// Flatten this into a command that plans a cluster.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct SharingArgs {
    /// Services whose instances are each a shard of their own: `orders,stock`, or `all`. The others share shards
    /// [default: $TIDEWATER_OWN_SHARDS, or none]
    #[arg(long, value_delimiter = ',', value_name = "SERVICES")]
    pub own_shards: Option<Vec<String>>,
    /// How many shared shards each node leads [default: one for each thread that runs shards]
    #[arg(long)]
    pub shards_per_node: Option<NonZeroUsize>,
}

/// What the flags or a cluster file ask for.
pub struct Sharing {
    pub per_node: NonZeroUsize,
    pub own_shards: Vec<String>,
}

impl SharingArgs {
    /// For nodes that run shards on so many `threads`. Fails if the flag names none of the `services`.
    pub(crate) fn resolve(&self, services: &[ServicePlan], threads: NonZeroUsize) -> Result<Sharing, Error> {
        let known = services.iter().map(|service| &service.name);
        if let Some(name) = self.own_shards.iter().flatten().find(|name| !Sharing::may_name(name, known.clone())) {
            return Err(Error::unknown("service", name, known));
        }
        let inherited =
            || Some(std::env::var(OWN_SHARDS_VARIABLE).ok()?.split_terminator(',').map(Into::into).collect());
        let own_shards = self.own_shards.clone().or_else(inherited).unwrap_or_default();
        Ok(Sharing { per_node: self.shards_per_node.unwrap_or(threads), own_shards })
    }

    /// A service that the flag names, and that shares shards in this layout all the same.
    pub(crate) fn contradicted_by<'a>(&self, layout: &'a Layout) -> Option<&'a str> {
        let mut sharing = layout.services.iter().filter(|it| it.shares_shards()).map(|it| it.name.as_str());
        sharing.find(|service| names(self.own_shards.as_deref().unwrap_or_default(), service))
    }
}

impl Sharing {
    /// Whether this may stand in the list of the services with shards of their own.
    pub fn may_name<'a>(name: &str, mut services: impl Iterator<Item = &'a String>) -> bool {
        name == EVERY_SERVICE || services.any(|service| service == name)
    }

    pub fn apply_to(&self, plan: Layout) -> Layout {
        plan.with_shared_shards(self.per_node, |service| names(&self.own_shards, service))
    }

    /// The lines of a cluster file that say the same. They are comments if no service may share.
    pub fn to_toml(&self) -> String {
        if self.own_shards.iter().any(|name| name == EVERY_SERVICE) {
            return format!("# shards_per_node = {}\n# own_shards = []", self.per_node);
        }
        format!("shards_per_node = {}\nown_shards = {}", self.per_node, toml::Value::from(self.own_shards.clone()))
    }
}

fn names(list: &[String], service: &str) -> bool {
    list.iter().any(|name| name == service || name == EVERY_SERVICE)
}
