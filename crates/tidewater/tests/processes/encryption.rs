//! TLS between nodes and at the ingress.

use std::{
    fs,
    net::{SocketAddr, TcpStream},
    path::Path,
    time::{Duration, SystemTime},
};

use nix::sys::signal::Signal;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use rustls::{
    ClientConfig, ClientConnection, RootCertStore,
    pki_types::{CertificateDer, pem::PemObject},
};
use tidewater::ClusterInfo;

use crate::{
    harness::{Site, eventually, free_ports, http, is_private, shop, signal},
    membership::Machines,
};

pub fn a_local_cluster_uses_tls_from_when_it_is_asked_until_it_is_told_not_to() {
    let site = Site::new();
    for (flags, scheme) in [("", "http://"), ("--tls", "https://"), ("", "https://"), ("--no-tls", "http://")] {
        let (up, info) = site.up(flags);
        assert!(info.ingress.iter().all(|url| url.starts_with(scheme)), "with `{flags}`: {:?}", info.ingress);
        site.wait_for_status(0);
        let plain_url = format!("{}/v1/cluster", info.ingress[0].replace("https", "http"));
        assert_eq!(http("GET", &plain_url, &info.token).0 == 200, scheme == "http://");
        up.stop(Signal::SIGTERM);
    }
}

pub fn machines_get_their_own_key_alone_and_no_secret_is_ever_logged() {
    let sites = [(); 3].map(|()| Site::new());
    let (file, base_port) = (sites[0].beside("cluster.toml"), free_ports().to_string());
    shop(["init-cluster", "localhost", "127.0.0.1", "127.0.0.1", "--base-port", &base_port, "--out", &file])
        .ends_with(0, "Certificates for 3 machines");
    let start = |number: usize| sites[number].run(&format!("up --tls --config {file} --machine m{number}"));
    let mut ups = vec![start(0), start(1)];
    // Renewing keeps the authority, so the last machine's new certificate goes with the others' old ones.
    eventually("both have their certificates", || ups.iter().all(|up| up.output().contains("starting")).then_some(()));
    shop(["certificates", "--config", &file]).ends_with(0, "Certificates for 3 machines");
    ups.push(start(2));
    sites[2].init();

    for (number, (site, up)) in sites.iter().zip(&mut ups).enumerate() {
        let info = site.ready(up);
        let key = site.dir().join(format!("certificates/machine-m{number}.key"));
        let files: Vec<_> = fs::read_dir(key.parent().unwrap()).unwrap().map(|file| file.unwrap().path()).collect();
        assert_eq!(Vec::from_iter(files.iter().filter(|path| path.extension().unwrap() == "key")), [&key]);
        assert!(is_private(&key) && is_private(&site.dir().join("nodes")));

        let line = |path: &Path, number| fs::read_to_string(path).unwrap().lines().nth(number).unwrap().to_owned();
        let secrets = [&info.token, &info.client_token, &line(&key, 2), &line(&site.dir().join("secret"), 0)];
        let logs: String = info.nodes.iter().map(|node| site.log(&node.name)).collect();
        let said = format!("{logs}{}{info:?}", up.output());
        assert!(secrets.iter().all(|secret| !said.contains(*secret)));
    }
}

/// The addresses are those set aside for documentation. Each `up` ends before it starts a node or sends a packet.
pub fn off_loopback_up_demands_certificates_for_the_machines_address() {
    let site = Site::new();
    let file = site.beside("cluster.toml");
    shop(["init-cluster", "192.0.2.1,192.0.2.2,192.0.2.3", "--out", &file]).ends_with(0, "Certificates");
    let up = |flags| site.run(&format!("up --config {file} --machine m0 {flags}"));

    fs::write(&file, fs::read_to_string(&file).unwrap().replace("192.0.2.1", "192.0.2.9")).unwrap();
    up("").ends_with(1, "is not for its address, 192.0.2.9");
    fs::remove_dir_all(site.beside("cluster.certificates")).unwrap();
    up("").ends_with(1, "authority.pem is missing");
    up("--no-tls").ends_with(1, "the network can read");
}

