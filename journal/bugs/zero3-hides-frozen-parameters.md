# ZeRO-3's frozen parameters were left out of the run

**Found by** an independent test of the clients.

**How it showed.** An export silently lacked a frozen embedding, and its loss was 4.0 where the site had 0.08. A ZeRO-3 site and a ZeRO-2 site also refused each other.

**Cause.** Stage 3 empties frozen parameters too, so `join` made them local.

**Fix.** Each rank's share stands for the parameter, as under FSDP1, whatever its role.

**Cost.** The frozen values are read once at `join`. A run that such a site began under 0.3.0 has no fingerprints of them. It still admits the site, and an export to a folder now names what it lacks.

**Test.** `stacks/roles.py`.
