# A firewall and a stopped server delay a read past the check of progress

- **ID:** simulator-35. **Promises:** F5, F11. **Status:** fixed.
- **Found by:** the simulator, in seed 131528707 at 76b0fd3. Seed 152791169 with `--patches` has the same two faults and symptom, and was not diagnosed further.
- **Symptom:** A read that starts 19.3 s before the check of progress ends does not finish.
- **Cause:** A firewall drops every datagram reply, which looks like an outage. At n=5 the client then dials one member in 20 s, and its first dial goes to the stopped server. In a diagnostic build with a longer timeout, the second dial succeeds 21.5 s after the read's start, and the seed passes. So this was the [documented delay](../../docs/transport.md#paths-that-are-bad-for-udp), and no permanent stall.
- **Fix:** After a minute without a check, the second dial follows the first after 5 s. The next dials share the rest of that minute, so no minute has more than n-q+2, as N8 requires.
- **Test:** `TestReadMeetsItsDeadlineBehindANewFirewallWithAStoppedMember` in internal/harness/simulation, with its original limit. The read takes 6.7 to 8.3 s, instead of 22 s at n=5 and 18 s at n=10. The seed no longer reproduces on later commits.
- **Cost:** In the first minute of an outage, the later dials are 18 s apart instead of 15 at n=10. If the outage ends behind a new firewall, and the first n-q members that are dialed have stopped, a write needs up to 48 s at n=10 and 53 s at n=15. The test's limit is 58 s. With two stopped members that are dialed first, a new firewall still costs 28 s.
- **Failed attempts:** The client spent the same dials early, at most n-q+2 in any minute. With 2 s between them, an outage cost 4.3 dials a minute, above N8. With 5 s, the read took 7 to 8 s and the transport's tests passed, but no dial remained for the rest of the minute. After outages of 0 to 79 s behind a firewall at n=10, a write then needed up to 46 s instead of 16, and up to 57 s instead of 48 with two stopped members. That only moves the delay, so it was undone.
