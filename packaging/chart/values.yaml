# docs/kubernetes.md has the procedure.

# Built from packaging/Containerfile. No registry has the default, so name your own.
image: localhost/headwater:0.5.0
imagePullSecrets: []

# The regions whose hubs run in this Kubernetes cluster. Empty means all of them.
regions: []
# Removed regions whose pods are to stay, and tell their sites. `helm upgrade` finds those itself.
# Name them only if your tool renders the chart without asking Kubernetes.
leaving: []
# An eviction is a reboot. With fewer voters, one eviction during another outage stops the run.
leastVoters: 5

# The Secret with each region's hub-REGION.pem, and any credentials/revoked. The default is the release's name.
secret: ""
# A claim with what `init --from` or `--from-backup` wrote beside the cluster file. Every pod reads it.
startClaim: ""

# For each machine. `headwater plan` gives the sizes.
storage:
  size: 100Gi
  class: ""
resources: {}
tolerations: []
# By region, as in {oslo: {topology.kubernetes.io/zone: oslo-a}}.
nodeSelectors: {}

# For each machine. Use LoadBalancer if sites or other hubs are outside this Kubernetes cluster.
service:
  type: ClusterIP
  annotations: {}
metricsPort: 7300
# How long a pod may take to get its last work judged.
stopSeconds: 600

# The run's cluster file: --set-file cluster=DIR/cluster.toml. In place of the host 127.0.0.1, hubs
# get the name of that machine's Service.
cluster: |
  run = "headwater"
  [[region]]
  name = "north"
  hub_address = "127.0.0.1:7400"
  site_address = "127.0.0.1:7401"
  budget_mbit_s = 1000
  [[region]]
  name = "east"
  hub_address = "127.0.0.1:7402"
  site_address = "127.0.0.1:7403"
  budget_mbit_s = 1000
  [[region]]
  name = "south"
  hub_address = "127.0.0.1:7404"
  site_address = "127.0.0.1:7405"
  budget_mbit_s = 1000
  [[region]]
  name = "west"
  hub_address = "127.0.0.1:7406"
  site_address = "127.0.0.1:7407"
  budget_mbit_s = 1000
  [[region]]
  name = "center"
  hub_address = "127.0.0.1:7408"
  site_address = "127.0.0.1:7409"
  budget_mbit_s = 1000
