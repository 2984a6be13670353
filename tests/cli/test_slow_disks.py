"""Several voters' disks are slow at once, as on shared storage."""

import time

from command import eventually, preloading
from hubs import SufferingHub

# Each call returns a little before the disk would count as hung.
SLOW_FSYNC = """
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
  const char* flag = "%s";
  char struck[4096];
  snprintf(struck, sizeof struck, "%%s-%%d", flag, getpid());
  if (access(flag, F_OK) == 0) mkdir(struck, 0700);
  for (int tenth = 0; tenth < 160 && access(flag, F_OK) == 0; ++tenth) usleep(100000);
  return syscall(SYS_fsync, file);
}
"""
# A head prefers its spare after 30 s of slow calls.
SLOW_FOR_S = 45


def test_two_heads_that_are_too_slow_to_ask_for_turns_do_not_both_give_up(tmp_path):
    slow = tmp_path / "slow"
    under = preloading(SLOW_FSYNC % slow, tmp_path)
    with SufferingHub(tmp_path / "run", 1, 1) as cluster:
        for region in "north", "east":
            cluster.serve(region, under=under)
        cluster.serve_all("west")
        cluster.call_roll()
        cluster.site("oslo", "north")
        cluster.advances()
        for region in "north", "east":
            cluster.serve(region, 1)
            log = cluster.root / f"{cluster.machine(region, 1)}.log"
            eventually(lambda log=log: "is warm" in log.read_text())
        slow.touch()
        eventually(lambda: len([*tmp_path.glob("slow-*")]) == 2)
        time.sleep(SLOW_FOR_S)
        slow.unlink()
        cluster.advances()
