# `Join` dialed for ever if a name wasn't UTF-8

**Found by** an independent test of the clients.

**How it showed.** A C++ site named "zürich" in Latin-1 still waited after 30 s, and logged that the hub had hung up.

**Cause.** Protobuf writes such a string, and refuses to read it. The hub closed the connection, which passes for an outage. A Hello over 16 MiB went the same way.

**Fix.** Before it dials, a site parses its own Hello and checks its size, and fails with the reason. It cost nothing.

**Test.** `Joining.ANameThatIsNotUtf8FailsAtOnce`.
