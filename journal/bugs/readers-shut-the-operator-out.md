# 64 readers filled a hub, and the operator was told that it was down

**Found by** an independent test of deployment.

**How it showed.** Of 100 readers that held a version, about 60 got it. Commands were cut off too, and `status` said that no hub answered.

**Cause.** The limit of 128 readers counted connections, whoever had them, and a hold takes a second one. The hub closed the rest with no answer.

**Fix.** The limit is 256 connections. Credentials of operators and hubs have as many of their own. A connection past the limit is told so.

**Tests.** `test_a_hub_serves_a_hundred_readers` and `ReaderTest.ReadersPastTheLimitAreTurnedAway`.

**Cost.** Each connection has a thread, so a full hub has more of those.
