"""Runs whole Headwater clusters from scenario files, and checks them from outside."""

import os

# The checks multiply many small matrices. On a busy machine, BLAS threads that spin while they wait
# for each other make that take minutes.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
