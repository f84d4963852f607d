//! The `restore` command: fills the data folders of a new cluster, or of one machine's share of it.

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
    time::Duration,
};

use tidewater_protocol::{
    Application, Capture, ClientToken, Layout, Part, Redundancy, ReplicaCounts, Restoration, RuntimeVersion, SECOND,
    ServicePlan, ShardId, ShardInstall, StoreChange, Survey, UNMATCHED_LABEL, codec, frames,
};

use super::{
    bucket::S3Args,
    files::Manifest,
    lists::ListArgs,
    location::Location,
    new_stores::NewStores,
    progress::{self, Every, REPORT_EVERY},
};
use crate::{
    Error,
    cluster::{
        ClusterFile, Folder, PidFile, Plan, Ports, Proposal, Secret, Stage, Topology, Tuning, is_ingress_like,
        new_services, private_file, random_hex, restored,
    },
    operator::print,
};

#[derive(Clone, Debug, clap::Args)]
pub struct RestoreArgs {
    /// The folder that `backup` made, or s3://BUCKET/NAME
    #[arg(long)]
    from: PathBuf,
    /// The new cluster's folder, to be given to `up` afterwards
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    lists: ListArgs,
    /// The new cluster's file. Restore on every machine before `up` on any [default: all nodes on this host]
    #[arg(long, requires = "machine")]
    config: Option<PathBuf>,
    /// This machine's name in that file
    #[arg(long, requires = "config")]
    machine: Option<String>,
    /// Failure domains of the new cluster on this host [default: as many as the old one had in use]
    #[arg(long, conflicts_with = "config", value_parser = clap::value_parser!(u8).range(3..=250))]
    machines: Option<u8>,
    /// Keep the tokens from `tokens create`. Any that was revoked since the backup is then valid again
    #[arg(long)]
    keep_tokens: bool,
    #[command(flatten)]
    s3: S3Args,
}

impl RestoreArgs {
    pub fn run(self, services: &[ServicePlan]) -> Result<(), Error> {
        let (folder, from) = (Folder::at(&self.dir)?, Location::new(&self.from, &self.s3)?);
        check_empty(&folder)?;
        tidewater_node::make_room_for_files().map_err(Error::file(folder.path()))?;
        // The draft keeps `up` off the folder, and checking a large backup takes long enough to be interrupted.
        let draft = folder.restore_draft();
        let made: Vec<_> = draft.ancestors().take_while(|path| !path.exists()).collect();
        fs::create_dir_all(folder.path()).map_err(Error::file(folder.path()))?;
        private_file::create_folder(&draft)?;
        let take_back = |_: &Error| made.iter().for_each(|path| _ = fs::remove_dir(path));
        let (manifest, plan, secret, stores) = self.prepare(&from, &draft, services).inspect_err(take_back)?;
        let (_running, stores) = claim_empty(&folder).map(|running| (running, stores)).inspect_err(take_back)?;

        stores.move_to(&draft)?;
        folder.save(&plan, &secret)?;
        // The data takes its place in one step, which is also the one that lets `up` in.
        let place = || fs::rename(&draft, folder.data("")).and_then(|()| private_file::sync_path(folder.path()));
        place().map_err(Error::file(&draft))?;
        if self.config.is_some() {
            let machines = BTreeSet::from_iter(plan.places.iter().map(|place| place.machine.as_str()));
            print(&format!("The new cluster's machines are {}. Restore on each.", Vec::from_iter(machines).join(", ")));
        }
        if plan.layout.client_tokens != manifest.shape.layout.client_tokens {
            print(
                "The clients' tokens were left out, since some may have been revoked. Create them again, or restore with \
                 --keep-tokens.",
            );
        }
        if self.lists.are_given() {
            let (name, value) = UNMATCHED_LABEL;
            print(&format!(
                "Once it serves, `workflows list --label {name}:{value}` names the listed calls whose ids no run has had since."
            ));
        }
        let (dir, init) =
            (self.dir.display(), if self.config.is_some() { ", and then `init` on one machine" } else { "" });
        print(&format!("Restored. Once the old cluster has stopped for good, run `up` on {dir}{init}."));
        Ok(())
    }

