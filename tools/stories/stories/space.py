"""Disks that fill."""

import os
import subprocess
import time
from pathlib import Path

from harness import OneHost, demand, need, story, within


def fill(folder, free_mebibytes):
    room = os.statvfs(folder)
    with open(folder / "ballast", "ab") as ballast:
        os.posix_fallocate(ballast.fileno(), ballast.tell(), room.f_bavail * room.f_frsize - (free_mebibytes << 20))


@story(seconds=15)
def nearly_full_disks_refuse_new_workflows_and_nothing_else(is_control):
    """Each node has 400 MiB, which another program fills. Control: it stops before the last 40."""
    disks = [Path(f"disk-{it}").absolute() for it in range(3)]
    Path("cluster/nodes").mkdir(parents=True)
    for number, disk in enumerate(disks):
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "small", disk], check=True)
        (disk / "data").mkdir()
        Path(f"cluster/nodes/node-{number}").symlink_to(disk / "data")
    shop = OneHost("hello")

    def start(name=None, via=0):
        return shop.ask("PUT", f"/v1/workflows/greeter/greet/{name or time.monotonic_ns()}", "Ada", via=via)

    first = need("a first workflow", lambda: (answer := start("first"))[0] == 200 and answer)
    for disk in disks:
        fill(disk, 90)
    demand(within(10, lambda: "node-2 is running out of disk" in shop.command("status", must=False).stderr), "`status` gave no warning")
    demand(within(10, lambda: "running out of disk" in shop.log(2)), "the log gave no warning")
    demand("tidewater_disk_free_bytes{" in shop.insist("GET", "/metrics")[1], "no metric has the free space")

    fill(disks[0], 35)
    need("the first node to be short", lambda: "is short of disk" in shop.log(0))
    time.sleep(1.5)
    demand(within(10, lambda: start()[0] == 200), "one short disk of three stopped new workflows")
    if is_control:
        return
    for disk in disks[1:]:
        fill(disk, 35)
    for via in range(3):
        demand(within(10, lambda via=via: "disks" in str(start(via=via)[1])), f"ingress {via} still takes new workflows")
    demand(within(10, lambda: start("first") == first), "a retry did not get its outcome")
    done = shop.command("backup", "--out", "backup", must=False)
    demand(done.returncode == 0, f"the backup failed: {done.stderr}")

    for disk in disks[1:]:
        (disk / "ballast").unlink()
    demand(within(10, lambda: start()[0] == 200), "new workflows are refused although two disks have room again")
