# Editors of one record starved beside three far servers

- **ID:** s2core-5, 0.6 listed-18. **Promises:** C5, F4, F5. **Status:** fixed.
- **Found by:** a model-run tester of the core.
- **Symptom:** With three members 300 ms away and seven near, 14 of 105 calls of six editors missed their 10 s. With all ten far, none did.
- **Cause:** The lease came from the nearest b+1 members, so it was 250 ms, while a round needs q members. The near ones passed the turn on before the Store arrived.
- **Fix:** The lease and the protected part of a turn also cover the qth lowest mean round trip. A repeated datagram is timed from its own transmission, so loss does not raise that mean.
  Ticket replies have a mean of their own. Without that, a client that only edits never noticed members that became far after its start, and 21 of 443 simulated calls still failed.
- **Test:** `TestNoUpdateTimesOutBesideFarMembers` in internal/harness/simulation. The tester's load then had no failure in 140 calls.
- **Cost:** A crashed writer delays the others by eight round trips to a write quorum, and not to the nearest b+1. That is the same 250 ms up to a round trip of 31 ms.
- **Failed attempt:** Adding the Ticket replies to the lookups' mean changed every plan of an editor, and `TestContendingEditsBesideFaultsBlockNoReads` failed. That workload also misses the test's limit with two of nine other seeds, with or without this fix.
  Of twelve seeds, one misses it, with the same figures before and after 6a615427: 14 of its 791 reads need a second round, which is above the 1% that a p99 hides.
