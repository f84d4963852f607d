#!/usr/bin/env python3
"""Measures the main job in several layouts on this host, and says what the cluster's cores did meanwhile.

usage: where-time-goes.py [--cluster PROGRAM] [--up=FLAGS] [ROW...]

A line has: the rate, the p50, p90 and p99 to the gateway in ms, requests refused, CPU in µs, writes and KB logged for a checkout, and MB of memory.
Then come the shares of the cluster's cores in user code, in the kernel, idle and stolen; the busiest thread's share of a core; and
how long threads waited for a core, over how long they ran. Last are the p50 and p99 of the hops, the flush, replication and the barrier.
"""

import argparse
import os
import re
import subprocess
import tempfile
import time
from pathlib import Path

INSTANCES = "--shards checkout=6,payment=6,confirmation=6,cart=3,seat-hold=3,pricing=3,fraud=3,loyalty=3,hotel=3,car=3"
WARM_UP_S, DRIVER_CORES = 2, 5
# The cluster's cores (None for all but the drivers'), the seconds, and the flags of `up` and of `load`.
ROWS: dict[str, tuple[int | None, int, str, str]] = {
    "saturated": (4, 60, INSTANCES, "--in-flight 600 --rate 60000 --threads 1"),
    "most": (None, 6, "", "--in-flight 4000 --rate 300000 --threads 3"),
    "3-nodes": (None, 8, "", ""),
    "100k": (None, 6, "", "--rate 100000 --threads 3"),
    "bursts": (None, 10, "", "--bursts"),
    "12-nodes": (None, 8, "--machines 12 --shards 40", ""),
    "24-nodes": (None, 8, "--machines 24 --shards 40", ""),
    "80-nodes": (None, 8, "--machines 80 --shards 40", ""),
}
ROWS |= {f"{name}-once": (*row[:2], f"{row[2]} --log-once", row[3]) for name, row in ROWS.items() if name.endswith("-nodes")}


def processes_with(word: bytes, folder: str) -> list[Path]:
    def has_both(process: Path) -> bool:
        try:
            command = (process / "cmdline").read_bytes()
        except OSError:
            return False
        return word in command.split(b"\0") and folder.encode() in command

    return [it for it in Path("/proc").glob("[0-9]*") if has_both(it)]


def sample(cores: list[int], nodes: list[Path]) -> tuple[list[int], dict[Path, list[int]]]:
    """The cores' ticks by kind, and each thread's nanoseconds running and waiting."""
    names = {f"cpu{core}" for core in cores}
    lines = [words for words in map(str.split, Path("/proc/stat").read_text().splitlines()) if words[0] in names]
    threads = {}
    for thread in (it for node in nodes for it in node.glob("task/*")):
        try:
            threads[thread] = [int(it) for it in (thread / "schedstat").read_text().split()[:2]]
        except OSError:
            continue
    return [sum(int(words[column]) for words in lines) for column in range(1, 9)], threads


def watch(cores: list[int], nodes: list[Path], seconds: float) -> str:
    began, (ticks, threads) = time.monotonic(), sample(cores, nodes)
    time.sleep(seconds)
    span, (later_ticks, later) = time.monotonic() - began, sample(cores, nodes)
    user, nice, system, idle, disk, interrupts, soft, stolen = (after - before for before, after in zip(ticks, later_ticks, strict=True))
    shares = [user + nice, system + interrupts + soft, idle + disk, stolen]
    ran, waited = ([later[it][column] - threads[it][column] for it in threads.keys() & later.keys()] for column in (0, 1))
    percents = "/".join(f"{100 * it / sum(shares):.0f}" for it in shares)
    return f"cores={percents} busiest={max(ran, default=0) / span / 1e9:.0%} waits={sum(waited) / max(sum(ran), 1):.2f}"


def measure(row: str, cluster: list[str], more_flags: str) -> str:
    count, seconds, up, load = ROWS[row]
    up += f" {more_flags}"
    cores = sorted(os.sched_getaffinity(0))[: count + DRIVER_CORES if count else None]
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        command = ["taskset", "-c", ",".join(map(str, cores)), str(Path(__file__).with_name("measure-host")), *cluster, "--up", up]
        command += ["--disk", folder, "--keep", folder, "--load", f"--answers-only --warm-up {WARM_UP_S} --seconds {seconds} {load}"]
        with Path(folder, "out").open("w") as out, subprocess.Popen(command, stdout=out, stderr=subprocess.DEVNULL) as run:
            while run.poll() is None and not processes_with(b"load", folder):
                time.sleep(0.1)
            # The generator first stocks up.
            time.sleep(WARM_UP_S + 2)
            shares = watch(cores[:-DRIVER_CORES], processes_with(b"node", folder), seconds - 3)
        lines = Path(folder, "out").read_text().splitlines() or ["it did not run"]
    it = dict(word.split("=", 1) for word in lines[-1].split() if "=" in word)
    if "cpu_ms" not in it:
        return lines[-1]
    p90 = next(line.split()[4] for line in lines if line.startswith("request to gateway"))
    phases = ",".join("/".join(line.split()[-2:]) for line in lines if line.startswith("to payment/charge"))
    logged = sum(map(float, re.findall(r"bytes_flushed ([\d.]+)", "\n".join(lines))))
    costs = f"us={1000 * float(it['cpu_ms']):.0f} writes={it['writes']} kb={logged / 1000:.1f} mb={it['memory_mb']}"
    return f"{it['rate']}/s {it['p50']} {p90} {it['p99']} refused={it['refused']} {costs} {shares} {phases} elections={it['elections']} {it['check']}"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--cluster", help="run the cluster from another build's `skylark`")
    parser.add_argument("--up", default="", metavar="FLAGS", help="more flags for `skylark up`, in every row")
    parser.add_argument("rows", nargs="*", metavar="ROW", help=f"any of: {', '.join(ROWS)} [default: all]")
    options = parser.parse_args()
    if unknown := set(options.rows) - ROWS.keys():
        parser.error(f"there is no row named {unknown.pop()}")
    for name in options.rows or ROWS:
        print(name, measure(name, ["--cluster", options.cluster] if options.cluster else [], options.up), flush=True)
