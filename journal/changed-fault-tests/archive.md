# Changed fault tests: the divided archive

| Test | Change | Why |
|---|---|---|
| `TestStolenWorkstationIsListedAndReverted` | Its lists may have an `unconfirmed read` by the client that the two liars name. A confirmed one still fails the test. The audit of a key that is no FHIR list passes `--all-keys`. | While a third member is slow, two reports can be all that remains of a real read, so the archive [lists them as unconfirmed](../divided-archive.md#reads-beside-a-missing-journal). `TestReadsAreCompleteWhileUpToBJournalsAreMissing` requires that a healthy group lists none. |
| `TestAuditListsAReadFromASingleServer` (an expected failure) | Only a confirmed read counts. | The read is listed as unconfirmed if it happens in the first seconds of the archive, so the result depended on the timing. |
| `TestAuditAddsNoReadToAChartThatDoesNotExist` | It passes `--all-keys`. | Only that flag reads records, so the test would otherwise check nothing. |
| `TestReadIsConfirmedOnceByMoreThanTheLiars` | Each expiry of the votes advances the test's clock by the period between two expiries. | Confirmed reads now expire by their age, and not by the number of calls. |
| `TestCallsThatKeepAValueExcludeUnfinishedWrites` | `fleet publish` must fence a record that it keeps after an interrupted publication, and must not write it otherwise. Before, it had to fence it after any Prepare. | A publication now [writes only what has changed](../fleet-receipts.md). Only a publication can leave an unfinished write of a host's record, and it removes the host's receipt first. |
