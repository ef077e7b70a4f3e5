"""File systems for the nodes' data. The caller is root, and has its own mount namespace."""

import subprocess
from pathlib import Path


def create_volume_image(image: Path) -> None:
    with image.open("wb") as file:
        file.truncate(4 << 30)
    options = "lazy_itable_init=1,lazy_journal_init=1"
    subprocess.run(["mkfs.ext4", "-q", "-E", options, image], check=True)


def copy_image(image: Path, snapshot: Path) -> None:
    subprocess.run(["cp", "--sparse=always", image, snapshot], check=True)


def mount_image(image: Path, mount_point: Path | str) -> None:
    subprocess.run(["mount", "--mkdir", "-o", "loop", image, mount_point], check=True)


def mount_tmpfs(mount_point: Path, byte_count: int) -> None:
    options = ["--mkdir", "-t", "tmpfs", "-o", f"size={byte_count}"]
    subprocess.run(["mount", *options, "tmpfs", mount_point], check=True)


def unmount_volume(mount_point: Path | str) -> None:
    subprocess.run(["umount", mount_point], check=True)
