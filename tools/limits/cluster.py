"""A cluster on this host, and what its nodes have spent."""

from __future__ import annotations

import json
import os
import signal
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from harness.launch import are_well, await_listing, listing
from harness.processes import Process

Figures = dict[str, object]
LEADS = "INFO leading "
METRICS = {"tidewater_flushes_total": "flushes", "tidewater_flushed_bytes_total": "logged"}


@dataclass
class Cluster:
    """Three nodes, with a shard for each service as the harness sets it, unless the flags of `up` say otherwise."""

    program: str
    folder: Path
    flags: Sequence[str] = ()

    def command(self, *words: object) -> str:
        command = [self.program, *map(str, words), "--dir", str(self.folder)]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if done.returncode:
            sys.exit(f"`{words[0]}` failed:\n{done.stdout[-1500:]}{done.stderr[-1500:]}")
        return done.stdout

    @contextmanager
    def running(self, *flags: str, flush_ms: int = 0) -> Iterator[float]:
        """Gives the seconds until every shard served."""
        began = time.monotonic()
        self.folder.mkdir(parents=True, exist_ok=True)
        (self.folder / "cluster.json").unlink(missing_ok=True)
        words = [self.program, "up", "--dir", self.folder, "--flush-ms", flush_ms, *self.flags, *flags]
        up = Process(self.folder.with_suffix(".log"), words, start_new_session=False)
        try:
            await_listing(self.folder, up, seconds=300, pause=0.02)
            while not are_well(self.shards()):
                time.sleep(0.02)
            yield time.monotonic() - began
        finally:
            up.send_signal(signal.SIGINT)
            up.wait()
            (self.folder / "gateway.jsonl").unlink(missing_ok=True)

    def get(self, path: str) -> bytes:
        listed = listing(self.folder)
        headers = {"Authorization": f"Bearer {listed['token']}"}
        with urllib.request.urlopen(urllib.request.Request(listed["ingress"][0] + path, headers=headers)) as answer:
            return bytes(answer.read())

    def shards(self) -> list[dict[str, Any]]:
        try:
            return list(json.loads(self.get("/v1/cluster"))["shards"])
        except OSError:
            return []

    def nodes(self) -> dict[str, int]:
        """Their processes' ids, by their names."""
        return {it["name"]: it["pid"] for it in listing(self.folder)["nodes"]}

    def load(self, *flags: object) -> dict[str, str]:
        last_line = self.command("load", "--warm-up", 0, "--answers-only", "--summary", *flags).splitlines()[-1]
        return dict(word.split("=", 1) for word in last_line.split() if "=" in word)

    def times_logged(self, text: str) -> int:
        return sum(log.read_text(errors="replace").count(text) for log in (self.folder / "logs").iterdir())

    def kernel_counts(self) -> Counter[str]:
        """Sums over the nodes, in microseconds and bytes. Reading them costs the nodes nothing."""
        counts: Counter[str] = Counter()
        for pid in self.nodes().values():
            ticks = Path(f"/proc/{pid}/stat").read_text().rsplit(")")[1].split()[11:13]
            lines = (Path(f"/proc/{pid}/status").read_text() + Path(f"/proc/{pid}/io").read_text()).splitlines()
            fields = dict(line.split()[:2] for line in lines if len(line.split()) > 1)
            counts["cpu"] += sum(map(int, ticks)) * 1_000_000 // os.sysconf("SC_CLK_TCK")
            counts.update(peak_memory=int(fields["VmHWM:"]) << 10, written=int(fields["write_bytes:"]))
        return counts

    def counts(self) -> Counter[str]:
        """Those, with the nodes' own counts of flushes, of bytes logged, and of the times that one began to lead."""
        counts = self.kernel_counts()
        counts["leaders"] = self.times_logged(LEADS)
        for line in self.get("/metrics").decode().splitlines():
            if name := METRICS.get(line.partition("{")[0]):
                counts[name] += int(float(line.split()[-1]))
        return counts


def timed(work: Callable[[], object]) -> float:
    began = time.monotonic()
    work()
    return round(time.monotonic() - began, 2)


def report(size: int, row: str, figures: Figures) -> None:
    shown = (f"{name}={round(value, 2) if isinstance(value, float) else value}" for name, value in figures.items())
    print(size, row, *shown, flush=True)
