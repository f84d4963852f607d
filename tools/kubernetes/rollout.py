"""Follows docs/operating/kubernetes.md, and then has the StatefulSet restart every pod while clients start workflows."""

import base64
import json
import re
import ssl
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import control_plane
from control_plane import api, https, run, wait_for
from kubelet import NAMESPACE, Kubelet, Pod, set_up_host

CHART = Path(__file__).parents[2] / "deploy/helm/tidewater"
STATEFUL_SET = "/apis/apps/v1/namespaces/shop/statefulsets/tw"
VALUES = {
    "image": "tidewater",
    "init": True,
    "stopNoticeSeconds": 3,
    "arguments": ["--threads=1"],
    "storage": {"classOfZone": {zone: f"ssd-{zone}" for zone in "abc"}},
    "workers": {"greeter": {"image": "hello", "command": ["hello", "worker"], "accessSecret": "access"}},
}


def create_secret(name, files):
    data = {key: base64.b64encode(contents).decode() for key, contents in files.items()}
    assert api("POST", f"{NAMESPACE}/secrets", {"metadata": {"name": name}, "data": data})


def makes_init_job(cluster_file):
    options = f"{CHART} --namespace shop --values values.json --set-file clusterFile={cluster_file} --dry-run=server"
    return "kind: Job" in subprocess.run(f"helm template tw {options}".split(), capture_output=True, text=True, check=True).stdout


def check_that_an_old_file_begins_no_cluster():
    Path("old.toml").write_text(re.sub(r"created_at = \d+", "created_at = 1700000000", Path("cluster.toml").read_text()))
    assert makes_init_job("cluster.toml") and not makes_init_job("old.toml")
    refused = subprocess.run(["tidewater", "init", "--unattended", "--config", "old.toml"], capture_output=True, text=True, check=False)
    assert refused.returncode == 1 and "not from the last hour" in refused.stderr, refused


def install():
    labels = {"pod-security.kubernetes.io/enforce": "restricted"}
    assert api("POST", "/api/v1/namespaces", {"metadata": {"name": "shop", "labels": labels}})
    hosts = " ".join(f"{zone}/tw-{index}.tw-nodes.shop.svc" for index, zone in enumerate("abc"))
    run(f"tidewater init-cluster {hosts} --ingress-name tw.shop.svc")
    create_secret("tw", {it.name: it.read_bytes() for it in [Path("cluster.secret"), *Path("cluster.certificates").iterdir()]})
    Path("values.json").write_text(json.dumps(VALUES))
    options = f"{CHART} --namespace shop --values values.json --set-file clusterFile=cluster.toml"
    misnamed = subprocess.run(f"helm template other {options}".split(), capture_output=True, text=True, check=False)
    assert "it needs m0 at other-0.other-nodes.shop.svc" in misnamed.stderr, misnamed
    check_that_an_old_file_begins_no_cluster()
    # Server-side apply refuses any field that a schema lacks.
    run(f"helm install tw {options} --server-side=true --timeout 120s")
    listed = Path("data-tw-0/cluster/cluster.json")
    wait_for("cluster.json", listed.exists)
    assert not makes_init_job("cluster.toml"), "a second installation would begin a second cluster"
    access = json.loads(listed.read_text()) | {"authority": "/etc/tidewater/authority.pem"}
    create_secret("access", {"access.json": json.dumps(access).encode()})
    return access["client_token"]


def check_that_a_node_gets_only_its_own_key_and_its_renewals(pod: Pod) -> None:
    root, machine = Path(f"/proc/{pod.process.pid}/root"), f"machine-m{pod.name[-1]}"
    mounts = [root / it["mountPath"].lstrip("/") for it in pod.container["volumeMounts"]]
    keys = {key.name for mount in mounts for key in mount.rglob("*.key")}
    assert keys == {f"{machine}.key"}, f"{pod.name} can read {keys}"
    certificate = root / f"etc/tidewater/cluster.certificates/{machine}.pem"
    renewed = certificate.read_bytes() + b"\n"
    assert api("PATCH", f"{NAMESPACE}/secrets/tw", {"data": {certificate.name: base64.b64encode(renewed).decode()}})
    wait_for("the renewed certificate", lambda: certificate.read_bytes() == renewed)


def main():
    set_up_host()
    control_plane.start()
    kubelet, done = Kubelet(), threading.Event()
    threading.Thread(target=kubelet.run, daemon=True).start()
    headers = {"Authorization": f"Bearer {install()}"}
    trust = ssl.create_default_context(cafile="cluster.certificates/authority.pem")

    def nodes():
        return [it for it in kubelet.pods.values() if it.container["name"] == "node" and it.is_ready]

    def greet(method, number):
        ready = nodes()
        assert len(ready) >= 2, "two nodes were away at once"
        address, body = f"{ready[number % len(ready)].host}:7001", "Ada" if method == "PUT" else None
        return https(address, method, f"/v1/workflows/greeter/greet/{number}", body, headers, trust)

    def keep_greeting():
        answers = []
        while not done.wait(0.05):
            answers.append(greet("PUT", len(answers)))
        return answers

    def is_rolled_out():
        status = api("GET", STATEFUL_SET)["status"]
        return status["observedGeneration"] == 2 and status.get("updatedReplicas") == status.get("readyReplicas") == 3

    wait_for("the workers to serve", lambda: len(nodes()) == 3 and greet("PUT", 0)[0] == 200)
    for pod in nodes():
        check_that_a_node_gets_only_its_own_key_and_its_renewals(pod)
    claims = api("GET", f"{NAMESPACE}/persistentvolumeclaims")["items"]
    assert [it["spec"]["storageClassName"] for it in claims] == ["ssd-a", "ssd-b", "ssd-c"], claims
    budget = "/apis/policy/v1/namespaces/shop/poddisruptionbudgets/tw"
    wait_for("the disruption budget", lambda: api("GET", budget)["status"]["disruptionsAllowed"] == 1)

    before = {it.address for it in nodes()}
    with ThreadPoolExecutor() as pool:
        greeting = pool.submit(keep_greeting)
        try:
            assert api("PATCH", STATEFUL_SET, {"spec": {"template": {"metadata": {"annotations": {"restarted": "once"}}}}})
            wait_for("the rollout", is_rolled_out)
        finally:
            done.set()
    answers = greeting.result()
    assert not before & {it.address for it in nodes()}, "a pod kept its address"
    assert {status for status, _ in answers} == {200}, [it for it in answers if it[0] != 200]
    assert all(greet("GET", number) == answer for number, answer in enumerate(answers)), "an outcome has changed"
    print(f"Every pod was restarted at a new address, and all {len(answers)} requests succeeded.")


main()