pub fn up_and_status_tell_of_certificates_that_have_expired_or_soon_will() {
    const DAY: Duration = Duration::from_secs(24 * 3_600);
    let (sites, now) = ([(); 3].map(|()| Site::new()), SystemTime::now());
    let (file, base_port) = (sites[0].beside("cluster.toml"), free_ports().to_string());
    shop(["init-cluster", "127.0.0.1,127.0.0.1,127.0.0.1", "--base-port", &base_port, "--out", &file])
        .ends_with(0, "Wrote");
    let start = |number: usize| sites[number].run(&format!("up --tls --config {file} --machine m{number}"));

    // The operator's own authority takes the place of the one that was made.
    let put = |name: &str, text| fs::write(sites[0].beside(&format!("cluster.certificates/{name}")), text).unwrap();
    let mut params = CertificateParams::default();
    params.distinguished_name.push(rcgen::DnType::CommonName, "The operator");
    (params.is_ca, params.not_after) = (IsCa::Ca(BasicConstraints::Unconstrained), (now + 20 * DAY).into());
    let authority = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
    put("authority.pem", authority.pem());
    let certify = |machine: &str, until: SystemTime| {
        let (mut params, key) = (CertificateParams::new(["127.0.0.1".into()]).unwrap(), KeyPair::generate().unwrap());
        params.not_after = until.into();
        put(&format!("machine-{machine}.pem"), params.signed_by(&key, &authority).unwrap().pem());
        put(&format!("machine-{machine}.key"), key.serialize_pem());
    };
    certify("m0", now - DAY);
    start(0).ends_with(1, "the certificate of machine m0 expired on");

    [("m0", 10), ("m1", 100), ("m2", 100)].into_iter().for_each(|(machine, days)| certify(machine, now + days * DAY));
    let mut ups = [0, 1, 2].map(start);
    sites[0].init();
    sites.iter().zip(&mut ups).for_each(|(site, up)| drop(site.ready(up)));
    let status_says = |number: usize, words: &str| {
        eventually(words, || {
            let mut status = sites[number].run("status");
            status.wait();
            Some(status.output()).filter(|said| said.contains(words))
        })
    };
    for said in [ups[0].output(), status_says(1, "machine m0 expires soon")] {
        assert!(said.contains("machine m0 expires soon") && said.contains("the authority expires soon"), "{said}");
        assert!(!said.contains("of machine m1"), "{said}");
    }

    // As if time had passed: the node starts again with the copy that `up` took, which has run out since.
    certify("m0", now - DAY);
    for name in ["machine-m0.key", "machine-m0.pem"] {
        let issued = sites[0].beside(&format!("cluster.certificates/{name}"));
        fs::copy(issued, sites[0].dir().join("certificates").join(name)).unwrap();
    }
    sites[0].info().nodes.iter().for_each(|node| signal(node.pid, Signal::SIGKILL));
    (0..2).for_each(|number| drop(status_says(number, "machine m0 expired on")));
}

pub fn a_rolling_restart_brings_in_new_certificates_and_stops_at_a_machine_that_cannot_use_its_own() {
    let machines = Machines::new(3);
    let (file, sites) = (&machines.first_file, &machines.sites);
    let mut ups = [0, 1, 2].map(|number| sites[number].run(&format!("up --tls --config {file} --machine m{number}")));
    sites[0].init();
    let infos = [0, 1, 2].map(|number| sites[number].ready(&mut ups[number]));
    let issued = |name: &str| sites[0].beside(&format!("cluster.certificates/machine-{name}"));
    let shows_the_newest = |number: usize| {
        let newest = CertificateDer::from_pem_file(issued(&format!("m{number}.pem"))).unwrap();
        shown_certificate(&infos[number]) == newest
    };

    shop(["certificates", "--config", file]).ends_with(0, "Certificates for 3 machines");
    eventually("the running nodes take them up", || (0..3).all(shows_the_newest).then_some(()));
    sites[0].run("restart --rolling").ends_with(0, "restarting m2: 1 of 1");
    assert_eq!([0, 1, 2].map(shows_the_newest), [true; 3]);

    shop(["certificates", "--config", file]).ends_with(0, "Certificates for 3 machines");
    fs::copy(issued("m2.key"), issued("m1.key")).unwrap();
    // The node may have taken up the sound pair meanwhile, and only another certificate makes it read the key again.
    fs::write(issued("m1.pem"), fs::read_to_string(issued("m1.pem")).unwrap() + "\n").unwrap();
    sites[0].run("restart --rolling --patience-s 10").ends_with(3, "restarting m1: 0 of 1; node-1 is down");
    machines.wait_for_log(1, "cannot use the certificates");
    let log = |number: usize| fs::read_to_string(sites[number].dir().join(format!("logs/node-{number}.log"))).unwrap();
    assert_eq!([0, 2].map(|number| log(number).matches("handing over, in order to stop").count()), [2, 1]);
    assert!(shows_the_newest(0));
}

/// What the ingress of this machine's node shows a client.
fn shown_certificate(info: &ClusterInfo) -> CertificateDer<'static> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(info.authority.as_ref().unwrap()).unwrap()).unwrap();
    let config = ClientConfig::builder_with_provider(tidewater_node::cryptography());
    let config =
        config.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots).with_no_client_auth();
    let address: SocketAddr = info.nodes[0].ingress.as_ref().unwrap().trim_start_matches("https://").parse().unwrap();
    let mut connection = ClientConnection::new(config.into(), address.ip().into()).unwrap();
    connection.complete_io(&mut TcpStream::connect(address).unwrap()).unwrap();
    connection.peer_certificates().unwrap()[0].clone()
}
