#!/usr/bin/env python3
"""Runs the cases of */cases.tsv side by side. Those in open.tsv are expected to show their bugs, and all others to pass.

A WORD is a folder, a kind or a part of a name: `python rust loss` picks the losses in those two folders.
"""

import argparse
import os
import queue
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

HERE = Path(__file__).resolve().parent
PROJECT = HERE.parent.parent
RIGHT, SHOWS = "right", "shows"
CORES_EACH = 4
TIME_LIMIT_S = 900
# The folder, module and function that build each application in Rust, or install interpreters.
BUILDERS = [
    ("rust", "lab", "build"),
    ("rust", "twins_lab", "build_both"),
    ("admitted", "lab", "build"),
    ("storage", "lab", "build"),
    ("speculation", "lab", "build_linked"),
    ("workflows", "lab", "build_linked"),
    ("http", "lab", "build_rust"),
    ("reports", "lab", "install_pythons"),
    ("stalls", "lab", "build_rust"),
]


class Case(NamedTuple):
    folder: str
    name: str
    kind: str
    command: str
    seconds: str

    def __str__(self) -> str:
        return f"{self.folder}/{self.name}"


def rows(table: Path) -> list[list[str]]:
    return [line.split("\t") for line in table.read_text().splitlines() if line and not line.startswith("#")]


def choose(cases: list[Case], words: set[str]) -> list[Case]:
    folders, kinds = {it.folder for it in cases} & words, {it.kind for it in cases} & words
    names = words - folders - kinds
    return [
        it
        for it in cases
        if (not folders or it.folder in folders)
        and (not kinds or it.kind in kinds)
        and (not names or any(name in str(it) for name in names))
    ]


def verdicts_of_open_cases(cases: list[Case]) -> dict[str, set[str]]:
    allowed = {"always": {SHOWS}, "by chance": {SHOWS, RIGHT}}
    verdicts = {name: allowed[shows] for name, shows in rows(HERE / "open.tsv")}
    if unknown := verdicts.keys() - set(map(str, cases)):
        sys.exit(f"open.tsv names cases that do not exist: {', '.join(sorted(unknown))}")
    return verdicts


def release(commit: str) -> str:
    return subprocess.check_output([PROJECT / "tools/scripts/build-release", commit], text=True).strip()


def build(folders: set[str]) -> None:
    """Builds ahead of the cases, where a build has every core and no time limit, and disturbs no cluster."""
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    os.environ.setdefault("TIDEWATER_SOURCE", str(PROJECT))
    target = PROJECT / os.environ.get("CARGO_TARGET_DIR", "target")
    if "TIDEWATER_BIN" not in os.environ:
        subprocess.run(["cargo", "build", "--release", "--locked", "--workspace", "--bins", "--examples"], cwd=PROJECT, check=True)
        os.environ["TIDEWATER_BIN"] = str(target / "release")
    if "TIDEWATER_OLD_BIN" not in os.environ:
        os.environ["TIDEWATER_OLD_BIN"] = f"{release('6f4629af')}/bin"
    os.environ["TIDEWATER_RELEASE"] = release("6fd6bd7e")
    # Some cases have that release's SDKs write a journal, or read one, on today's nodes.
    os.environ["TIDEWATER_TEST_OLD_WORKERS"] = "1"
    os.environ["CARGO_TARGET_DIR"] = str(target / "cases")
    (target / "cases").mkdir(parents=True, exist_ok=True)
    for folder, module, function in BUILDERS:
        if folder in folders:
            subprocess.run([sys.executable, "-B", "-c", f"import {module}; {module}.{function}()"], cwd=HERE / folder, check=True)


def run(case: Case, cores: list[int], is_control: bool, log: Path) -> str:
    script, *flags = shlex.split(case.command)
    command = ["taskset", "--cpu-list", ",".join(map(str, cores)), sys.executable, "-B", str(HERE / case.folder / script), *flags]
    with log.open("w") as out:
        child = subprocess.Popen(command + ["--control"] * is_control, stdin=subprocess.DEVNULL, stdout=out, stderr=out, start_new_session=True)
    try:
        return {0: RIGHT, 1: SHOWS}.get(child.wait(TIME_LIMIT_S), "not set up")
    except subprocess.TimeoutExpired:
        os.killpg(child.pid, signal.SIGKILL)
        return "timed out"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--controls", action="store_true", help="leave each bug's trigger out, so that every case must pass")
    parser.add_argument("--jobs", type=int, help="cases at once; by default one for each four cores")
    parser.add_argument("--logs", type=Path, help="keep each case's whole output in this folder")
    parser.add_argument("--list", action="store_true", help="only name the cases")
    parser.add_argument("--build", action="store_true", help="only build what the cases need")
    parser.add_argument("words", nargs="*", metavar="WORD")
    options = parser.parse_args()
    every_case = [Case(table.parent.name, *row) for table in sorted(HERE.glob("*/cases.tsv")) for row in rows(table)]
    open_cases = {} if options.controls else verdicts_of_open_cases(every_case)
    if not (cases := choose(every_case, set(options.words))):
        parser.error("no case has that word")
    if options.list:
        print(*(f"{it} {it.kind}" + " open" * (str(it) in open_cases) for it in cases), sep="\n")
        return 0
    build({it.folder for it in cases})
    if options.build:
        return 0

    # A job in the background ignores Ctrl-C, and so would all that it starts.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    logs = options.logs or Path(tempfile.mkdtemp(prefix="tidewater-cases-"))
    logs.mkdir(parents=True, exist_ok=True)
    cores = sorted(os.sched_getaffinity(0))
    lanes = [cores[at : at + CORES_EACH] for at in range(0, max(1, len(cores) - CORES_EACH + 1), CORES_EACH)]
    jobs = options.jobs or len(lanes)
    free: queue.Queue[list[int]] = queue.Queue()
    for job in range(jobs):
        free.put(lanes[job % len(lanes)])

    def judge(case: Case) -> bool:
        lane, began, log = free.get(), time.monotonic(), logs / f"{case.folder}-{case.name}.log"
        verdict = run(case, lane, options.controls, log)
        free.put(lane)
        is_expected = verdict in open_cases.get(str(case), {RIGHT})
        mark = "FAILED" if not is_expected else "known issue" if str(case) in open_cases else "passed"
        lines = log.read_text(errors="replace").strip().splitlines()[-1 if is_expected else -25 :]
        said = "".join(f"\n    {line[:300]}" for line in lines)
        print(f"{mark}: {case} ({case.kind}): {verdict}, in {time.monotonic() - began:.0f} s{said}\n", end="", flush=True)
        return is_expected

    # The longest go first, so that all lanes end at about the same time.
    with ThreadPoolExecutor(jobs) as pool:
        failed = list(pool.map(judge, sorted(cases, key=lambda it: -int(it.seconds)))).count(False)
    if failed or options.logs:
        print(f"The whole output is in {logs}.")
    else:
        shutil.rmtree(logs)
    print(f"{sum(str(it) in open_cases for it in cases)} of these are known issues.\n{len(cases) - failed} passed, {failed} failed")
    return int(failed > 0)


sys.exit(main())
