"""The steps of starting a cluster, and of seeing that it is ready."""

from __future__ import annotations

import json
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from .processes import Process, sh
from .waiting import NotSetUp, need
from .web import Answer

Shard = dict[str, Any]


def write_cluster_file(program: str | Path, places: Iterable[str], file: str | Path, *flags: object) -> None:
    sh(program, "init-cluster", ",".join(places), "--out", file, *flags)


def machine_command(program: str | Path, folder: str | Path, file: str | Path, name: str) -> list[object]:
    return [program, "up", "--dir", folder, "--config", file, "--machine", name]


def listing(folder: str | Path) -> Any:
    """The token, the ingresses and the nodes, which `up` lists once it is ready."""
    return json.loads(Path(folder, "cluster.json").read_text())


def await_listing(folder: str | Path, up: Process | None = None, seconds: float = 60, pause: float = 0.1) -> Any:
    """Gives up at once if `up` ends."""

    def look() -> Any:
        if up and up.poll() is not None:
            raise NotSetUp(f"`up` has ended: {up.output()[-1500:]}")
        try:
            return listing(folder)
        except (OSError, ValueError):
            return None

    return need("the cluster to start", look, seconds, pause)


def ingresses(listed: Any) -> list[str]:
    return [url.split("//")[1] for url in listed["ingress"]]


def shards_in(report: Answer) -> list[Shard]:
    """Of an answer to `GET /v1/cluster`. Any other status than 200 gives none."""
    return report[1]["shards"] if report[0] == 200 else []


def are_well(shards: Iterable[Shard], *services: str) -> bool:
    """Whether there are shards, of each of these services too, and each has a leader and has caught up."""
    shards = list(shards)
    has_services = set(services) <= {it["name"].partition("/")[0] for it in shards}
    return bool(shards) and has_services and all(it["leader"] and it["caught_up"] for it in shards)
