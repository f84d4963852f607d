#!/usr/bin/env python3
"""Ext4 refuses to read one file of a backup, since its inode is damaged. Every backup on that base then fails.

The control deletes the same file instead. It needs root, for a loop device.
"""
from lab import *


def case():
    c = Cluster()
    disk = f"{c.dir(0)}-backups"
    ext4(disk, 100)
    c.begin()
    c.save(range(20))
    time.sleep(6)
    c.operate("backup", "--out", f"{disk}/monday")
    path = max(glob.glob(f"{disk}/monday/*"), key=os.path.getsize)
    if CONTROL:
        os.remove(path)
    else:
        sh("umount", disk)
        sh("debugfs", "-w", "-R", f"set_inode_field {path.removeprefix(disk)} block[5] 0x7fffffff", f"{disk}.img")
        sh("mount", "-o", "loop", f"{disk}.img", disk)
        assert subprocess.run(["head", "-c1", path], capture_output=True).stderr, "the file can still be read"
    said = c.operate("backup", "--out", f"{disk}/tuesday", "--base", f"{disk}/monday")
    return os.path.exists(f"{disk}/tuesday/manifest.json"), "a warning, and a whole backup", str(said).replace(disk, "")


run(case)
