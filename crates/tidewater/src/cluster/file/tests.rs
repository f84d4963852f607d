//! What a cluster file makes of a new cluster, and of one that exists.

use tidewater_protocol::{Application, ServicePlan};

use super::*;

const FILE: &str = r#"id = "test"
secret_file = "secret"
base_port = 7000
flush_ms = 5
machines = [
  { name = "a", host = "10.0.0.1", domain = "left" },
  { name = "b", host = "10.0.0.2", domain = "left" },
  { name = "c", host = "10.0.0.3" },
  { name = "d", host = "10.0.0.4" },
]
[shards]
orders = 6
"#;

fn plan(text: &str) -> Result<Plan, Error> {
    let orders = ServicePlan { name: "orders".into(), shards: 1, nodes: 1, beside: None };
    let (file, services) = (ClusterFile::parse(Path::new("cluster.toml"), text.into())?, [orders]);
    let draft = file.draft("a", &Application::new(), &services)?;
    file.counted(&services).map(|_| draft)
}

#[test]
fn machines_in_one_domain_share_its_nodes_but_never_a_shard() {
    let plan = plan(FILE).unwrap();
    let on_left = |node: &&tidewater_protocol::NodeId| plan.places[usize::from(node.0)].machine.as_str() < "c";

    assert!(plan.layout.shards.iter().all(|shard| shard.founders.iter().filter(on_left).count() == 1));
    assert!(["a", "b", "c", "d"].iter().all(|name| plan.places.iter().any(|place| place.machine == *name)));
    let local: Vec<_> = plan.local_addresses().map(|address| address.to_string()).collect();
    assert_eq!(local, ["10.0.0.1:7000", "10.0.0.1:7001"]);
}

#[test]
fn the_file_of_a_restored_cluster_may_name_its_workers_services() {
    let restored = FILE.replace("\"test\"", "\"test-restored9-0a1b\"");
    assert_eq!(plan(&format!("{restored}bank = 3\n")).unwrap().shape(), plan(&restored).unwrap().shape());
    assert!(plan(&format!("{FILE}bank = 3\n")).is_err());
}

#[test]
fn five_domains_give_a_new_coordinator_five_replicas_and_the_counts_cannot_be_edited_later() {
    let five = FILE.replace(", domain = \"left\"", "").replace("\n]", "\n  { name = \"e\", host = \"10.0.0.5\" },\n]");
    for (line, counts) in [("", [5, 3]), ("replicas = 5", [5, 5]), ("coordinator_replicas = 3", [3, 3])] {
        let text = five.replace("flush_ms = 5", line);
        assert_eq!([0, 1].map(|shard| plan(&text).unwrap().layout.shards[shard].founders.len()), counts);
        let edited = ClusterFile::parse(Path::new("cluster.toml"), text).unwrap();
        let refusal = edited.check_against(&plan(&five).unwrap().shape()).err().map(|error| error.to_string());
        assert_eq!(refusal.is_some_and(|it| it.contains("line 4: the cluster began with")), !line.is_empty());
    }
}

#[test]
fn another_layout_is_another_cluster() {
    assert_ne!(plan(FILE).unwrap().cluster, plan(&FILE.replace("orders = 6", "orders = 7")).unwrap().cluster);
}

#[test]
fn growth_keeps_every_address_and_uses_the_new_machine() {
    let section = "[[growth]]\nmachines = [{ name = \"e\", host = \"10.0.0.5\" }]\nshards = { orders = 9 }";
    let (before, after) = (plan(FILE).unwrap(), plan(&format!("{FILE}{section}")).unwrap());

    assert_ne!(after.cluster, before.cluster, "a draft that is ahead must get no link with the cluster");
    assert!(after.layout.extends(&before.layout) && after.places.starts_with(&before.places));
    assert!(after.places.iter().any(|place| place.listen.to_string() == "10.0.0.5:7000"));
    let addresses: std::collections::BTreeSet<_> = after.places.iter().map(|place| place.listen).collect();
    assert_eq!(addresses.len(), after.layout.nodes.len());
}

#[test]
fn a_machine_that_joins_an_old_domain_gets_a_node_and_its_share_of_leaders() {
    let section = "[[growth]]\nmachines = [{ name = \"e\", host = \"10.0.0.5\", domain = \"left\" }]";
    let Plan { layout, places, .. } = plan(&format!("{FILE}{section}")).unwrap();

    assert!(places.iter().map(|place| &place.machine).eq(["a", "c", "d", "b", "e"]));
    assert!(layout.shards.iter().any(|shard| places[usize::from(shard.preferred[0].0)].machine == "e"));
}

