"""`requeue.sbatch` under a real Slurm of one node, which has a network of its own."""

import os
import re
import socket
import subprocess
import time
from contextlib import ExitStack

import pytest
from command import BIN, eventually, output

SCRIPT = BIN.parents[1] / "packaging/requeue.sbatch"
SETTINGS = """
ClusterName=tests
SlurmctldHost={host}(127.0.0.1)
SlurmUser=root
AuthType=auth/none
CredType=cred/none
MailProg=/bin/true
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SlurmdParameters=config_overrides
SchedulerParameters=sched_interval=1,batch_sched_delay=0,preempt_youngest_first
MessageTimeout=60
KillWait=2
StateSaveLocation={home}/state
SlurmdSpoolDir={home}/spool
SlurmctldPidFile={home}/controller.pid
SlurmdPidFile={home}/node.pid
PreemptType=preempt/partition_prio
PreemptMode=REQUEUE
NodeName=only NodeAddr=127.0.0.1 CPUs=2
PartitionName=usual Nodes=only Default=YES PriorityTier=1 GraceTime=600
PartitionName=urgent Nodes=only PriorityTier=2
"""


class Slurm:
    def __init__(self, home, cleanup):
        self.home, self._cleanup, self._inside = home, cleanup, []
        settings = home / "slurm.conf"
        settings.write_text(SETTINGS.format(home=home, host=socket.gethostname().split(".")[0]))
        # Slurm's lookups fail on a machine whose only address is 127.0.0.1.
        network = "ip link set lo up; ip address add 127.0.0.2/8 dev lo; touch up; exec sleep 3600"
        holder = self._start("unshare", "--net", "sh", "-ec", network)
        eventually((home / "up").exists)
        self._inside = [
            "nsenter",
            f"--target={holder.pid}",
            "--net",
            "env",
            f"SLURM_CONF={settings}",
        ]
        self._start("slurmctld", "-D", "-i")
        self._start("slurmd", "-D", "-N", "only")
        eventually(lambda: "idle" in self.call("sinfo"))
        cleanup.callback(eventually, self._cancel_all)

    def _cancel_all(self):
        """Says whether all are gone. Slurm refuses to cancel a job that it is signalling."""
        self.call("scancel", "--user=root")
        return not self.call("squeue", "--noheader")

    def _start(self, *words):
        process = subprocess.Popen([*self._inside, *words], cwd=self.home)
        self._cleanup.callback(process.wait)
        self._cleanup.callback(process.kill)
        return process

    def call(self, *words):
        command = [*self._inside, *words]
        return subprocess.run(command, cwd=self.home, stdout=subprocess.PIPE, text=True).stdout

    def run(self, *command, options=()):
        """Returns the job, once its command has printed something."""
        log = self.home / "job.log"
        job = self.call(
            "sbatch", "--parsable", "--time=60", *options, f"--output={log}", SCRIPT, *command
        )
        eventually(lambda: log.exists() and log.read_text())
        return job.strip()

    def fate_of(self, job):
        """Its state once it no longer runs, and how often it has been queued again."""

        def fate():
            facts = dict(re.findall(r"(\w+)=(\w+)", self.call("scontrol", "show", "job", job)))
            runs = facts.get("JobState") in (None, "RUNNING", "SIGNALING", "COMPLETING", "REQUEUED")
            return not runs and (facts["JobState"], int(facts["Restarts"]))

        return eventually(fate, 240)

    def preempt(self, cores=2):
        self.call("sbatch", "--partition=urgent", f"--cpus-per-task={cores}", "--wrap=true")


@pytest.fixture
def slurm(tmp_path_factory):
    if os.geteuid() != 0 or subprocess.run(["unshare", "--net", "true"]).returncode != 0:
        pytest.skip("a private Slurm needs root and network namespaces")
    with ExitStack() as cleanup:
        yield Slurm(tmp_path_factory.mktemp("slurm"), cleanup)  # Its sockets need a short path.


def test_a_preempted_hub_stops_cleanly_and_is_queued_again(slurm):
    output("init", slurm.home / "run", "--region=north")
    job = slurm.run(BIN / "headwater", "serve", "run", "--region=north", "--runtime=runtime")
    eventually(lambda: slurm.call(BIN / "headwater", "begin", "run", "--timeout-s=60"))
    slurm.preempt()
    assert slurm.fate_of(job) == ("PENDING", 1)


def test_a_preempted_job_runs_again_and_ends_once_it_has_finished(slurm):
    loop = "[ -e saved ] && exit; trap ': >saved; exit 0' TERM; echo training; sleep 600 & wait"
    job = slurm.run("sh", "-c", loop)
    slurm.preempt()
    assert slurm.fate_of(job) == ("PENDING", 1)
    slurm.call("scontrol", "update", f"JobId={job}", "StartTime=now")
    eventually(lambda: slurm.fate_of(job) != ("PENDING", 1), 240)
    assert slurm.fate_of(job) == ("COMPLETED", 1)


def test_the_preemption_of_an_arrays_last_task_leaves_its_other_task_running(slurm):
    loop = "trap 'exit 0' TERM; echo training $SLURM_ARRAY_TASK_ID; sleep 600 & wait"
    job = slurm.run("sh", "-c", loop, options=["--array=0-1%1"])
    began = time.time()
    eventually(lambda: time.time() > began + 1)  # Slurm tells the youngest by whole seconds.
    slurm.call("scontrol", "update", f"JobId={job}", "ArrayTaskThrottle=2")
    eventually(lambda: "training 1" in (slurm.home / "job.log").read_text())
    slurm.preempt(cores=1)
    assert slurm.fate_of(f"{job}_1") == ("PENDING", 1)
    assert "JobState=RUNNING" in slurm.call("scontrol", "show", "job", f"{job}_0")


def test_a_job_that_is_still_busy_at_its_time_limit_is_warned_and_queued_again(slurm):
    job = slurm.run("sh", "-c", "trap 'date +%s >>told' TERM; echo busy; while :; do sleep 1; done")
    slurm.call("scontrol", "update", f"JobId={job}", "TimeLimit=2")
    assert slurm.fate_of(job) == ("PENDING", 1)
    warned, *_, ended = map(int, (slurm.home / "told").read_text().split())
    assert ended - warned > 30


def test_a_command_that_fails_at_once_ends_its_job_and_torchrun_is_told_to_wait(slurm):
    job = slurm.run("sh", "-c", "echo $TORCH_ELASTIC_SHUTDOWN_TIMEOUT >patience; exit 3")
    assert slurm.fate_of(job) == ("FAILED", 0)
    assert int((slurm.home / "patience").read_text()) >= 300
