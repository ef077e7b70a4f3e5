"""A library for `LD_PRELOAD` that shifts the clocks of a process. Building it needs `cc`."""

import struct
import subprocess
import time
from pathlib import Path

from support.node import Node

LIBRARY_SOURCE = """
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile long *lag_ns;

__attribute__((constructor)) static void map_lag_file(void) {
    lag_ns = mmap(0, sizeof(long), PROT_READ, MAP_SHARED, open(LAG_PATH, O_RDONLY), 0);
}

int clock_gettime(clockid_t clock_id, struct timespec *time) {
    if (!lag_ns || !(IS_SHIFTED))
        return syscall(SYS_clock_gettime, clock_id, time);
    long offset_ns;
    do {
        offset_ns = *lag_ns;
        syscall(SYS_clock_gettime, clock_id, time);
    } while (offset_ns != *lag_ns);
    long time_ns = time->tv_sec * 1000000000 + time->tv_nsec - offset_ns;
    *time = (struct timespec){time_ns / 1000000000, time_ns % 1000000000};
    return 0;
}
"""


def get_time_ms() -> int:
    return int(time.time() * 1000)


class ShiftedClocks:
    """`clock_names` are those of `clock_gettime`, without the prefix `CLOCK_`."""

    def __init__(self, directory: Path, clock_names: list[str]) -> None:
        self.lag_path, self.library_path = directory / "clock-lag", directory / "clock.so"
        self.lag_path.write_bytes(bytes(8))
        condition = " || ".join(f"clock_id == CLOCK_{name}" for name in clock_names)
        macros = [f'-DLAG_PATH="{self.lag_path}"', f"-DIS_SHIFTED={condition}"]
        command = ["cc", "-shared", "-fPIC", *macros, "-o", self.library_path, "-xc", "-"]
        subprocess.run(command, input=LIBRARY_SOURCE, text=True, check=True)

    def preload_library(self, node: Node) -> None:
        """Takes effect at the node's next start."""
        node.environment = {**node.environment, "LD_PRELOAD": str(self.library_path)}

    def set_lag_ns(self, lag_ns: int) -> None:
        """Takes effect in running processes too. With a negative lag, the clocks are ahead."""
        with self.lag_path.open("r+b") as file:
            file.write(struct.pack("q", lag_ns))
