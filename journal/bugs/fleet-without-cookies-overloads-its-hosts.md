# When all workstations start at once without cookies, operations fail for two minutes

- **ID:** KB35. **Promises:** N8. **Status:** open.
- **Found by:** a benchmark, recorded in [fleet events](../fleet-events.md#all-start-at-once-without-cookies).
- **Symptom:** A sixth of the operations failed for two minutes. In an outage, such a client dials 60 times a minute in the simulator, against the 4 of one with cookies.
- **Cause:** Throughput. 8,000 workstations need 1.92 million handshakes, of which that test bed computes 15,600 a second, and under 1% are wasted. Without a cookie a client has no cheap probe, so only a dial shows that an outage has ended.
- **Fix:** None. At four dials a minute, such a client would fail for up to 15 s after each outage, where `TestTransportBoundsTheDialsOfAClientWithoutCookies` requires a read within 0.5 s.
- **Test:** `TestOutageCostsAClientWithoutCookiesFewDials` in internal/harness/simulation, as an expected failure. The start of the fleet needs many machines, and was not repeated.
- **Cost:** None.
- **Failed attempts:** 3546d2b limited such a client to four dials a minute once n-q+1 had timed out, and noticed the end of an outage by the rejection of a datagram without a cookie. The second minute had 4 dials. Behind a firewall for UDP, it [failed calls after short outages](short-outage-blocks-a-new-client.md), and was undone.
