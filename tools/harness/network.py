"""A test's own namespaces, and faults of the network in them."""

from __future__ import annotations

import itertools
import subprocess
from collections.abc import Callable, Iterable

_tables = itertools.count(1)


def isolated(maps_root: bool = True) -> list[str]:
    """Goes before a command. The shell is the first process there. It reaps orphans, and every other process ends with it."""
    flags = ["--map-root-user"] * maps_root + ["--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    return ["unshare", *flags, "sh", "-c", 'ip link set lo up && "$@"; exit', "-"]


def add_rules(rules: Iterable[str], table: str | None = None) -> Callable[[], None]:
    """Applies these rules of nftables to each packet that arrives. Gives the function that removes them."""
    name, listed = table or f"inet cut{next(_tables)}", "".join(f"{rule}; " for rule in rules)
    subprocess.run(["nft", f"table {name} {{ chain input {{ type filter hook input priority 0; {listed}}}; }}"], check=True)
    return lambda: remove_rules(name)


def remove_rules(table: str) -> None:
    subprocess.run(["nft", f"delete table {table}"], check=True)


def cut(left: list[str], right: list[str], table: str | None = None) -> Callable[[], None]:
    """Drops every packet between these two lists of hosts. Gives the function that mends the cut."""
    pairs = [*itertools.product(left, right), *itertools.product(right, left)]
    return add_rules((f"ip saddr {sender} ip daddr {receiver} drop" for sender, receiver in pairs), table)
