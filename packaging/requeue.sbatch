#!/bin/bash
# sbatch [OPTION...] requeue.sbatch COMMAND...: runs a site's trainer or a hub's machine, and queues
# it again after the time limit or a crash. Slurm itself does so after a preemption or a node's failure.
#SBATCH --job-name=headwater
#SBATCH --requeue
#SBATCH --open-mode=append
#SBATCH --signal=B:USR1@300
set -u
: "${1:?name the command, as in: sbatch requeue.sbatch python train.py}"
# A command that fails sooner than this is taken to be wrong, and would fail for ever.
shortest_s=${REQUEUE_AFTER_S:-600}

# SIGTERM reaches the command, and not this script. It then has time to hand in its last work.
out_of_time=false
trap 'out_of_time=true; scancel --signal=TERM "$SLURM_JOB_ID"' USR1

srun --kill-on-bad-exit=1 "$@" &
wait $!
code=$?
wait  # The signal ends the first wait early.

if $out_of_time || ((code != 0 && SECONDS >= shortest_s)); then
  scontrol requeue "$SLURM_JOB_ID"
fi
exit "$code"