    /// It checks other machines' shards too, so that a bad backup is refused everywhere and changes nothing.
    fn prepare(
        &self,
        from: &Location,
        draft: &Path,
        services: &[ServicePlan],
    ) -> Result<(Manifest, Plan, Secret, NewStores), Error> {
        let (manifest, lists) = (Manifest::read(from)?, self.lists.read()?);
        let saved = self.adjusted(&manifest.shape, services)?;
        let mut plan = match self.config.as_ref().zip(self.machine.as_ref()) {
            Some((config, machine)) => {
                let kept_tokens = saved.layout.client_tokens.keys().filter(|&&id| id != ClientToken::SHARED);
                let kept_tokens: String = kept_tokens.map(|id| format!(" {id}")).collect();
                let source = blake3::hash(&codec::encode(&(manifest.checksum(), lists.text() + &kept_tokens))).to_hex();
                plan_machine(config, machine, services, &saved, &source[..12])?
            }
            None => plan_locally(self.machines, services, &saved)?,
        };
        let secret =
            self.config.as_ref().map_or_else(|| Ok(Secret::generate()), |it| ClusterFile::read(it)?.secret())?;
        let hours = manifest.shards.iter().map(|shard| shard.capture.retention / (3_600 * SECOND)).max();
        let hours = hours.map(|hours| hours.clamp(*Tuning::RETENTION_HOURS.start(), *Tuning::RETENTION_HOURS.end()));
        plan.tuning.retention_hours = plan.tuning.retention_hours.or(hours);
        let captures = manifest.shards.iter().map(|shard| shard.capture.clone());
        let captures = captures.chain(added_shards(&plan, &manifest).map(|(capture, _)| capture));
        let mut restoration = Restoration::new(&plan.layout, captures, &plan.cluster);
        let (mut stores, mut survey) = (NewStores::create(draft, &plan)?, lists.survey(&manifest.shape.layout));
        install_all(from, &manifest, &mut survey, &mut stores)?;
        for (added, parts) in added_shards(&plan, &manifest) {
            let decode = |part: &[u8]| codec::decode(part).map_err(|error| Error::Restore(error.into()));
            install(added.shard, &mut stores, |take| parts.iter().try_for_each(|part| take(decode(part.as_ref())?)))?;
        }
        restoration.learn_from(&survey);
        self.lists.apply(&lists, &mut restoration)?;
        for shard in plan.layout.shard_ids().filter(|&shard| shard != ShardId::COORDINATOR) {
            if stores.are_given(shard)
                && let Some(store) = stores.reader(shard)?
            {
                restoration.amend(shard, &*store, |change| stores.change(shard, &change))?;
            }
        }
        print(&lists.summary());
        Ok((manifest, plan, secret, stores))
    }

    /// The backup's shape without the tokens that may have been revoked, and with the listed services that workers have
    /// added since. Those get a manifest that declares nothing, and a worker replaces it.
    fn adjusted(&self, saved: &Topology, linked: &[ServicePlan]) -> Result<Topology, Error> {
        let mut shape = saved.clone();
        // No node of an older build is in the new cluster, so it has no upgrade to finish.
        if shape.layout.runtime_version < RuntimeVersion::OWN {
            shape.layout = shape.layout.upgraded_to(RuntimeVersion::OWN);
        }
        shape.layout.client_tokens.retain(|&id, _| self.keep_tokens || id == ClientToken::SHARED);
        let is_new = |name: &&str| saved.layout.service(name).is_none() && linked.iter().all(|it| it.name != *name);
        // A service cannot be removed. Where there have been no workers, a name so like a known one is a typing error.
        let is_mistyped = |name: &str| {
            let mut known = saved.layout.services.iter();
            saved.layout.manifests.is_empty() && known.any(|it| strsim::damerau_levenshtein(&it.name, name) == 1)
        };
        let services = self.lists.new_services().filter(|name| is_new(name) && !is_mistyped(name)).map(|name| {
            let (shards, handlers, effects, workflows, limits) = Default::default();
            (name.into(), frames::ServiceManifest { shards, handlers, effects, workflows, limits })
        });
        let added = frames::Manifest { build: "restore".into(), services: services.collect() };
        if !added.services.is_empty() {
            let grown = shape.layout.with_manifest(&added, Application::new().catalog(), &BTreeSet::new());
            shape.layout = grown.map_err(|why| Error::Refused(why.to_string()))?;
        }
        Ok(shape)
    }
}

/// Reads the backup once. The survey needs every shard in a store, if it seeks anything.
fn install_all(from: &Location, manifest: &Manifest, survey: &mut Survey, stores: &mut NewStores) -> Result<(), Error> {
    let (mut bytes, mut report, is_surveyed) = (0, Every::new(REPORT_EVERY), survey.seeks_anything());
    for (done, saved) in manifest.shards.iter().enumerate() {
        let shard = saved.capture.shard;
        if is_surveyed && !stores.are_given(shard) {
            stores.renew_scratch()?;
        }
        install(shard, stores, |take| {
            saved.each_part(from, |part| {
                bytes += codec::size(&part) as u64;
                if report.is_due() {
                    eprintln!("{}", progress::describe("restoring", done, manifest.shards.len(), bytes));
                }
                take(part)
            })
        })?;
        if is_surveyed && let Some(store) = stores.reader(shard)? {
            survey.read_shard(shard, &*store)?;
        }
    }
    Ok(())
}

type TakePart<'a> = &'a mut dyn FnMut(Part) -> Result<(), Error>;

