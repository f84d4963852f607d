//! The `restore` command: fills the data folders of a new cluster, or of one machine's share of it.

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    time::Duration,
};

use tidewater_protocol::{
    Application, Capture, ClientToken, Layout, NodeId, Redundancy, ReplicaCounts, Restoration, RuntimeVersion, SECOND,
    ServicePlan, ShardId, StoreChange, Survey, UNMATCHED_LABEL, codec, frames,
};
use tidewater_storage::{Disk, DiskConfig};

use super::{
    bucket::S3Args,
    files::{Manifest, SavedShard},
    lists::{ListArgs, Lists},
    location::Location,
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
        // The draft keeps `up` off the folder, and checking a large backup takes long enough to be interrupted.
        let draft = folder.restore_draft();
        let made: Vec<_> = draft.ancestors().take_while(|path| !path.exists()).collect();
        fs::create_dir_all(folder.path()).map_err(Error::file(folder.path()))?;
        private_file::create_folder(&draft)?;
        let take_back = |_: &Error| made.iter().for_each(|path| _ = fs::remove_dir(path));
        let (manifest, plan, secret, restoration) = self.rehearse(&from, services).inspect_err(take_back)?;
        let _running = claim_empty(&folder).inspect_err(take_back)?;

        for entry in fs::read_dir(&draft).map_err(Error::file(&draft))? {
            entry.and_then(|entry| fs::remove_dir_all(entry.path())).map_err(Error::file(&draft))?;
        }
        plan.local_nodes().try_for_each(|(node, _)| fill_node(&from, &draft, node, &plan, &manifest, &restoration))?;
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

    /// It covers other machines' shards too, so that a bad backup is refused everywhere and changes nothing.
    fn rehearse(
        &self,
        from: &Location,
        services: &[ServicePlan],
    ) -> Result<(Manifest, Plan, Secret, Restoration), Error> {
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
        restoration.learn_from(&survey(from, &manifest, &lists)?);
        self.lists.apply(&lists, &mut restoration)?;
        each_change("checking", from, &Vec::from_iter(&manifest.shards), &restoration, |_, _| Ok(()))?;
        print(&lists.summary());
        Ok((manifest, plan, secret, restoration))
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

/// Every shard goes to its founders, since nodes expect to find it there.
fn fill_node(
    from: &Location,
    draft: &Path,
    node: NodeId,
    plan: &Plan,
    manifest: &Manifest,
    restoration: &Restoration,
) -> Result<(), Error> {
    let (name, is_here) = (&plan.layout.node(node).name, |shard| plan.layout.shard(shard).founders.contains(&node));
    let mut store = NewStore::open(draft, &plan.cluster, name)?;
    let saved = Vec::from_iter(manifest.shards.iter().filter(|saved| is_here(saved.capture.shard)));
    each_change(&format!("filling {name}"), from, &saved, restoration, |shard, change| store.change(shard, change))?;
    for (Capture { shard, .. }, parts) in added_shards(plan, manifest).filter(|(added, _)| is_here(added.shard)) {
        let mut restoring = restoration.shard(shard);
        store.change(shard, StoreChange::BeginInstall)?;
        for part in parts {
            restoring.take(part.as_ref())?.into_iter().try_for_each(|change| store.change(shard, change))?;
        }
    }
    Ok(())
}

fn survey<'a>(from: &Location, manifest: &'a Manifest, lists: &Lists) -> Result<Survey<'a>, Error> {
    let mut survey = lists.survey(&manifest.shape.layout);
    if !survey.seeks_anything() {
        return Ok(survey);
    }
    let (mut bytes, mut report) = (0, Every::new(REPORT_EVERY));
    for (done, saved) in manifest.shards.iter().enumerate() {
        let mut shard = survey.shard(saved.capture.shard);
        saved.each_part(from, |part| {
            bytes += part.len() as u64;
            if report.is_due() {
                eprintln!("{}", progress::describe("looking up the listed calls", done, manifest.shards.len(), bytes));
            }
            Ok(shard.take(part)?)
        })?;
    }
    Ok(survey)
}

fn each_change(
    stage: &str,
    from: &Location,
    shards: &[&SavedShard],
    restoration: &Restoration,
    mut make: impl FnMut(ShardId, StoreChange) -> Result<(), Error>,
) -> Result<(), Error> {
    let (mut bytes, mut report) = (0, Every::new(REPORT_EVERY));
    for (done, saved) in shards.iter().enumerate() {
        let shard = saved.capture.shard;
        let mut restoring = restoration.shard(shard);
        make(shard, StoreChange::BeginInstall)?;
        saved.each_part(from, |part| {
            bytes += part.len() as u64;
            if report.is_due() {
                eprintln!("{}", progress::describe(stage, done, shards.len(), bytes));
            }
            restoring.take(part)?.into_iter().try_for_each(|change| make(shard, change))
        })?;
    }
    Ok(())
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

/// A node's store, changed one step at a time.
struct NewStore {
    folder: PathBuf,
    disk: Disk,
    woken: mpsc::Receiver<()>,
}

impl NewStore {
    fn open(parent: &Path, cluster: &str, node: &str) -> Result<NewStore, Error> {
        let (folder, (wake, woken)) = (parent.join(node), mpsc::sync_channel(1));
        let (cluster, node) = (cluster.into(), node.into());
        let config =
            DiskConfig { folder: folder.clone(), cluster, node, flush_delay: Duration::ZERO, memory: 0, witness: None };
        let opened = Disk::open(config, Arc::new(move || _ = wake.try_send(())));
        Ok(NewStore { folder, disk: opened.map_err(|error| Error::Start(error.into()))?.0, woken })
    }

    fn change(&mut self, shard: ShardId, change: StoreChange) -> Result<(), Error> {
        self.disk.change(shard, change);
        let mut done = vec![];
        while done.is_empty() {
            self.woken.recv().expect("the disk keeps the sender");
            self.disk.take_done(&mut done).map_err(|error| Error::file(&self.folder)(io::Error::other(error)))?;
        }
        Ok(())
    }
}
