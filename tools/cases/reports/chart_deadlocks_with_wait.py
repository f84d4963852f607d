"""The documented `helm install … --set init=true`, with `--wait`. The control has no `--wait`.

It uses the control plane and the kubelet of tools/kubernetes, and so needs `micromamba`.
"""

import base64
import os
import pathlib
import subprocess
import sys
import threading

import lab


def programs():
    command = ["micromamba", "create", "-q", "-y", "-c", "conda-forge", "kubernetes-helm=4.2", "kubernetes-server=1.34", "etcd", "-p"]
    return lab.made_once("kubernetes", lambda folder: subprocess.run([*command, folder], check=True)) + "/bin"


def case(it):
    os.environ["PATH"] = f"{programs()}:{os.path.dirname(it.program)}:{os.environ['PATH']}:/usr/sbin:/sbin"
    os.environ["TIDEWATER_BIN"] = os.path.dirname(it.program)
    chart = lab.source("deploy/helm/tidewater")
    sys.path.append(lab.source("tools/kubernetes"))
    os.chdir(it.root)
    import control_plane
    from kubelet import NAMESPACE, Kubelet, set_up_host

    set_up_host()
    control_plane.start()
    kubelet = Kubelet()
    threading.Thread(target=kubelet.run, daemon=True).start()
    assert control_plane.api("POST", "/api/v1/namespaces", {"metadata": {"name": "shop"}})
    control_plane.run("tidewater init-cluster --ingress-name tw.shop.svc " + " ".join(f"tw-{n}.tw-nodes.shop.svc" for n in range(3)))
    files = [pathlib.Path("cluster.secret"), *pathlib.Path("cluster.certificates").iterdir()]
    data = {file.name: base64.b64encode(file.read_bytes()).decode() for file in files if file.name != "authority.key"}
    assert control_plane.api("POST", NAMESPACE + "/secrets", {"metadata": {"name": "tw"}, "data": data})

    options = "--namespace shop --set image=tidewater,init=true --set-file clusterFile=cluster.toml --timeout 75s"
    wait = [] if lab.CONTROL else ["--wait"]
    done = subprocess.run(["helm", "install", "tw", chart, *options.split(), *wait], capture_output=True, text=True, check=False)
    nodes = [pod for pod in list(kubelet.pods.values()) if pod.container["name"] == "node"]
    assert len(nodes) == 3 and all(pod.process.poll() is None for pod in nodes), done.stderr
    lab.within(15, lambda: all(pod.is_ready for pod in nodes))
    ready = sum(bool(pod.is_ready) for pod in nodes)
    return (done.returncode, ready) == (0, 3), "an installation with 3 ready pods", f"{ready} ready, exit code {done.returncode} {done.stderr[-200:]}"


lab.main(case, programs)
