"""etcd, the API server and the controllers of Kubernetes, on loopback."""

import json
import os
import ssl
import subprocess
import time
from contextlib import closing
from http.client import HTTPException, HTTPSConnection
from pathlib import Path

UNCHECKED = ssl.create_default_context()
UNCHECKED.check_hostname, UNCHECKED.verify_mode = False, ssl.CERT_NONE


def run(command):
    return subprocess.run(command.split(), check=True, stdout=subprocess.PIPE, text=True).stdout


def spawn(name, *command, **options):
    with open(f"{name}.log", "a") as log:
        return subprocess.Popen(command, stdout=log, stderr=log, **options)


def wait_for(what, condition, seconds=120):
    deadline = time.monotonic() + seconds
    while not (found := condition()):
        assert time.monotonic() < deadline, f"waited in vain for {what}"
        time.sleep(0.2)
    return found


def https(address, method, path, body=None, headers=None, trust=UNCHECKED):
    """The status, which is 0 if no answer comes, and the body."""
    with closing(HTTPSConnection(address, context=trust, timeout=15)) as connection:
        try:
            connection.request(method, path, None if body is None else json.dumps(body), headers or {})
            answer = connection.getresponse()
            return answer.status, answer.read()
        except (OSError, HTTPException) as error:
            return 0, repr(error)


def api(method, path, body=None):
    kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
    status, text = https("127.0.0.1:6443", method, path, body, {"Authorization": "Bearer admin", "Content-Type": kind})
    return json.loads(text) if 200 <= status < 300 else None


def start():
    run("openssl genrsa -out accounts.key 2048")
    Path("tokens").write_text("admin,admin,admin,system:masters\n")
    cluster = {"server": "https://127.0.0.1:6443", "insecure-skip-tls-verify": True}
    config = {
        "clusters": [{"name": "test", "cluster": cluster}],
        "users": [{"name": "test", "user": {"token": "admin"}}],
        "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}],
        "current-context": "test",
    }
    Path("kubeconfig").write_text(json.dumps(config))
    os.environ.update(KUBECONFIG=os.path.abspath("kubeconfig"), HOME=os.getcwd())
    spawn("etcd", "etcd")
    flags = """--etcd-servers=http://127.0.0.1:2379 --bind-address=127.0.0.1 --advertise-address=10.9.0.1 --cert-dir=api
        --service-cluster-ip-range=10.8.0.0/24 --token-auth-file=tokens --service-account-issuer=test
        --service-account-key-file=accounts.key --service-account-signing-key-file=accounts.key
        --disable-admission-plugins=ServiceAccount"""
    spawn("api", "kube-apiserver", *flags.split())
    wait_for("the API server", lambda: api("GET", "/api/v1/namespaces/default/services/kubernetes"))
    controllers = "--controllers=statefulset,deployment,replicaset,job,disruption,garbagecollector"
    flags = "--kubeconfig=kubeconfig --leader-elect=false --secure-port=0"
    spawn("controllers", "kube-controller-manager", controllers, *flags.split())
