"""A stand-in for the scheduler, the kubelet and the name server.

Each container is a process with a network and mounts of its own. A pod's first gets a new address whenever it is made. An
image's name is taken for that of a program.
"""

import base64
import itertools
import os
import re
import subprocess
import time
from pathlib import Path

from control_plane import api, https, run, spawn

NAMESPACE = "/api/v1/namespaces/shop"


def set_up_host():
    for command in ("link set lo up", "link add name pods type bridge", "addr add 10.9.0.1/24 dev pods", "link set pods up"):
        run(f"ip {command}")
    Path("nsswitch").write_text("hosts: files\npasswd: files\n")
    Path("hosts").write_text("127.0.0.1 localhost\n")
    run("mount --bind nsswitch /etc/nsswitch.conf")
    run("mount --bind hosts /etc/hosts")


def projected_files(volume):
    """None while a Secret is missing."""
    files = {}
    for source in volume["projected"]["sources"]:
        if "configMap" in source:
            texts = api("GET", f"{NAMESPACE}/configmaps/{source['configMap']['name']}")["data"]
            files |= {name: text.encode() for name, text in texts.items()}
        elif secret := api("GET", f"{NAMESPACE}/secrets/{source['secret']['name']}"):
            files |= {it["path"]: base64.b64decode(secret["data"][it["key"]]) for it in source["secret"]["items"]}
        else:
            return None
    return files


def fill_volumes(pod):
    """Gives the folder of each volume by its name, or None if the pod cannot start yet."""
    folders = {}
    for volume in pod["spec"]["volumes"]:
        claim = volume.get("persistentVolumeClaim")
        if (files := projected_files(volume) if "projected" in volume else {}) is None:
            return None
        folder = Path(claim["claimName"] if claim else f"{pod['metadata']['uid']}-{volume['name']}").absolute()
        folder.mkdir(exist_ok=True)
        folders[volume["name"]] = folder
        for name, contents in files.items():
            (folder / name).parent.mkdir(exist_ok=True)
            if not (folder / name).exists() or (folder / name).read_bytes() != contents:
                (folder / "next").write_bytes(contents)
                (folder / "next").chmod(volume["projected"]["defaultMode"])
                (folder / "next").rename(folder / name)
    return folders


def environment_of(pod, container):
    def value(variable):
        field = variable.get("valueFrom", {}).get("fieldRef", {}).get("fieldPath")
        return pod["metadata"]["labels"][field.split("'")[1]] if field else variable["value"]

    return {it["name"]: value(it) for it in container.get("env", [])}


def prepare(pod: dict, container: dict, volumes: dict[str, Path]) -> subprocess.Popen[bytes]:
    """The container's process, which waits for the end of its input."""
    variables = environment_of(pod, container)
    command = container.get("command", [container["image"]]) + container.get("args", [])
    command = [re.sub(r"\$\((\w+)\)", lambda found: variables[found[1]], word) for word in command]
    shared = ["/usr", "/lib", "/lib64", "/dev", "/proc", "/sys", "/etc/hosts", "/etc/nsswitch.conf", os.environ["TIDEWATER_BIN"]]
    mounts = {it["mountPath"]: volumes[it["name"]] for it in container["volumeMounts"]}
    root, script = Path(f"root-{pod['metadata']['uid']}-{container['name']}"), "cat"
    for inside, source in ({it: Path(it) for it in shared if Path(it).exists()} | mounts).items():
        target = root / inside.lstrip("/")
        target.parent.mkdir(parents=True, exist_ok=True)
        target.mkdir() if source.is_dir() else target.touch()
        script += f" && mount --rbind {source} {target}"
    isolated = ["unshare", "--net", "--mount", "sh", "-c", f'{script} && exec chroot {root} "$@"', "-"]
    return spawn(pod["metadata"]["name"], *isolated, *command, stdin=subprocess.PIPE, env={"PATH": os.environ["PATH"], **variables})


class Pod:
    def __init__(self, pod, volumes, number):
        self.name, self.spec, self.container = pod["metadata"]["name"], pod["spec"], pod["spec"]["containers"][0]
        self.path, self.address, self.is_ready, self.is_ending = f"{NAMESPACE}/pods/{self.name}", f"10.9.0.{number}", False, False
        self.host = f"{self.name}.{self.spec.get('subdomain')}.shop.svc"
        for container in self.spec.get("initContainers", []):
            (process := prepare(pod, container, volumes)).communicate()
            assert process.returncode == 0, f"{container['name']} has failed in {self.name}"
        self.process, *self.sidecars = [prepare(pod, container, volumes) for container in self.spec["containers"]]
        while os.readlink(f"/proc/{self.process.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        run(f"ip link add name pod{number} master pods up type veth peer name eth0 netns {self.process.pid}")
        for words in ("link set lo up", f"addr add {self.address}/24 dev eth0", "link set eth0 up"):
            run(f"nsenter --target {self.process.pid} --net ip {words}")
        for process in self.process, *self.sidecars:
            process.stdin.close()
        api("POST", f"{self.path}/binding", {"metadata": {"name": self.name}, "target": {"name": "host"}})

    def follow(self, pod):
        if "deletionTimestamp" in pod["metadata"] and not self.is_ending:
            self.is_ending = True
            for process in self.process, *self.sidecars:
                process.terminate()
        code = self.process.poll()
        self.is_ready = code is None and all(it.poll() is None for it in self.sidecars) and self.passes_probe()
        phase = "Running" if code is None else "Failed" if code else "Succeeded"
        was_ready = any(it["type"] == "Ready" and it["status"] == "True" for it in pod["status"].get("conditions", []))
        if (phase, self.is_ready) != (pod["status"]["phase"], was_ready):
            now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
            ready = {"type": "Ready", "status": str(self.is_ready), "lastTransitionTime": now}
            api("PATCH", f"{self.path}/status", {"status": {"phase": phase, "conditions": [ready]}})
        if code is not None and self.is_ending and all(it.poll() is not None for it in self.sidecars):
            api("DELETE", f"{self.path}?gracePeriodSeconds=0")

    def passes_probe(self):
        if not (probe := self.container.get("readinessProbe", {}).get("httpGet")):
            return True
        port = next(it["containerPort"] for it in self.container["ports"] if it["name"] == probe["port"])
        return https(f"{self.address}:{port}", "GET", probe["path"])[0] == 200


class Kubelet:
    def __init__(self):
        self.pods, self.numbers = {}, itertools.count(2)

    def run(self):
        while True:
            time.sleep(0.2)
            if not (listed := api("GET", f"{NAMESPACE}/pods")):
                continue
            running = {}
            for pod in listed["items"]:
                uid = pod["metadata"]["uid"]
                if (volumes := fill_volumes(pod)) or uid in self.pods:
                    running[uid] = self.pods.get(uid) or Pod(pod, volumes, next(self.numbers))
                    running[uid].follow(pod)
            self.pods = running
            lines = "127.0.0.1 localhost\n" + "".join(f"{it.address} {it.host}\n" for it in running.values())
            # In place and at one length, since the file is mounted and may be read at any time.
            with open("hosts", "r+") as hosts:
                hosts.write(lines.ljust(1024, "\n"))
