# During the upgrade, fast servers expired an earlier client's request ID

- **ID:** s2disk-3. **Promises:** C8, C9, F4, UP1. **Status:** fixed. It was new since cde44df9. **Found by:** a model-run tester of old disks and request IDs.
- **Symptom:** The servers were 16 minutes fast. A PUT through a gateway of cde44df9, repeated through an upgraded one, erased five edits.
- **Cause:** The earlier client kept the table's stamp, so its entry's time was taken for the servers'.
- **Fix:** [The stamp](../request-ages.md) names its last entry. Later ones age only as far as the servers' and the writer's clocks agree.
- **Tests:** `TestFastMembersExpireNoRequestOfAnEarlierRelease` and `TestRequestsExpireWhileClientsOfBothReleasesTakeTurns` in internal/protocol/requesttable.
- **Cost:** 8 bytes in each stamp.
- **Failed attempt:** Two successive shifts. The first stopped at the present, and a negative second one then expired the entry (`TestCorrectionOfFastMembersExpiresNoRequestOfAnEarlierRelease`).
