# Pods with IPv6 addresses listened only on IPv4

**Found by** an independent test of deployment. No run could begin.

**Cause.** The chart gave every listener the host `0.0.0.0`.

**Fix.** A machine with any IPv6 address listens on `[::]`. It costs nothing. A cluster file that has only names still gets IPv4.

**Test.** `test_pods_with_ipv6_addresses_listen_on_ipv6`.