#[test]
fn each_mistake_is_reported_with_its_line() {
    for (right, wrong, expected) in [
        ("flush_ms = 5", "flush_ms = 5000", "line 4: this must be from 0 to 1000"),
        ("flush_ms = 5", "replicas = 4", "line 4: a shard has three replicas or five, not 4"),
        ("flush_ms = 5", "coordinator_replicas = 5", "line 5: 5 replicas need 5 machines"),
        ("flush_ms = 5", "flush = 5", "line 4: unknown field `flush`"),
        ("flush_ms = 5", "flush_ms = ", "line 4: "),
        ("7000", "65535", "line 3: the nodes' ports"),
        ("name = \"d\"", "name = \"c\"", "line 9: machine `c` is named twice"),
        ("name = \"d\"", "name = \"/../../d\"", "line 9: \"/../../d\" cannot be a name"),
        ("10.0.0.3\"", "10.0.0.3\", domain = \"left\"", "line 5: a shard's three replicas"),
        ("10.0.0.3", "127.0.1.1", "line 8: `127.0.1.1` and the first host"),
        ("orders = 6", "order = 6", "line 12: there is no service named `order`"),
        ("orders = 6", "orders = 6\n[[growth]]\nshards.orders = 5", "line 13: service `orders` has 6 shards"),
        ("orders = 6", "orders = 6\n[[growth]]\nwithout = [\"z\"]", "line 14: there is no machine named `z`"),
        ("orders = 6", "", "line 11: add the number of shards for `orders`"),
    ] {
        let message = plan(&FILE.replace(right, wrong)).err().expect(wrong).to_string();
        assert!(message.contains(expected), "{wrong}: {message}");
    }
}

fn file(text: &str) -> ClusterFile {
    ClusterFile::parse(Path::new("cluster.toml"), text.into()).unwrap()
}

#[test]
fn a_file_with_a_date_for_the_first_start_still_opens() {
    assert_eq!(plan(&format!("first_start_by = 2020-01-01\n{FILE}")).unwrap().cluster, plan(FILE).unwrap().cluster);
}

#[test]
fn a_stored_shape_takes_new_hosts_from_the_file_and_keeps_those_that_it_does_not_name() {
    let grown =
        plan(&format!("{FILE}[[growth]]\nmachines = [{{ name = \"e\", host = \"10.0.0.5\" }}]")).unwrap().shape();
    let moved = file(&FILE.replace("10.0.0.3", "10.0.0.9")).with_addresses(grown.clone()).unwrap();

    assert_eq!(moved.layout, grown.layout);
    let listens: Vec<_> = moved.places.iter().map(|place| place.listen.to_string()).collect();
    assert_eq!(listens, [1, 9, 4, 2, 5].map(|host| format!("10.0.0.{host}:7000")));
}

#[test]
fn an_edit_of_how_the_cluster_began_is_reported_with_its_line() {
    let shape = plan(FILE).unwrap().shape();
    file(FILE).check_against(&shape).unwrap();
    for (right, wrong, expected) in [
        ("orders = 6", "orders = 7", "line 12: `orders` began with 6 shards"),
        ("orders = 6", "orders = 6\nextra = 1", "line 13: the cluster did not begin with a service `extra`"),
        ("orders = 6", "orders = 6\n[nodes]\norders = 6", "line 14: `orders` runs on shared nodes"),
        ("name = \"d\"", "name = \"e\"", "line 9: the cluster has no machine `e`"),
        ("domain = \"left\"", "domain = \"right\"", "line 6: the cluster has no machine `a` in the domain `right`"),
    ] {
        let message = file(&FILE.replace(right, wrong)).check_against(&shape).expect_err(wrong).to_string();
        assert!(message.contains(expected), "{wrong}: {message}");
    }
}

#[test]
fn only_a_file_that_has_all_of_the_clusters_growth_may_add_to_it() {
    const MACHINE: &str = "[[growth]]\nmachines = [{ name = \"e\", host = \"10.0.0.5\" }]\n";
    const SHARDS: &str = "[[growth]]\nshards.orders = 9\n";
    const WITHOUT: &str = "[[growth]]\nwithout = [\"b\"]\n";
    let text = |sections: &[&str]| format!("{FILE}{}", sections.concat());
    let shape = plan(&text(&[MACHINE, SHARDS, WITHOUT])).unwrap().shape();
    let pending = |sections: &[&str]| file(&text(sections)).pending_sections(&shape).map_err(|it| it.to_string());

    assert_eq!(pending(&[MACHINE, SHARDS, WITHOUT]), Ok(3..3));
    assert_eq!(pending(&[MACHINE, SHARDS, WITHOUT, "[[growth]]\nshards.orders = 12"]), Ok(3..4));
    assert!(pending(&[SHARDS, WITHOUT]).unwrap_err().contains("it has the machine `e`"));
    assert!(pending(&[MACHINE, WITHOUT]).unwrap_err().contains("`orders` has 9 shards, not 6"));
    assert!(pending(&[MACHINE, SHARDS]).unwrap_err().contains("it has left out the machine `b`"));
}

