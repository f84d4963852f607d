"""Machines that come and go as pods do, and a load balancer in front of them."""

import shutil
import signal
import socket
import ssl
import subprocess
import threading
import time
from collections import Counter
from pathlib import Path

from harness import OneHost, ask, demand, each, need, program, spawn, story, within


def run(*command):
    subprocess.run(command, check=True, capture_output=True)


class Pods:
    """The greeter on machines that are known by name. The names come from a hosts file of the story's own."""

    def __init__(self, count):
        Path("nsswitch").write_text("hosts: files\n")
        Path("hosts").touch()
        run("mount", "--bind", "nsswitch", "/etc/nsswitch.conf")
        run("mount", "--bind", "hosts", "/etc/hosts")
        self.addresses, self.published, self.ups = {}, {}, {}
        for pod in range(count):
            self.move(pod, f"10.9.0.{pod + 1}")
        self.publish(*range(count))
        run(program("hello"), "init-cluster", ",".join(f"pod-{it}.test" for it in range(count)))

    def move(self, pod, address):
        if pod in self.addresses:
            run("ip", "addr", "del", f"{self.addresses[pod]}/32", "dev", "lo")
        run("ip", "addr", "add", address, "dev", "lo")
        self.addresses[pod] = address

    def publish(self, *pods, without=None):
        self.published.update({it: self.addresses[it] for it in pods})
        self.published.pop(without, None)
        Path("hosts").write_text("".join(f"{address} pod-{it}.test\n" for it, address in self.published.items()))

    def start(self, *pods, flags=()):
        for it in pods:
            words = ["--dir", f"d{it}", "--config", "cluster.toml", "--machine", f"m{it}", "--stop-notice-s", 0]
            self.ups[it] = spawn(f"m{it}", program("hello"), "up", *words, *flags)

    def begin(self, *flags):
        self.start(*self.addresses, flags=flags)
        need("the cluster to begin", lambda: self.succeeds("init") and self.is_well())
        return self

    def stop(self, *pods):
        for it in pods:
            self.ups[it].terminate()
        for it in pods:
            self.ups.pop(it).wait()

    def succeeds(self, *words):
        return subprocess.run([program("hello"), *words, "--dir", "d0"], capture_output=True, check=False).returncode == 0

    def is_well(self):
        return all(Path(f"d{it}/cluster.json").exists() for it in self.ups) and self.succeeds("status")


@story(seconds=8, needs=["ip"])
def a_machine_returns_at_a_new_address_with_its_old_certificate(is_control):
    """Its name gives the old address for a while longer. Control: it keeps its address."""
    pods = Pods(3).begin()
    pods.stop(2)
    pods.move(2, "10.9.0.3" if is_control else "10.9.1.3")
    pods.start(2)
    need("`up` to wait for its name", lambda: is_control or "not an address of this" in Path("m2.out").read_text())
    pods.publish(2)
    demand(within(45, pods.is_well), "45 s after its restart, the machine has not rejoined")


@story(seconds=12, needs=["ip"])
def a_cluster_that_starts_with_stale_names_finds_itself(is_control):
    """All machines move, and each starts before the later ones' names have followed. Control: no name is stale."""
    pods = Pods(3).begin()
    pods.stop(0, 1, 2)
    # m0 takes the address at which it still looks for m1.
    for pod, address in ((2, "10.9.1.3"), (1, "10.9.1.2"), (0, "10.9.0.2")):
        pods.move(pod, address)
    for pod in range(3):
        pods.publish(*range(3 if is_control else pod + 1))
        Path(f"m{pod}.out").unlink()
        pods.start(pod)
        need("`up` to have read the names", lambda pod=pod: "starting" in Path(f"m{pod}.out").read_text())
    demand(within(60, pods.is_well), "every name has been current for 60 s, and the cluster is still down")


@story(seconds=10, needs=["ip"])
def a_name_that_does_not_resolve_stops_no_other_machine(is_control):
    """A machine loses its disk after another was decommissioned, and lost its name. Control: the name stays."""
    pods = Pods(4).begin()
    need("m3 to be decommissioned", lambda: pods.succeeds("decommission", "m3"), seconds=0)
    pods.stop(3, 1)
    pods.publish(without=None if is_control else 3)
    shutil.rmtree("d1")
    pods.start(1)
    demand(within(45, pods.is_well), f"the machine has not rejoined: {Path('m1.out').read_text().splitlines()[-1]}")


