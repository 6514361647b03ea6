# A failed blind write landed late and erased acknowledged edits

- **ID:** KB7. **Promises:** C4, P1. **Status:** fixed with ballots.
- **Found by:** an earlier model-run review; a model-run tester showed it on real processes.
- **Symptom:** A `put` reached three servers and exited with 5. Three patches succeeded while two of those servers were down. Ten seconds after their return, the record had the failed value.
- **Cause:** A blind write's counter is above the whole chain of conditional writes on its predecessor. Edits passed it when x members excluded it, and anti-entropy then completed it because b+1 held it.
- **Fix:** Step 0 of a conditional write hears q members and completes a vouched blind write. If the committed version is a conditional write's, agents remove an excluded blind write instead of spreading it, and a reader writes one back only after q members have answered and the others have failed.
- **Test:** internal/harness/simulation/late_put_test.go, with one expected failure; mutations in internal/harness/mutation/failed_put.go.
- **Cost:** Step 0 asks n members and waits for q instead of x. A read that overlaps a blind write to an edited record can wait for its first retry if a member is silent, and for that member's timeout if the write has failed. Anti-entropy no longer completes every write that b+1 servers hold (A5).
- **Failed attempts:** The design had only the rule for step 0, which misses the reported case: one visible holder does not vouch. Readers then waited only for their hedge delay, and the reproduction failed again on a busy machine. **Still open:** Stores that are delayed past the edit, or copies that x members cannot exclude when a reader meets them. An editor cannot tell such a write from none, so it must succeed. Servers cannot tell its Stores from those of a slow writer, which must then win; if they refused them, that writer could take a new version only after agreement that no reader has seen the first. That makes every `Put` a conditional write, which the 200 concurrent writers of B8 rule out. These histories are linearizable, and `PutIf` avoids them.
- **With ballots:** An edit adopts the failed write or excludes it for good. The tests are `TestFailedPutNeverErasesALaterEdit` and `TestPowerLossCompletesNoFailedPutThatAnEditHasExcluded` in internal/harness/simulation.
