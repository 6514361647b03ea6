# The losers of a contended `PutIf` on a large record slept past their deadline

- **ID:** transport2-1. **Promises:** F5, R4. **Status:** fixed.
- **Found by:** a model-run tester of the client's fixes.
- **Symptom:** With six clients, 200 KB and a round trip of 220 ms, 29 of 36 calls timed out instead of reporting a conflict. No release had this bug.
- **Cause:** cd5c69b took any slow read for a slow link, and backed off for six times as long.
- **Fix:** That rule is removed, so [KB19](first-ballot-preempts-a-slow-transfer.md) stays open.
- **Test:** `TestSlowReadDoesNotProlongTheBackoff` in internal/protocol/conditional. The reproduction on real processes passes, and so does its control.
- **Cost:** None beyond KB19.
- **Failed attempts:** None.
