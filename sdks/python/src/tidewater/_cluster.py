"""Where a cluster is, and how to prove oneself to it."""

import ipaddress
import json
import os
import ssl
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Self, TypeAlias

LOCAL_FOLDER = ".tidewater"


@dataclass(frozen=True, kw_only=True)
class Cluster:
    """A client needs `ingress` and `token`, and a worker needs `worker_addresses` and `worker_token`."""

    ingress: Sequence[str] = ()
    """URLs, such as `https://10.0.0.2:7100`."""
    token: str = field(default="", repr=False)
    worker_addresses: Sequence[str] = ()
    """Each is `host:port`."""
    worker_token: str = field(default="", repr=False)
    authority: str | os.PathLike[str] | None = None
    """The PEM file of the authority that signed the nodes' certificates."""
    has_no_tls: bool = False
    """Lets a worker send its token in the clear to an address that is not loopback."""

    @classmethod
    def load(cls, path: str | os.PathLike[str], *, as_operator: bool = False) -> Self:
        """Reads `cluster.json`, given that file or the folder of `up --dir`. The token is a client's by default."""
        given = Path(path).expanduser()
        file = given / "cluster.json" if given.is_dir() else given
        if not file.exists():
            raise FileNotFoundError(f"{str(path)!r} is neither the folder of a running cluster nor its `cluster.json`")
        try:
            listed = json.loads(file.read_bytes())
            return cls(
                ingress=listed["ingress"],
                token=listed["token"] if as_operator else listed.get("client_token") or listed["token"],
                worker_addresses=listed.get("worker_addresses", ()),
                worker_token=listed.get("worker_token", ""),
                authority=listed.get("authority"),
                has_no_tls=bool(listed["ingress"]) and all(url.startswith("http://") for url in listed["ingress"]),
            )
        except (ValueError, KeyError, TypeError) as error:
            raise ValueError(f"{file} is not a cluster's `cluster.json`: {error!r}") from error

    def _tls(self) -> ssl.SSLContext:
        context = ssl.create_default_context(cafile=self.authority)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        return context

    def _needs_tls(self, host: str) -> bool:
        try:
            is_loopback = ipaddress.ip_address(host).is_loopback
        except ValueError:
            is_loopback = host == "localhost"
        return self.authority is not None or not (is_loopback or self.has_no_tls)


Where: TypeAlias = Cluster | str | os.PathLike[str] | None
"""A cluster, or the path that `Cluster.load` takes. `None` is the one in `TIDEWATER_CLUSTER`, or else the local one."""


def named(cluster: Where) -> Where:
    """A program that `tidewater check` has started must not reach the real cluster, even if it names that."""
    return os.environ.get("TIDEWATER_CHECK") or cluster or os.environ.get("TIDEWATER_CLUSTER")


def find(cluster: Where) -> Cluster:
    where = named(cluster)
    if isinstance(where, Cluster):
        return where
    if not where and not Path(LOCAL_FOLDER, "cluster.json").exists():
        raise ValueError(f"no cluster runs in ./{LOCAL_FOLDER}. Start it, pass a folder, or set TIDEWATER_CLUSTER")
    return Cluster.load(where or LOCAL_FOLDER)


def host_and_port(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not host or "/" in host or not port.isdecimal() or not 0 < int(port) < 65536:
        raise ValueError(f"{address!r} is not `host:port`")
    return host.strip("[]"), int(port)