#[test]
fn a_section_adds_a_service_only_if_the_build_has_it() {
    let service = |name: &str| ServicePlan { name: name.into(), shards: 1, nodes: 0, beside: None };
    let (grown, shape) = (file(&format!("{FILE}[[growth]]\nshards.bills = 3")), plan(FILE).unwrap().shape());
    let message = grown.proposal(0, &shape, &[service("orders")]).unwrap_err().to_string();
    assert!(message.contains("line 13: the application has no service named `bills`"), "{message}");

    let build = ["bills", "orders"].map(service);
    let added = grown.proposal(0, &shape, &build).unwrap().apply_to(&shape).unwrap();
    assert_eq!(added.layout.service("bills").unwrap().roots, 3);
    assert_eq!(grown.pending_sections(&added).unwrap(), 1..1);
    assert_eq!(grown.draft("a", &Application::new(), &build).unwrap().shape(), added);
    assert_eq!(grown.shape_for_backup(&shape, &build).unwrap(), added);
}

#[test]
fn a_backup_of_other_machines_takes_the_files_zones_and_keeps_its_replicas_unless_the_file_says_otherwise() {
    let fifth = "  { name = \"e\", host = \"10.0.0.5\" },\n  { name = \"f\", host = \"10.0.0.6\" },\n]\nreplicas = 5\n";
    let saved = plan(&FILE.replacen("]\n", fifth, 1)).unwrap().shape();
    let message = file(FILE).shape_for_backup(&saved, &[]).unwrap_err().to_string();
    assert!(message.contains("line 5: 5 replicas need 5 machines"), "{message}");

    let shape = file(&format!("replicas = 3\n{}", with_zones())).shape_for_backup(&saved, &[]).unwrap();
    assert_eq!((shape.places.len(), shape.layout.replicas.most()), (4, 3));
    assert!(shape.layout.shards.iter().all(|shard| shape.layout.zone_of(shard.founders[0]) == "west"));
}

fn with_zones() -> String {
    FILE.replace("\"left\"", "\"left\", zone = \"west\"")
        .replace("0.3\"", "0.3\", zone = \"north\"")
        .replace("0.4\"", "0.4\", zone = \"east\"")
        .replace("flush_ms = 5", "leader_zone = \"west\"")
}

