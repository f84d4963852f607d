#!/usr/bin/env python3
"""Ext4 refuses to open one small file of a node's data folder, since its inode fails its checksum: unreadable_small_file.py FILE

The control deletes the same file instead. It needs root, for a loop device.
"""
from lab import *


def case():
    c = Cluster()
    ext4(c.dir(2), 200)
    c.begin()
    c.save(range(10))
    c.kill(2)
    path = max(glob.glob(f"{c.data(2)}/{next(it for it in sys.argv[1:] if it[0] != '-')}"))
    if CONTROL:
        os.remove(path)
    else:
        sh("umount", c.dir(2))
        inside, image = path.removeprefix(c.dir(2)), f"{c.dir(2)}.img"
        *_, block, _, offset = sh("debugfs", "-R", f"imap {inside}", image).replace(",", "").split()
        flip(image, int(block) * 4096 + int(offset, 16) + 8)
        sh("mount", "-o", "loop", image, c.dir(2))
        refusal = subprocess.run(["head", "-c1", path], capture_output=True, check=False).stderr.decode()
        assert refusal, "the file can still be read"
        say(refusal.strip())
    c.start(2)
    time.sleep(2)
    is_well = within(25, c.is_well)
    errors = [line for line in (Path(f"{c.root}/m2.out").read_text() + c.log(2)).splitlines() if "os error" in line]
    return is_well, "the node to set the damage aside and catch up", f"caught up: {is_well}, after {len(errors)} errors {errors[-1:]}"


run(case)