@story(seconds=8, needs=["ip"])
def a_renewed_certificate_is_served_with_no_restart(is_control):
    """The files are replaced while the cluster runs. Control: nothing is renewed."""
    pods = Pods(3).begin()
    pid = Path("d0/run/node-0.pid").read_text()
    if not is_control:
        run(program("hello"), "certificates", "--config", "cluster.toml")
    wanted = ssl.PEM_cert_to_DER_cert(Path("cluster.certificates/machine-m0.pem").read_text())

    def shown():
        trust = ssl.create_default_context(cafile="cluster.certificates/authority.pem")
        with trust.wrap_socket(socket.create_connection(("pod-0.test", 7001)), server_hostname="pod-0.test") as link:
            return link.getpeercert(binary_form=True)

    demand(within(30, lambda: shown() == wanted), "30 s after the renewal, the node shows its old certificate")
    demand(Path("d0/run/node-0.pid").read_text() == pid and pods.is_well(), "the node did not stay up")


@story(seconds=30)
def readiness_fails_before_a_stop_and_returns_only_once_caught_up(is_control):
    """The node comes back with a disk whose syncs take 2 s. Control: its disk is sound."""
    shop = OneHost("hello", "--no-restart", "--stop-notice-s", "3")
    need("the node to be ready", lambda: shop.ask("GET", "/readyz", via=2)[0] == 200)
    pid = shop.pid(2)
    shop.send(signal.SIGTERM, 2)
    demand(within(3, lambda: shop.ask("GET", "/readyz", via=2)[0] == 503), "the node gave no notice of its stop")
    status, _ = shop.insist("PUT", "/v1/workflows/greeter/greet/late", "Ada", via=2, seconds=2)
    demand(status == 200, f"during its notice, the node answered a request with {status}")
    need("the node to stop", lambda: not Path(f"/proc/{pid}").exists())

    shop.slow_syncs(2, 0 if is_control else 2000)
    shop.start(2)
    need("the node to serve", lambda: shop.ask("GET", "/v1/workflows/greeter/greet/late", via=2)[0] == 200)
    is_ready = shop.ask("GET", "/readyz", via=2)[0] == 200
    demand(not is_ready or shop.is_well(), "the node was ready before it had caught up")
    shop.slow_syncs(2, 0)
    demand(within(60, lambda: shop.ask("GET", "/readyz", via=2)[0] == 200), "the node never became ready")


NGINX = """daemon off; master_process off; pid nginx.pid; error_log stderr; user root; events {}
http {
    access_log off;
    client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
    upstream ingresses { SERVERS }
    server { listen 127.0.0.1:8080; location / { proxy_pass http://ingresses; } }
}
"""


@story(seconds=20, needs=["nginx"])
def a_rolling_restart_behind_nginx_fails_no_request(is_control):
    """By default, nginx shuns a server for 10 s after one failure. Control: nothing is restarted."""
    shop = OneHost("hello")
    servers = " ".join(f"server {it.removeprefix('http://')};" for it in shop.info["ingress"])
    Path("nginx.conf").write_text(NGINX.replace("SERVERS", servers))
    spawn("nginx", "nginx", "-p", Path.cwd(), "-c", "nginx.conf", "-e", "stderr")
    need("nginx to listen", lambda: ask("GET", "127.0.0.1:8080", "/healthz")[0] == 200)
    done, headers = threading.Event(), {"Authorization": f"Bearer {shop.token}"}

    def client(number):
        statuses = Counter()
        while not done.wait(0.01):
            path = f"/v1/workflows/greeter/greet/{number}-{statuses.total()}"
            statuses[ask("PUT", "127.0.0.1:8080", path, "Ada", headers, timeout=30)[0]] += 1
        return statuses

    def operator(_):
        try:
            time.sleep(1)
            shop.command(*["status"] if is_control else ["restart", "--rolling"])
        finally:
            done.set()
        return Counter()

    statuses = sum(each(lambda it: (client if it else operator)(it), range(9)), Counter())
    demand(set(statuses) == {200}, f"the answers were {dict(statuses)}: {Path('nginx.out').read_text()[:500]}")
