"""An ext4 file system in a sparse file, which can lose power."""

import ctypes
import fcntl
import os
import struct
import subprocess
from pathlib import Path

IMAGE_BYTES = 32 << 30
CLONE_NEWNS = 0x20000
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def can_mount_loop_devices() -> bool:
    return os.geteuid() == 0 and Path("/dev/loop-control").exists()


def enter_mount_namespace() -> None:
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS) != 0:
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS) failed")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


class LoopDisk:
    """Only this process and its later children see the mount."""

    def __init__(self, directory: Path) -> None:
        # Another test's new mount namespace would otherwise copy the mount. The shut-down
        # superblock would then outlive unmount(), and mount() would attach it again.
        enter_mount_namespace()
        self.directory = directory
        self.image_path = directory.with_suffix(".img")
        directory.mkdir()
        with self.image_path.open("wb") as image:
            image.truncate(IMAGE_BYTES)
        features = ["-E", "lazy_journal_init=1", "-T", "largefile"]
        subprocess.run(["mkfs.ext4", "-q", *features, self.image_path], check=True)
        self.mount()

    def mount(self) -> None:
        # Without periodic journal commits, only the nodes' own syncs make a change durable.
        options = "loop,discard,noinit_itable,commit=3600"
        subprocess.run(["mount", "-o", options, self.image_path, self.directory], check=True)

    def unmount(self) -> None:
        if self.directory.is_mount():
            subprocess.run(["umount", self.directory], check=True)

    def drop_unsynced_writes(self) -> None:
        """Shuts the file system down. Every call fails until it is mounted again."""
        descriptor = os.open(self.directory, os.O_RDONLY | os.O_DIRECTORY)
        try:
            if os.fstat(descriptor).st_dev == self.image_path.stat().st_dev:
                raise RuntimeError(f"{self.image_path} is not mounted at {self.directory}")
            fcntl.ioctl(
                descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH)
            )
        finally:
            os.close(descriptor)