fn install(
    shard: ShardId,
    stores: &mut NewStores,
    each_part: impl FnOnce(TakePart) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut install = ShardInstall::default();
    stores.change(shard, &StoreChange::BeginInstall)?;
    each_part(&mut |part| install.take(part)?.iter().try_for_each(|change| stores.change(shard, change)))
}

/// The shards of the services that this build has and the backup lacks. They are restored empty.
fn added_shards(plan: &Plan, manifest: &Manifest) -> impl Iterator<Item = (Capture, Vec<impl AsRef<[u8]>>)> {
    let added = plan.layout.shard_ids().skip(manifest.shape.layout.shards.len());
    added.map(|shard| Capture::of_empty_shard(&plan.layout, shard))
}

/// The backup's own layout if that has just so many machines, and all in use. Otherwise its shards are placed anew.
fn local_layout(machines: Option<u8>, saved: &Layout) -> Result<Layout, Error> {
    let unused = saved.unused_nodes();
    let in_use = saved.node_ids().filter(|node| !unused.contains(node));
    let in_use = BTreeSet::from_iter(in_use.map(|node| saved.node(node).machine)).len();
    let count = machines.map_or(in_use, usize::from);
    if [count, in_use] == [saved.machines.len(); 2] {
        return Ok(saved.clone());
    }
    let domains = Vec::from_iter((0..count).map(|number| format!("m{number}")));
    let zones = Vec::from_iter(saved.zone_names().into_iter().take(count).map(|zone| zone.to_string()));
    let redundancy = Redundancy {
        replicas: ReplicaCounts::chosen(Some(saved.replicas.shards), None, &domains),
        leader_zone: saved.leader_zone.clone().filter(|zone| zones.contains(zone)),
        zones: domains.iter().cloned().zip(zones.into_iter().cycle()).collect(),
    };
    Ok(saved.moved_to(&domains, &redundancy)?)
}

fn plan_locally(machines: Option<u8>, services: &[ServicePlan], saved: &Topology) -> Result<Plan, Error> {
    let (layout, mut ports) = (&local_layout(machines, &saved.layout)?, Ports::default());
    let places = layout.nodes.iter().map(|node| ports.place(layout, node.machine, is_ingress_like(node, saved)));
    let shape = Topology { layout: layout.clone(), places: places.collect::<Result<_, _>>()? };
    let shape = Proposal::with_services(shape, new_services(layout, services)?, |it| {
        ports.place(it.layout, it.machine, it.is_ingress)
    })?;
    let cluster = format!("local{}", restored::mark(shape.layout.shards.len() - 1, &random_hex::<16>()));
    Ok(Plan::new(cluster, None, shape, Stage::Restored))
}

/// The cluster's id must name the `source`, a digest of the backup, the lists and the kept tokens. So the new cluster refuses the old one's
/// nodes and disks, and machines that were restored from different things refuse one another.
fn plan_machine(
    config: &Path,
    machine: &str,
    services: &[ServicePlan],
    saved: &Topology,
    source: &str,
) -> Result<Plan, Error> {
    let file = ClusterFile::read(config)?;
    file.host_of(machine)?;
    let shape = file.shape_for_backup(saved, services)?;
    let mark = restored::mark(shape.layout.shards.len() - 1, source);
    match file.id().ends_with(&mark) {
        true => file.plan(file.cluster_id(&shape), machine, shape, Stage::Restored),
        false => Err(Error::Refused(format!(
            "end the cluster file's `id` with `{mark}`, on every machine. If another machine asked for another mark, give \
             both the same backup and lists, and --keep-tokens on both or on neither"
        ))),
    }
}

/// The folder is checked once more, now that nobody else can fill it.
fn claim_empty(folder: &Folder) -> Result<PidFile, Error> {
    folder.create()?;
    let running =
        PidFile::claim(&folder.up_pid_file(), &format!("`up` on {}", folder.path().display()), Duration::ZERO)?;
    check_empty(folder).map(|()| running)
}

fn check_empty(folder: &Folder) -> Result<(), Error> {
    let has_data = fs::read_dir(folder.data("")).is_ok_and(|mut entries| entries.next().is_some());
    // A plan beside a draft is that of a restore that was cut short.
    let problem = if has_data || (folder.saved_plan()?.is_some() && !folder.restore_draft().exists()) {
        "it holds a cluster; restore into a new folder"
    } else if ["nodes", ".nodes.draft", "up.pid"].iter().any(|name| folder.path().join(name).is_symlink()) {
        "its `nodes`, `.nodes.draft` or `up.pid` is a link, and a restore writes nothing elsewhere; restore into a new folder"
    } else if ["nodes", "run", "logs"].iter().any(|name| folder.path().join(name).is_file())
        || ["secret", "up.pid"].iter().any(|name| folder.path().join(name).is_dir())
    {
        "something else has the name `nodes`, `run`, `logs`, `secret` or `up.pid` in it; restore into a new folder"
    } else {
        return Ok(());
    };
    Err(Error::file(folder.path())(io::Error::other(problem)))
}
