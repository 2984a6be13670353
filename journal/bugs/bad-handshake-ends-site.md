# One bad handshake ended a running site

**Found by** an independent test of the clients.

**How it showed.** While its hub was down, an HTTPS server answered at the address, and `step` raised "different protocol versions". One flipped bit in a redial's handshake did the same in 18 of 328 tries.

**Cause.** Any TLS error after the protocol had been agreed was final, and so was the alert for an unknown protocol, which any HTTPS server sends.

**Fix.** For a dialer only a failure of either side's certificate is final. The alert is final only until a hub has been found, so a new site of another release still fails at once.

**Tests.** `Dialing.ARunningSiteOutlivesAnHttpsServersAnswer` and `Dialing.ARunningSiteOutlivesADamagedHandshake`.

**Cost.** A running site whose hub is upgraded to another protocol now logs that and keeps dialing.
