# `audit` listed blind writes as reads

- **ID:** 0.6 review-6, listed-44, and the blind writes of listed-9. [The times of reads after a restart](audit-misdates-reads-after-an-archives-restart.md) remain. **Status:** fixed. **Found by:** a model-run review of cde44df9, which had loosened the test instead.
- **Symptom:** 8 to 14% of blind writes appeared as reads on a busy machine.
- **Cause:** The journal counted the Fetch that renews an acknowledgement, which asks for no value. It also counted a Query that asks for a list's marks, even if the record was absent.
- **Fix:** A Fetch counts only if it asks for a value, and a Query only if its reply has one. A blind write that replaces a chart's list does receive that list, and can still appear as a read.
- **Test:** `TestEveryRequestThatCanReturnAValueIsARead`, `TestQueryThatReturnsNoValueIsNoRead`, and `TestStolenWorkstationIsListedAndReverted`, which is exact again
- **Cost:** One allocation for such a Query while an archive runs.
