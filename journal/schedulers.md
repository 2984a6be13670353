# Hubs under a scheduler

## The problem

A StatefulSet has one template for first starts and replacements. The obvious template formats an empty volume, and so lets a lost disk claim that it never voted.
`format` also writes a mark into the run's folder, which Kubernetes mounts read-only.

## Beginning a run

| Option | Why not |
|---|---|
| A flag for the first install, removed afterwards | A forgotten flag formats the next empty volume |
| A Job that formats each volume | It must run before the pods, and tools that apply a chart again run it again |
| Begin by itself once all replicas are empty | The loss of all volumes, or a wrong storage class, would silently start the model over |

So hubs only ever `serve`, and `headwater begin` tells the running hubs. Each replica checks the word itself: all replicas must have answered its own recovery,
none with a vote or an entry, and none may know of an earlier life of this one. It then takes the path of a formatted disk.
The first design had the command make that survey, and bind its word to a nonce of each process. The replica already has the answers, so the nonce was needless.

One thing was not foreseen. A new disk admits nobody until another machine has told it who is revoked, and in such a run all disks are new.
So a hub takes `begin` in that state, and a word that it accepts ends the doubt.

## The chart

The chart reads the operator's cluster file, and has no list of regions of its own. `budget`, `cap`, `add-region` and `init --from` edit that file, and a second list would drift from it.
Each machine has a StatefulSet and a Service of its own, so no script works out a role from an ordinal, and each machine can have a load balancer.

| Check | What it found |
|---|---|
| Helm 4.2 against the API server and controllers of Kubernetes 1.34, with the `restricted` pod policy and the pods' readiness set by hand | Pods were admitted, a second eviction was refused, and a new image restarted nothing |
| Loading the ConfigMap's file after `cap` | Helm wrote `caps` as a table, which hubs refuse. The chart now writes it inline, and a test holds that |
| Buildah on a `git archive`, with a base from `debootstrap` | The image named its commit. It served as user 7400 from a read-only mount, and `begin` took 0.25 s |
| Slurm 22.05 on one node, with a hub whose limit was 6 minutes | The hub got SIGTERM after 53 s, stopped cleanly, and served again from version 705 in the requeued job |

With five voters, an eviction while another pod is pending needs no operator. With three of five down at once, one of them with an empty volume, a rebooted one still needs `vouch`.
kubeconform and hadolint were not to be had.
