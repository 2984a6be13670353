"""A bit that flips between a hub's model and a backup's file."""

import subprocess

import numpy as np
from backups import ShapedRun, back_up, saved_in
from command import BIN, preloading
from open_site import OpenSite

# Version 0 has weights of one and no momentum, so a long run of zeros is momentum.
FLIP_MOMENTUM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
int SSL_read_ex(void* ssl, char* bytes, size_t room, size_t* count) {
  int (*real)(void*, char*, size_t, size_t*) = dlsym(RTLD_NEXT, "SSL_read_ex");
  static const char zeros[512];
  const int read = real(ssl, bytes, room, count);
  char* momentum = read == 1 ? memmem(bytes, *count, zeros, sizeof zeros) : 0;
  if (momentum) momentum[256] ^= 1;
  return read;
}
"""


def test_a_backup_with_a_flipped_bit_in_its_momentum_is_not_confirmed(tmp_path):
    with ShapedRun(tmp_path / "run", "") as run:
        run.join(OpenSite, {"w": np.ones(2048, np.float32)})
        back_up(run.folder, tmp_path / "sound", "--local")
        words = "backup", run.folder, tmp_path / "flipped", "--local", "--timeout-s=60"
        command = [*preloading(FLIP_MOMENTUM, tmp_path), BIN / "headwater", *words]
        done = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
        assert (done.returncode, saved_in(done.stdout)) == (1, [])
        assert "wrong momentum" in done.stderr