#[test]
fn each_mistake_in_zones_is_reported_with_its_line() {
    for (right, wrong, expected) in [
        ("leader_zone = \"west\"", "leader_zone = \"south\"", "line 4: no machine is in the zone `south`"),
        (", zone = \"north\"", "", "line 8: `c` has no zone"),
        (", zone = \"west\"", ", zone = \"east\"", "line 7: `left` is in the zone `east`, and cannot be in another"),
    ] {
        let error = plan(&with_zones().replacen(right, wrong, 1)).err().unwrap().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn zones_and_the_leader_zone_change_only_by_growth() {
    let pending = |text: &str, running: &str| {
        let file = ClusterFile::parse(Path::new("cluster.toml"), text.into()).unwrap();
        file.pending_sections(&plan(running).unwrap().shape()).map_err(|error| error.to_string())
    };
    let first = with_zones();
    let moved = format!("{first}[[growth]]\nleader_zone = \"east\"\n");
    let spread = format!("{moved}[[growth]]\nleader_zone = \"\"\n");
    assert_eq!([&first, &moved, &spread].map(|running| pending(&spread, running)), [Ok(0..2), Ok(1..2), Ok(2..2)]);
    let edited = first.replace("leader_zone = \"west\"", "leader_zone = \"east\"");
    assert!(pending(&edited, &first).unwrap_err().contains("line 4: the cluster did not begin with the leader zone"));

    assert!(pending(&first, FILE).unwrap_err().contains("line 6: the cluster began without zones"));
    let given = format!("{FILE}[[growth]]\nzones = {{ left = \"west\", c = \"north\", d = \"east\" }}");
    assert_eq!([FILE, &given].map(|running| pending(&given, running)), [Ok(0..1), Ok(1..1)]);
}

#[test]
fn a_changed_count_of_nodes_or_a_removed_machine_is_refused_but_an_outdated_file_is_not() {
    let text = format!("{FILE}[nodes]\norders = 8\n");
    let section = "[[growth]]\nmachines = [{ name = \"e\", host = \"10.0.0.5\" }]\nshards.orders = 12";
    let without_d = text.replace("  { name = \"d\", host = \"10.0.0.4\" },\n", "");
    for newest in [text.clone(), format!("{text}{section}")] {
        let (origin, shape) = (file(&newest).origin(), plan(&newest).unwrap().shape());
        let check = |text: &str| file(text).check_origin(&origin, &shape, &[].into()).map_err(|it| it.to_string());
        assert_eq!((check(&text), check(&newest)), (Ok(()), Ok(())));
        for count in ["= 7", "= 40"] {
            assert!(check(&text.replace("= 8", count)).unwrap_err().contains("line 14: `orders` began with 8"));
        }
        assert!(check(&without_d).unwrap_err().contains("line 5: the machine `d` is missing"));
        file(&without_d).check_origin(&origin, &shape, &shape.nodes_on("d").into_iter().collect()).unwrap();
        file(&without_d).check_origin(&file(&without_d).origin_after(origin), &shape, &[].into()).unwrap();
    }
}

#[test]
fn a_machine_that_first_saw_an_edited_file_takes_both_that_and_the_true_one() {
    let text = format!("{FILE}[nodes]\norders = 8\n");
    let shape = plan(&text).unwrap().shape();
    for edited in ["= 7", "= 40"].map(|count| file(&text.replace("= 8", count))) {
        edited.check_origin(&edited.origin(), &shape, &[].into()).unwrap();
        file(&text).check_origin(&edited.origin(), &shape, &[].into()).unwrap();
    }
}

fn draft_of_two_services(top: &str, growth: &str) -> Result<Plan, Error> {
    let services = ["orders", "stock"].map(|name| ServicePlan { name: name.into(), shards: 1, nodes: 0, beside: None });
    file(&format!("{top}\n{FILE}stock = 9\n{growth}")).draft("a", &Application::new(), &services)
}

#[test]
fn services_share_shards_only_if_the_file_says_so_and_an_earlier_file_keeps_its_id() {
    let [earlier, apart, shared] = ["", "shards_per_node = 1\nown_shards = ['all']", "shards_per_node = 1"]
        .map(|top| draft_of_two_services(top, "").unwrap());
    assert_eq!([&earlier, &apart, &shared].map(|plan| plan.layout.shards.len()), [16, 16, 5]);
    assert!(earlier.cluster == apart.cluster && earlier.cluster != shared.cluster);
    let refusal = draft_of_two_services("own_shards = ['stokc']", "").err().unwrap().to_string();
    assert!(refusal.contains("line 1") && refusal.contains("choose from orders, stock"), "{refusal}");
}

#[test]
fn a_section_that_splits_shared_shards_explains_the_other_instances_that_they_give() {
    let (top, first, second) =
        ("shards_per_node = 1", "[[growth]]\nshards.orders = 7\n", "[[growth]]\nshards.stock = 17\n");
    let pending = |listed: &str, applied: &str| {
        let shape = draft_of_two_services(top, applied).unwrap().shape();
        file(&format!("{top}\n{FILE}stock = 9\n{listed}")).pending_sections(&shape).ok()
    };
    let both = format!("{first}{second}");
    assert_eq!(
        [pending(&both, ""), pending(&both, first), pending(&both, &both)],
        [Some(0..2), Some(1..2), Some(2..2)]
    );
    assert_eq!([pending("", first), pending(first, &both)], [None, None]);
    let machine = "[[growth]]\nmachines = [{ name = 'e', host = '10.0.0.5' }]\n";
    assert_eq!([pending(machine, machine), pending("", machine)], [Some(1..1), None]);
}

#[test]
fn a_cluster_logs_once_if_its_file_says_so_and_stays_the_same_cluster() {
    for (line, logs_once) in [("", false), ("log_once = false", false), ("log_once = true", true)] {
        let text = FILE.replace("flush_ms = 5", line);
        let file = ClusterFile::parse(Path::new("cluster.toml"), text.clone()).unwrap();
        assert_eq!(Tuning::default().or(file.tuning().unwrap()).settings().log_once, logs_once, "{line}");
        assert_eq!(plan(&text).unwrap().cluster, plan(FILE).unwrap().cluster);
    }
    let refusal = plan(&FILE.replace("flush_ms = 5", "log_once = \"yes\"")).err().unwrap().to_string();
    assert!(refusal.contains("line 4") && refusal.contains("boolean"), "{refusal}");
}
