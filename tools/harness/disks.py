"""Small file systems, which go with the test's namespaces, and damage to files."""

import os
import subprocess

from .processes import sh


def tmpfs(path: str, megabytes: int) -> None:
    os.makedirs(path, exist_ok=True)
    sh("mount", "-t", "tmpfs", "-o", f"size={megabytes}m,mode=700", "tmpfs", path)


def ext4(path: str, megabytes: int) -> None:
    """It needs root. The loop device goes with the mount."""
    os.makedirs(path, exist_ok=True)
    sh("mkfs.ext4", "-q", "-m0", "-b4096", f"{path}.img", f"{megabytes}M")
    sh("mount", "-o", "loop,commit=60", f"{path}.img", path)
    os.rmdir(f"{path}/lost+found")


def free_mb(path: str) -> int:
    found = os.statvfs(path)
    return found.f_bavail * found.f_frsize >> 20


def used_mb(path: str) -> int:
    return int((subprocess.run(["du", "-sm", path], capture_output=True, text=True, check=False).stdout.split() or ["0"])[0])


def flip(path: str, offset: int) -> None:
    """Doing it again mends the file. A negative offset counts from the end."""
    with open(path, "r+b") as file:
        file.seek(offset, 2 * (offset < 0))
        byte = file.read(1)
        file.seek(-1, 1)
        file.write(bytes([byte[0] ^ 1]))
