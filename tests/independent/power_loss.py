"""Ext4 file systems on loop devices, which can lose what was not synced."""

import fcntl
import os
import struct
from pathlib import Path

from support.volumes import create_volume_image, mount_image, unmount_volume

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2


def get_image_path(mount_point: Path) -> Path:
    return mount_point.with_suffix(".ext4")


def create_volume(mount_point: Path) -> None:
    create_volume_image(get_image_path(mount_point))
    mount_image(get_image_path(mount_point), mount_point)


def shut_down_volume(mount_point: Path) -> None:
    """The file system writes neither its dirty pages nor its journal afterwards."""
    descriptor = os.open(mount_point, os.O_RDONLY)
    try:
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    finally:
        os.close(descriptor)


def remount_volume(mount_point: Path) -> None:
    unmount_volume(mount_point)
    mount_image(get_image_path(mount_point), mount_point)
