# When all workstations start at once without cookies, operations fail for two minutes

- **ID:** KB35. **Promises:** N8. **Status:** partly fixed.
- **Found by:** a benchmark, recorded in [fleet events](fleet-events.md#all-start-at-once-without-cookies).
- **Symptom:** A sixth of the operations failed for two minutes. In an outage, such a client dialed 60 times a minute in the simulator, against the 4 of one with cookies.
- **Cause:** Without a cookie a client had no cheap probe, so only a dial showed that an outage had ended. The start is limited by throughput: 8,000 workstations need 1.92 million handshakes, of which that test bed computes 15,600 a second, and under 1% are wasted.
- **Fix:** A client that has never reached a server dials four times a minute once n-q+1 dials have timed out. While a request waits, it sends four datagrams a second without a cookie. Servers of every release with datagrams reject those, and a rejection restores the usual budget.
- **Test:** `TestOutageCostsAClientWithoutCookiesFewDials` in internal/harness/simulation; mutations `first-contact-has-no-limit` and `rejection-ends-no-outage`. The first minute has 18 dials and the second 4. A read then takes at most 0.3 s. A real `get` behind a firewall dialed one server in 15 s, and ended within 0.1 s of the outage.
- **Still open:** The start of a fleet takes as long as its handshakes. That needs many machines, was not repeated, and has no test. Refused connections cost no handshake, and keep their backoff of 0.5 s for each server.
- **Cost:** A new client behind a firewall for UDP notices the end of an outage up to 15 s later. Each such datagram counts as `rejected` in its server's metrics.
- **Failed attempts:** None.
