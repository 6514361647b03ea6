# Request IDs expire early if most server clocks of a group step forward

- **ID:** server-clocks. **Promise:** F4. **Status:** fixed. It was new since cde44df9.
- **Found by:** the model-run author of [the fix for clients' clocks](client-clocks-expire-and-order-requests.md), and a model-run tester who read it.
- **Symptom:** Six of a group's ten wall clocks step forward by 16 minutes. A repetition of a request with an ID and without one expected version then applies again, which can erase later edits.
- **Cause:** The median of the members' wall clocks dated and expired the entries.
- **Fix:** [Ages follow the members' uptimes](../request-ages.md).
- **Test:** `TestRequestIDOutlastsALargeStepOfMostServerClocks` in internal/protocol/proposer, and the model in internal/protocol/requesttable/clock_test.go. Half of the seeds of `simulate --small-tables` step two thirds of the servers' clocks; the mutation `wall-clocks-expire-requests` restores the bug.
- **Cost:** No round trip in plain use. A reply to a Prepare has 8 more bytes, and a table with an unanchored request about 80. An ID stays 14 s longer, and up to 15 minutes longer after a restart of most members.
  A table that then still has evicted requests costs its next write one more ballot.

The first fix let two wall clocks, the members' and the writer's, stand in for missing uptimes. One NTP source moves both. Now no time passes without a proof:

| Table | Rule | Test |
|---|---|---|
| From cde44df9 | Its newest request counts as made at the next write. | `TestRequestIDWithoutAStampOutlastsAStepOfAllClocks` |
| From `settle` | The same. All its requests have one time, so a forged one changes nothing. | `TestForgedTimeOfASettledTableShortensNoRetention` |
| From a backup | Its newest request counts as made at the restore. | `TestRequestOfABackupOutlastsAStepOfAllClocks` |
| Stamped in another epoch | A member with another run ID proves no time. | `TestMembershipChangeLetsNoClockExpireARequest` |

That revives, once and for 15 minutes, the requests that an idle record had at its last write. They refuse only true repetitions, or fill a table that was full then. [Tags and the ID 0](restart-renews-expired-requests.md) needed an exception.
A refusal by a FHIR tag stores the new stamp, or the tag would never age (`TestRefusalByATagStoresItsStamp`).
While clients or most servers run cde44df9, wall clocks still decide, as they did in that release. The ID 0 of a backup is [not revived](repeated-request-is-not-recognized-after-restore.md).
