#!/bin/bash
# sbatch [OPTION...] requeue.sbatch COMMAND...: runs a site's trainer or a hub's machine, and queues
# it again after the time limit, a preemption or a crash. Slurm itself does so after a node's failure.
#SBATCH --job-name=headwater
#SBATCH --requeue
#SBATCH --open-mode=append
#SBATCH --signal=B:USR1@300
set -u
: "${1:?name the command, as in: sbatch requeue.sbatch python train.py}"
# A command that fails sooner than this is taken to be wrong, and would fail for ever.
shortest_s=${REQUEUE_AFTER_S:-600}
# At the time limit Slurm ends this script too, so the job is queued again this long before.
margin_s=20
# By itself, torchrun kills its ranks 30 s after SIGTERM. Slurm's limits are to decide that.
export TORCH_ELASTIC_SHUTDOWN_TIMEOUT=${TORCH_ELASTIC_SHUTDOWN_TIMEOUT:-86400}
# The number of an array's last task would name all of its tasks.
job=${SLURM_ARRAY_JOB_ID:-$SLURM_JOB_ID}${SLURM_ARRAY_TASK_ID:+_$SLURM_ARRAY_TASK_ID}

# A time of this job, in seconds since 1970, or a word if the job has no such time.
time_of() {
  until SLURM_TIME_FORMAT=%s squeue --noheader --jobs="$job" --Format="$1:"; do sleep 5; done
}

# SIGTERM reaches the command, and not this script. It then has time to hand in its last work.
out_of_time=false
trap 'out_of_time=true; scancel --signal=TERM "$job"' USR1

srun --kill-on-bad-exit=1 "$@" &
step=$!
wait $step  # The warning ends this wait early.
code=$?
while kill -0 $step 2>/dev/null; do
  [[ $(time_of EndTime) =~ ^[0-9]+ ]] && (($(date +%s) + margin_s >= BASH_REMATCH)) && break
  sleep 1
done

# A preemption's grace time begins with SIGTERM too, and a command that obeys it seems to be finished.
if $out_of_time || ((code != 0 && SECONDS >= shortest_s)) || [[ $(time_of PreemptTime) =~ ^[0-9] ]]; then
  until scontrol requeue "$job"; do sleep 5; done
fi
exit "$code"
