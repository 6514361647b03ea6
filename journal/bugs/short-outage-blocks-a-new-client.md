# An outage of 6 s blocked a new client behind a firewall for UDP for up to 30 s

- **ID:** transport5-3. **Promises:** F5, N6. **Status:** fixed.
- **Found by:** a model-run tester of the transport's fixes. No release had this bug.
- **Symptom:** Twelve clients without cookies started in an outage of 6 s. None succeeded before second 15, and with two stopped servers a quarter failed until second 30.
- **Cause:** 3546d2b allowed such a client one dial in 15 s after a single round of timeouts. Only a datagram ended that limit early.
- **Fix:** That commit is undone. With UDP blocked, only a dial shows the end of an outage, so few dials and a prompt return exclude each other. Failed calls are worse than failed dials.
- **Test:** `TestClientWithoutCookiesBehindAFirewallNoticesTheEndOfAnOutage` in internal/harness/simulation. The reproduction and its control pass.
- **Cost:** In an outage, a client without cookies dials once a second, as in release 0.3.0: [KB35](fleet-without-cookies-overloads-its-hosts.md) is open again.
- **Failed attempts:** None.
