# Pods with IPv6 addresses listened only on IPv4

**Found by** an independent test of deployment. No run could begin.

**Cause.** The chart gave every listener the host `0.0.0.0`.

**Fix.** At first, only a machine with an IPv6 address listened on `[::]`. That left out names, and so every Kubernetes cluster with only IPv6.
Now every pod listens on `[::]`. A hub takes IPv4 there too, whatever `bindv6only` says, and falls back to IPv4 on a kernel without IPv6. That fallback has no test. It costs nothing.

**Tests.** `test_a_pod_answers_over_ipv4_and_ipv6`, and two in `tests/package/test_chart_files.py`.
