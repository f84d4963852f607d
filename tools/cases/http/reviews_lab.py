"""examples/reviews, unchanged, with a PostgreSQL server of its own. It needs Debian's `postgresql`."""

import glob
import os
import shutil
import subprocess

import lab
from harness import builds

URL, RUNS = "postgresql://postgres@127.0.0.1/postgres", "/v1/workflows/reviews/submit/"


def example(name):
    return lab.under("TIDEWATER_SOURCE", "examples/reviews/" + name)


def make_venv():
    builds.python_with("reviews-venv", builds.HTTPX, "-r", example("requirements.txt"))


def sql(*words):
    return subprocess.run(["psql", "-qAt", URL, *words], capture_output=True, text=True, check=False).stdout.strip()


def start_postgres():
    programs = os.path.dirname(shutil.which("initdb", path=os.pathsep.join([*glob.glob("/usr/lib/postgresql/*/bin"), *os.get_exec_path()])))
    user, data = ["unshare", "--map-user=65534", "--map-group=65534"], lab.path("postgres")  # it does not run as root
    subprocess.run([*user, programs + "/initdb", "-D", data, *["-U", "postgres", "-A", "trust", "--no-locale", "-E", "UTF8", "-N"]], check=True, capture_output=True)
    lab.spawn([*user, programs + "/postgres", "-D", data, "-k", "", "-c", "dynamic_shared_memory_type=mmap"], "postgres.log")
    lab.until(lambda: sql("-c", "SELECT 1"), "PostgreSQL")
    sql("-f", example("schema.sql"))


class Reviews:
    def __init__(self, *model_flags):
        start_postgres()
        self.python, self.cluster = lab.under("CARGO_TARGET_DIR", "reviews-venv/bin/python"), lab.Cluster("tidewater").up()
        lab.spawn([self.python, "-B", example("model_server.py"), *model_flags], "model.log")

    def workers(self):
        return len(self.cluster.ask("GET", "/v1/workers")["workers"])

    def start_worker(self):
        worker = self.cluster.start_python_worker(self.python, example("reviews.py"), DATABASE_URL=URL, MODEL_URL="http://127.0.0.1:8500")
        lab.until(self.workers, "the worker")
        self.cluster.settle()
        return worker

    def submit(self, id, product):
        self.cluster.ask("PUT", f"{RUNS}{id}?wait=false", {"product": product, "body": "Good."}, done=(200, 202))

    def has_ended(self, id):
        return self.cluster.call("GET", RUNS + id)[0] == 200
