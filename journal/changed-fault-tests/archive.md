# Changed fault tests: the divided archive

| Test | Change | Why | Verdict of a model-run second reader |
|---|---|---|---|
| `TestStolenWorkstationIsListedAndReverted` | Its lists may have an `unconfirmed read` by the client that the two liars name. A confirmed one still fails the test. The audit of a key that is no FHIR list passes `--all-keys`. | While a third member is slow, two reports can be all that remains of a real read, so the archive [lists them as unconfirmed](../divided-archive.md#reads-beside-a-missing-journal). `TestReadsAreCompleteWhileUpToBJournalsAreMissing` requires that a healthy group lists none. | Weaker: two liars may now add a labelled row beside a slow member. An audit without a gap beside a dead site needs that, and a forged confirmed read still fails. `--all-keys` follows the changed default, which the changelog states. |
| `TestAuditListsAReadFromASingleServer` (an expected failure) | Only a confirmed read counts. | The read is listed as unconfirmed if it happens in the first seconds of the archive, so the result depended on the timing. | As strict. The bug stays open, and its control read must now be confirmed too. |
| `TestAuditAddsNoReadToAChartThatDoesNotExist` | It passes `--all-keys`. | Only that flag reads records, so the test would otherwise check nothing. | As strict, because it runs the code that it ran before. |
| `TestReadIsConfirmedOnceByMoreThanTheLiars` | Each expiry of the votes advances the test's clock by the period between two expiries. | Confirmed reads now expire by their age, and not by the number of calls. | As strict. It has the same reports, expiries and expectations. |
| `TestCallsThatKeepAValueExcludeUnfinishedWrites` | `fleet publish` must fence a record that it keeps after an interrupted publication, and must not write it otherwise. Before, it had to fence it after any Prepare. | A publication now [writes only what has changed](../fleet-receipts.md). Only a publication can leave an unfinished write of a host's record, and it removes the host's receipt first. | Weaker for a write that no publication made, which servers refuse for reserved records. Before `finish-upgrade`, a breached client's unfinished write is no longer fenced; the next publication repairs its result. Stricter for an unchanged publication. |

The other changes to the archive's earlier tests only follow renamed functions. [erasure.md](erasure.md) lists those that concern erasures and clocks.
