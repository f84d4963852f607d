//! Backups that must fail, restores that must be refused, and a restore onto several machines.

use std::{
    fs,
    os::unix::fs::{PermissionsExt, symlink},
    path::{Path, PathBuf},
};

use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tidewater_node::Place;
use tidewater_protocol::{Application, Capture, Layout, codec};

use crate::{
    harness::{Process, Site, ask, eventually, free_ports, is_private, leader, shop, signal},
    membership::{Machines, shard_count},
    poison,
};

type Damage = fn(&mut Vec<u8>);

fn back_up(site: &Site, out: &str) {
    eventually("a backup is made", || site.run(&format!("backup --out {out}")).wait().success().then_some(()));
}

pub fn a_damaged_backup_an_unknown_workflow_and_a_used_folder_are_refused() {
    let (old, new) = (Site::new(), Site::new());
    let (up, info) = old.up("");
    let (backup, ids) = (old.beside("backup"), old.beside("ids"));
    ask(&info, "PUT", "/orders/first");
    back_up(&old, &backup);
    assert!(is_private(Path::new(&backup)));
    old.run(&format!("backup --out {backup}")).ends_with(1, "exists");
    up.stop(Signal::SIGTERM);

    let restore = format!("restore --from {backup} --nothing-in-doubt");
    let damages: [(&str, Damage); 3] = [
        ("1.shard", |bytes| bytes[5] ^= 1),
        ("3.shard", |bytes| bytes.truncate(bytes.len() - 5)),
        ("manifest.json", |bytes| *bytes = String::from_utf8_lossy(bytes).replace("depth\": 0", "depth\": 1").into()),
    ];
    for (name, damage) in damages {
        let path = Path::new(&backup).join(name);
        let sound = fs::read(&path).unwrap();
        let mut bytes = sound.clone();
        damage(&mut bytes);
        fs::write(&path, bytes).unwrap();
        new.run(&restore).ends_with(1, &format!("{name} is damaged"));
        fs::write(&path, sound).unwrap();
    }
    let manifest = Path::new(&backup).join("manifest.json");
    let sound = fs::read(&manifest).unwrap();
    fs::write(&manifest, r#"{"format": 1, "checksum": "", "backup": {}}"#).unwrap();
    new.run(&restore).ends_with(1, "is in format 1 and this build reads format");
    fs::write(&manifest, sound).unwrap();

    fs::write(&ids, r#"{"id": "late", "effect": "stock/send", "input": "late"}"#).unwrap();
    new.run(&format!("restore --from {backup}")).ends_with(2, "--in-doubt");
    new.run(&format!("restore --from {backup} --in-doubt orders/odrer={ids} --trust-missing-identities"))
        .ends_with(1, "choose from orders/echo, orders/order");
    let for_new = |workflow| {
        format!("restore --from {backup} --new-workflows --in-doubt {workflow}={ids} --trust-missing-identities")
    };
    new.run(&for_new("odrers/refund")).ends_with(1, "choose from orders/echo, orders/order");
    assert!(!new.dir().exists());
    old.run(&restore).ends_with(1, "it holds a cluster");
    new.run(&format!("{} --uncalled {}", for_new("orders/refund"), other_effects())).ends_with(0, "Restored");
}

/// All but the one that orders call.
fn other_effects() -> String {
    let application = poison::add_to(Application::new());
    application
        .catalog()
        .effects()
        .into_iter()
        .map(|effect| application.catalog().name_of(effect))
        .collect::<Vec<_>>()
        .join(",")
}

pub fn a_list_that_could_let_a_call_be_repeated_is_refused_and_a_sound_one_is_counted() {
    let (old, new) = (Site::new(), Site::new());
    let ((up, info), backup, list) = (old.up(""), old.beside("backup"), old.beside("list"));
    back_up(&old, &backup);
    assert_eq!(ask(&info, "PUT", "/orders/late"), "sent");
    up.stop(Signal::SIGTERM);
    let restore = |text: &str, flags: &str| {
        fs::write(&list, text).unwrap();
        new.run(&format!("restore --from {backup} --in-doubt orders/order={list} {flags}"))
    };
    let (line, uncalled) = (
        r#"{"id": "late", "effect": "stock/send", "input": "late"}"#,
        format!("--trust-missing-identities --uncalled {}", other_effects()),
    );
    for (text, advice) in [
        ("id,amount\nlate,100\n", "line 1 is not a JSON object"),
        ("\n", "--nothing-in-doubt"),
        (r#"{"id": "late"}"#, "--trust-bare-ids"),
        (&line.replace(r#"input": "late""#, r#"input": {"ordre": null}"#), "a null for `input.ordre`"),
        (&line.replace("send", "snd"), "no effect named `stock/snd`"),
        (&format!("{line}\n{}", line.replace(r#"input": "late""#, r#"input": "other""#)), "`identity`"),
    ] {
        restore(text, &uncalled).ends_with(1, advice);
    }
    restore(line, "").ends_with(1, "has no `identity`");
    restore(line, "--trust-missing-identities").ends_with(1, "give `--uncalled ");
    restore(line, &format!("{uncalled},stock/snd")).ends_with(1, "no effect named `stock/snd`");
    restore(line, "--nothing-in-doubt").ends_with(2, "cannot be used with");
    assert!(!new.dir().exists());

    restore(&format!("\u{feff}{line}\r\n\r\n"), &uncalled).ends_with(0, "Ids listed: 1. Calls listed: 1.");
    let (_up, info) = new.up("");
    assert_eq!(["late", "new"].map(|order| ask(&info, "PUT", &format!("/orders/{order}"))), ["resolved", "sent"]);
}

/// Changes the manifest, and gives it the checksum that it then needs.
fn forge(manifest: &Path, change: impl FnOnce(&mut Value)) {
    fn read<T: serde::de::DeserializeOwned>(value: &Value) -> T {
        T::deserialize(value).unwrap()
    }
    let mut sealed: Value = serde_json::from_slice(&fs::read(manifest).unwrap()).unwrap();
    let backup = &mut sealed["backup"];
    change(backup);
    let layout: Layout = read(&backup["shape"]["layout"]);
    let places: Vec<Place> = read(&backup["shape"]["places"]);
    let places = Vec::from_iter(places.into_iter().map(|it| (it.machine, it.listen, it.ingress)));
    let shape = (tidewater_protocol::LayoutV1::from(layout.clone()), places);
    let mut summed = codec::encode(&(read::<u64>(&backup["began_micros"]), shape)).to_vec();
    layout.append_later_fields(&mut summed);
    let shard =
        |it: &Value| -> (Capture, u64, String) { (read(&it["capture"]), read(&it["bytes"]), read(&it["checksum"])) };
    let shards: Vec<_> = backup["shards"].as_array().unwrap().iter().map(shard).collect();
    codec::append(&shards, &mut summed);
    let checksum = blake3::hash(&summed);
    sealed["checksum"] = json!(checksum.to_string());
    fs::write(manifest, sealed.to_string()).unwrap();
}

pub fn a_forged_backup_is_refused_before_anything_is_touched() {
    let (old, new) = (Site::new(), Site::new());
    let ((up, _), backup) = (old.up(""), old.beside("backup"));
    back_up(&old, &backup);
    up.stop(Signal::SIGTERM);
    let [manifest, shard] = ["manifest.json", "1.shard"].map(|name| Path::new(&backup).join(name));
    let (sound_manifest, sound_shard) = (fs::read(&manifest).unwrap(), fs::read(&shard).unwrap());
    let (victim, precious) = (new.beside("victim"), new.beside("victim/flush-log/precious"));
    fs::create_dir_all(&precious).unwrap();

    let restore = format!("restore --from {backup} --nothing-in-doubt");
    let is_refused = |why: &str| {
        new.run(&restore).ends_with(1, why);
        assert!(Path::new(&precious).exists() && !new.dir().exists());
        fs::write(&manifest, &sound_manifest).unwrap();
    };
    for (field, forged, why) in [
        ("/shape/layout/nodes/0/name", json!("../../victim"), "cannot be a name"),
        ("/shape/layout/nodes/0/name", json!(victim), "cannot be a name"),
        ("/shape/layout/nodes/0/name", json!("node-1"), "would share a folder"),
        ("/shape/layout/services/1/name", json!("../victim"), "cannot be a name"),
        ("/shape/layout/shards/1/founders/0", json!(9), "do not fit together"),
        ("/shards", json!([]), "each shard once"),
    ] {
        forge(&manifest, |backup| *backup.pointer_mut(field).unwrap() = forged);
        is_refused(why);
    }
    for (bytes, why) in [(&[][..], "lacks its last part"), (&[1, 0, 0, 0, 9], "cannot read the backup")] {
        fs::write(&shard, bytes).unwrap();
        forge(&manifest, |backup| {
            let saved = backup["shards"].as_array_mut().unwrap().iter_mut().find(|it| it["capture"]["shard"] == 1);
            saved.unwrap()["checksum"] = json!(blake3::hash(bytes).to_string());
        });
        is_refused(why);
    }
    fs::write(&shard, sound_shard).unwrap();
    fs::rename(&shard, old.beside("elsewhere")).unwrap();
    symlink(old.beside("elsewhere"), &shard).unwrap();
    is_refused("it is a link");

    fs::rename(old.beside("elsewhere"), &shard).unwrap();
    new.run(&restore).ends_with(0, "Restored");
    assert!(is_private(&new.dir().join("nodes")));
}

pub fn a_restore_changes_nothing_elsewhere_and_nothing_at_all_when_it_refuses() {
    let (old, new) = (Site::new(), Site::new());
    let ((up, _), backup) = (old.up(""), new.dir().join("restoring"));
    fs::create_dir(new.dir()).unwrap();
    back_up(&old, backup.to_str().unwrap());
    up.stop(Signal::SIGTERM);
    let restore = format!("restore --from {} --nothing-in-doubt", backup.display());

    fs::remove_file(old.dir().join("up.pid")).unwrap();
    old.run(&restore).ends_with(1, "it holds a cluster");
    assert!(!old.dir().join("up.pid").exists());

    let [shared_folder, precious] = ["shared", "precious"].map(|name| PathBuf::from(new.beside(name)));
    fs::create_dir(&shared_folder).unwrap();
    fs::set_permissions(&shared_folder, fs::Permissions::from_mode(0o755)).unwrap();
    fs::write(&precious, "kept").unwrap();
    for (name, target) in [("up.pid", &precious), ("nodes", &shared_folder)] {
        symlink(target, new.dir().join(name)).unwrap();
        new.run(&restore).ends_with(1, "is a link");
        fs::remove_file(new.dir().join(name)).unwrap();
        assert_eq!(fs::read_dir(new.dir()).unwrap().count(), 1);
    }

    fs::write(new.dir().join("nodes"), "").unwrap();
    new.run(&restore).ends_with(1, "");
    fs::remove_file(new.dir().join("nodes")).unwrap();
    fs::create_dir(new.dir().join("secret")).unwrap();
    new.run(&restore).ends_with(1, "");
    fs::remove_dir(new.dir().join("secret")).unwrap();
    assert_eq!(fs::read_dir(new.dir()).unwrap().count(), 1);

    symlink(&shared_folder, new.dir().join("logs")).unwrap();
    new.run(&restore).ends_with(0, "Restored");
    assert!(backup.join("manifest.json").exists() && !is_private(&shared_folder));
    assert_eq!(fs::read_to_string(precious).unwrap(), "kept");
}

pub fn a_backup_during_failovers_is_whole_or_leaves_nothing() {
    let (old, new) = (Site::new(), Site::new());
    let (up, info) = old.up("--threads 2");
    ask(&info, "PUT", "/orders/first");
    let mut whole = None;
    for (round, shard) in ["stock/0", "stock/1", "orders/0"].into_iter().enumerate() {
        old.wait_for_status(0);
        let (out, victim) = (old.beside(&format!("backup-{round}")), leader(&old.info(), shard).pid);
        let mut backup = old.run(&format!("backup --out {out}"));
        // The folder appears just before the shards are asked to hold.
        while !Path::new(&out).exists() && !backup.has_ended() {}
        signal(victim, Signal::SIGKILL);
        assert_eq!(backup.wait().success(), Path::new(&out).exists(), "{}", backup.output());
        whole = Path::new(&out).exists().then_some(out).or(whole);
        ask(&info, "PUT", &format!("/orders/{round}"));
    }
    let whole = whole.unwrap_or_else(|| {
        back_up(&old, &old.beside("calm"));
        old.beside("calm")
    });
    up.stop(Signal::SIGTERM);

    new.run(&format!("restore --from {whole} --nothing-in-doubt")).ends_with(0, "Restored");
    let (_up, info) = new.up("");
    assert!(ask(&info, "GET", "/taken").contains("first"));
}

pub fn three_machines_are_restored_under_a_new_id_and_resolve_the_ids_in_doubt() {
    let (old, new) = ([(); 3].map(|()| Site::new()), [(); 3].map(|()| Site::new()));
    let [file, backup, ids] = ["cluster.toml", "backup", "ids"].map(|name| old[0].beside(name));
    let base_port = free_ports().to_string();
    shop(["init-cluster", "127.0.0.1,127.0.0.1,127.0.0.1", "--base-port", &base_port, "--out", &file])
        .ends_with(0, "Wrote");
    let start = |sites: &[Site; 3]| {
        let mut ups = [0, 1, 2].map(|number| sites[number].run(&format!("up --config {file} --machine m{number}")));
        sites[0].init();
        let [info, ..] = [0, 1, 2].map(|number| sites[number].ready(&mut ups[number]));
        (ups, info)
    };
    let (ups, info) = start(&old);
    ask(&info, "PUT", "/orders/before");
    back_up(&old[1], &backup);
    ask(&info, "PUT", "/orders/after");
    ups.into_iter().for_each(|up| up.stop(Signal::SIGTERM));

    fs::write(&ids, "{\"id\": \"before\"}\n{\"id\": \"after\"}\n").unwrap();
    let restore =
        format!("restore --from {backup} --in-doubt orders/order={ids} --trust-bare-ids --config {file} --machine");
    let mut refused = new[0].run(&format!("{restore} m0"));
    assert!(!refused.wait().success());
    let mark = refused.output().split('`').nth(3).expect("it names the end of the id").to_owned();
    let text = fs::read_to_string(&file).unwrap();
    let id = text.lines().find(|line| line.starts_with("id = ")).unwrap();
    fs::write(&file, text.replace(id, &format!("id = \"again{mark}\""))).unwrap();
    (0..3).for_each(|number| new[number].run(&format!("{restore} m{number}")).ends_with(0, "Restored"));

    let (_ups, info) = start(&new);
    assert_eq!(ask(&info, "GET", "/taken"), r#"["before"]"#);
    let mut list = new[0].run("workflows list --ended");
    assert!(list.wait().success() && list.output().contains("before") && !list.output().contains("after"));
    let receipts = ["before", "after", "new"].map(|order| ask(&info, "PUT", &format!("/orders/{order}")));
    assert_eq!(receipts, ["sent", "resolved", "sent"]);
}

pub fn up_refuses_a_folder_whose_restore_was_cut_short_and_the_restore_can_be_run_again() {
    let (old, new) = (Site::new(), Site::new());
    let ((up, info), backup, ids) = (old.up(""), old.beside("backup"), old.beside("ids"));
    ask(&info, "PUT", "/orders/first");
    back_up(&old, &backup);
    up.stop(Signal::SIGTERM);

    // Nobody writes to this pipe, so the restore gets no further than reading its list.
    Process::start(&["mkfifo".into(), ids.clone()]).ends_with(0, "");
    let stuck = new.run(&format!("restore --from {backup} --in-doubt orders/order={ids}"));
    eventually("the restore has begun", || new.dir().join(".nodes.draft").exists().then_some(()));
    drop(stuck);
    new.run("up").ends_with(1, "has not finished");

    new.run(&format!("restore --from {backup} --nothing-in-doubt")).ends_with(0, "Restored");
    let (_up, info) = new.up("");
    assert!(ask(&info, "GET", "/taken").contains("first"));
}

pub fn a_restored_cluster_without_its_data_founds_no_shard_and_says_what_to_do() {
    let (old, new) = (Site::new(), Site::new());
    let ((up, _), backup) = (old.up(""), old.beside("backup"));
    back_up(&old, &backup);
    up.stop(Signal::SIGTERM);
    new.run(&format!("restore --from {backup} --nothing-in-doubt")).ends_with(0, "Restored");
    fs::remove_dir_all(new.dir().join("nodes")).unwrap();

    let up = new.run("up");
    eventually("`up` says why it waits", || {
        assert!(!up.output().contains("ready:"), "it serves empty shards");
        up.output().contains("`restore` has missed").then_some(())
    });
    new.run("status").ends_with(3, "`restore` has missed");
}

pub fn a_retention_outlasts_a_start_without_its_flag_and_a_restore() {
    let (old, new) = (Site::new(), Site::new());
    let backup = old.beside("backup");
    old.up("--retention-hours 8760").0.stop(Signal::SIGTERM);
    let (up, _) = old.up("");
    back_up(&old, &backup);
    up.stop(Signal::SIGTERM);

    new.run(&format!("restore --from {backup} --nothing-in-doubt")).ends_with(0, "Restored");
    let _up = new.up("");
    let plan: Value = serde_json::from_slice(&fs::read(new.dir().join("plan.json")).unwrap()).unwrap();
    assert_eq!(plan["tuning"]["retention_hours"], 8760);
}

pub fn a_grown_cluster_of_five_machines_is_restored_onto_three_which_can_grow_again() {
    let (old, alone, machines) = (Site::new(), Site::new(), Machines::new(4));
    let ((up, info), backup) = (old.up("--machines 5"), old.beside("backup"));
    let orders = Vec::from_iter((0..10).map(|number| format!("order-{number}")));
    orders.iter().for_each(|order| _ = ask(&info, "PUT", &format!("/orders/{order}")));
    old.run("grow --shards stock=3").ends_with(0, "");
    back_up(&old, &backup);
    up.stop(Signal::SIGINT);
    let restore = format!("restore --from {backup} --nothing-in-doubt");
    let check = |info: &tidewater::ClusterInfo| {
        assert_eq!((info.ingress.len(), shard_count(info)), (3, 6));
        assert_eq!(ask(info, "GET", "/taken"), json!(orders).to_string());
        assert_eq!(ask(info, "PUT", "/orders/new"), "sent");
    };

    alone.run(&format!("{restore} --machines 3")).ends_with(0, "Restored");
    check(&alone.up("").1);

    let restore_on = |number: usize, file: &str| {
        machines.sites[number].run(&format!("{restore} --config {file} --machine m{number}"))
    };
    restore_on(0, &machines.file("four.toml", &[(&[3], "")])).ends_with(1, "machines at the top");
    let (first, mut refused) = (&machines.first_file, restore_on(0, &machines.first_file));
    refused.wait();
    let mark = refused.output().split('`').nth(3).expect("it names the end of the id").to_owned();
    let marked = fs::read_to_string(first).unwrap().replace("\"\nsecret_file", &format!("{mark}\"\nsecret_file"));
    fs::write(first, marked).unwrap();
    (0..3).for_each(|number| restore_on(number, first).ends_with(0, "machines are m0, m1, m2."));
    let mut ups = [0, 1, 2].map(|number| machines.start(number, first));
    machines.sites[0].init();
    let info = machines.sites[0].ready(&mut ups[0]);
    check(&info);

    let grown = machines.file("grown.toml", &[(&[], "shards.stock = 3"), (&[3], "shards.stock = 4")]);
    let (_fourth, taken) = (machines.start(3, &grown), ask(&info, "GET", "/taken"));
    machines.sites[0].run(&format!("grow --config {grown}")).ends_with(0, "");
    assert_eq!((shard_count(&info), ask(&info, "GET", "/taken")), (7, taken));
}
