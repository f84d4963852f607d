"""A real `tidewater` cluster, and TypeScript workers as processes of their own."""

import fcntl
import glob
import hashlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

CONTROL = "--control" in sys.argv
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
PRELUDE = """
import { serve, service, signal, view, elsewhere, retiring, Client, Failure, TimedOut, Cancelled } from "tidewater";
import { z } from "zod";
const BUILD = process.env.BUILD, CONTROL = process.env.CONTROL === "1";
"""


class SetUpFailed(Exception):
    pass


def within(seconds, look):
    give_up = time.monotonic() + seconds
    while not (found := look()) and time.monotonic() < give_up:
        time.sleep(0.05)
    return found


def need(seconds, look, what):
    if not (found := within(seconds, look)):
        raise SetUpFailed(f"waited {seconds} s for {what}")
    return found


def built_sdk():
    source = os.path.join(os.environ["TIDEWATER_SOURCE"], "sdks/typescript")
    target = os.path.abspath(os.environ["CARGO_TARGET_DIR"])

    def digest(paths):
        return hashlib.sha256(b"".join(open(it, "rb").read() for it in sorted(paths))).hexdigest()[:12]

    tools = f"{target}/workers-ts-{digest([f'{source}/package-lock.json'])}"
    sdk = f"{tools}/sdk-{digest(glob.glob(f'{source}/src/**/*.ts', recursive=True) + glob.glob(f'{source}/*.json'))}"
    os.makedirs(tools, exist_ok=True)
    with open(f"{tools}/lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not os.path.exists(f"{tools}/done"):
            for name in ("package.json", "package-lock.json"):
                shutil.copy(f"{source}/{name}", tools)
            subprocess.run(["npm", "ci", "--no-audit", "--no-fund", "--ignore-scripts"], cwd=tools, check=True)
            open(f"{tools}/done", "w").close()
        if not os.path.exists(f"{sdk}/done"):
            shutil.copytree(f"{source}/src", f"{sdk}/src", dirs_exist_ok=True)
            for name in ("package.json", "tsconfig.json"):
                shutil.copy(f"{source}/{name}", sdk)
            subprocess.run([f"{tools}/node_modules/.bin/tsc"], cwd=sdk, check=True)
            open(f"{sdk}/done", "w").close()
    return sdk


class Lab:
    def __init__(self, root, sdk):
        self.root, self.workers = root, []
        self.program = os.path.abspath(os.environ["TIDEWATER_BIN"]) + "/tidewater"
        os.mkdir(f"{root}/node_modules")
        os.symlink(sdk, f"{root}/node_modules/tidewater")
        os.symlink(f"{os.path.dirname(sdk)}/node_modules/zod", f"{root}/node_modules/zod")

    def spawn(self, name, command, **env):
        with open(f"{self.root}/{name}.out", "a") as log:
            process = subprocess.Popen(
                command, stdout=log, stderr=log, cwd=self.root, env={**os.environ, **env}, start_new_session=True
            )
        process.output = lambda: Path(f"{self.root}/{name}.out").read_text(errors="replace")
        return process

    def up(self, machines=0):
        """Three nodes under one `up`, or so many machines that each have an address and an `up` of their own."""
        self.folder = f"{self.root}/m0"
        if machines:
            self.addresses, file = [f"127.0.0.{it + 2}" for it in range(machines)], f"{self.root}/cluster.toml"
            command = [self.program, "init-cluster", ",".join(self.addresses), "--out", file]
            subprocess.run(command, check=True, capture_output=True)
            self.machines = [
                self.spawn(it, [self.program, "up", "--dir", f"{self.root}/{it}", "--config", file, "--machine", it])
                for it in (f"m{number}" for number in range(machines))
            ]
            need(30, lambda: all("no cluster has been found" in it.output() for it in self.machines), "the machines")
            self.operate("init")
        else:
            self.machines = [self.spawn("m0", [self.program, "up", "--dir", self.folder])]
        need(60, lambda: os.path.exists(f"{self.folder}/cluster.json"), "cluster.json")
        self.cluster = json.loads(Path(f"{self.folder}/cluster.json").read_text())

    def worker(self, code, build="1", wait=True, **env):
        name = f"worker-{len(self.workers)}"
        with open(f"{self.root}/{name}.mjs", "w") as file:
            file.write(PRELUDE + code)
        env = {"TIDEWATER_CLUSTER": self.folder, "TIDEWATER_BUILD": f"build-{build}", "BUILD": build, **env}
        process = self.spawn(name, ["node", f"{name}.mjs"], CONTROL=str(int(CONTROL)), **env)
        self.workers.append(process)
        if wait:
            need(30, lambda: f'"build-{build}"' in json.dumps(self.ask("GET", "/v1/workers")), f"a worker of {build}")
            need(30, self.has_leaders, "leaders")
            time.sleep(1.5)
        return process

    def has_leaders(self):
        status, view = self.ask("GET", "/v1/cluster")
        return status == 200 and all(it["leader"] for it in view["shards"])

    def stop(self, worker):
        worker.send_signal(signal.SIGTERM)
        worker.wait(40)

    def ask(self, method, path, body=None, ingress=0, timeout=10):
        data = body if isinstance(body, bytes) else json.dumps(body).encode() if method == "PUT" else None
        headers = {"Authorization": f"Bearer {self.cluster['token']}", "Content-Type": "application/json"}
        request = urllib.request.Request(self.cluster["ingress"][ingress] + path, data, headers, method=method)
        try:
            with OPENER.open(request, timeout=timeout) as reply:
                return reply.status, json.loads(reply.read() or "null")
        except urllib.error.HTTPError as error:
            return error.code, json.loads(error.read() or "null")
        except OSError as error:
            return 0, {"error": str(error)}

    def insist(self, *request, **options):
        def once():
            reply = self.ask(*request, **options)
            return reply[0] not in (0, 503) and reply

        return need(40, once, f"a clear answer to {request}")

    def start(self, workflow, name, value=None):
        status, reply = self.insist("PUT", f"/v1/workflows/{workflow}/{name}?wait=false", value)
        if status not in (200, 202):
            raise SetUpFailed(f"the start of {workflow} got {status} {reply}")

    def signal(self, workflow, name, kind, signal_id, value=None):
        return self.insist("PUT", f"/v1/workflows/{workflow}/{name}/signals/{kind}/{signal_id}", value)

    def result(self, workflow, name, seconds=20):
        """None if the run has not ended by then."""

        def once():
            status, reply = self.ask("GET", f"/v1/workflows/{workflow}/{name}")
            return status == 200 and reply

        return within(seconds, once) or None

    def run(self, workflow, name, value=None, seconds=20):
        self.start(workflow, name, value)
        return self.result(workflow, name, seconds)

    def operate(self, *words):
        done = subprocess.run([self.program, *words, "--dir", self.folder], capture_output=True, text=True, timeout=60, check=False)
        return (done.stdout + done.stderr).strip()

    def show(self, workflow, name):
        return self.operate("workflows", "show", workflow, name)


def main(case):
    """`case(lab)` returns whether the product did right, what was expected, and what was got."""
    try:
        if "WORKERS_LAB" not in os.environ:
            sdk = built_sdk()
            with tempfile.TemporaryDirectory(prefix="workers-", ignore_cleanup_errors=True) as root:
                flags = ["--map-root-user", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
                inside = ["sh", "-c", 'ip link set lo up && "$@"; exit', "-", sys.executable, "-B", "-u", *sys.argv]
                done = subprocess.run(["unshare", *flags, *inside], env={**os.environ, "WORKERS_LAB": root, "WORKERS_SDK": sdk}, check=False)
            sys.exit({40: 0, 41: 1}.get(done.returncode, 2))
        lab = Lab(os.environ["WORKERS_LAB"], os.environ["WORKERS_SDK"])
        is_right, expected, got = case(lab)
        print(f"expected: {expected}; got: {got}", flush=True)
        os._exit(40 if is_right else 41)
    except Exception as error:  # noqa: BLE001
        traceback.print_exc()
        for path in glob.glob(f"{os.environ['WORKERS_LAB']}/*.out") if "WORKERS_LAB" in os.environ else []:
            print(os.path.basename(path), Path(path).read_text(errors="replace")[-800:])
        print(f"expected: a case that can be set up; got: {error!r}", flush=True)
        os._exit(2)
