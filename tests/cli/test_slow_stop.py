"""A stop beside a write that takes longer than the stop may."""

import signal

from command import eventually, preloading
from hubs import SufferingHub

VALUES = 200_000
# A checkpoint has both G and M in fp32, so it is the only file of this size.
STUCK_CHECKPOINT = """
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
  struct stat facts;
  if (fstat(file, &facts) == 0 && facts.st_size >= %d) {
    creat("%s", 0600);
    for (;;) pause();
  }
  return syscall(SYS_fsync, file);
}
int fdatasync(int file) { return fsync(file); }
"""


def test_a_clean_stop_succeeds_though_a_checkpoint_is_still_being_written(tmp_path):
    with SufferingHub(tmp_path, stripes=1, spares=0, regions=["north"]) as hub:
        hub.edit("[hub]\n", "[hub]\ncheckpoint_every = 8\n")
        stuck = tmp_path / "stuck"
        hub.serve("north", 0, under=preloading(STUCK_CHECKPOINT % (8 * VALUES, stuck), tmp_path))
        hub.site("oslo", "north", values=VALUES)
        eventually(stuck.exists)
        hub.signal(0, signal.SIGTERM)
        assert hub.process(0).wait(120) == 0, hub.log(0)
