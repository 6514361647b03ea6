# `settle` hid failed downloads of revocation lists

- **ID:** keys16-5. **Promises:** none. **Status:** fixed.
- **Found by:** a model-run tester of revocations.
- **Symptom:** The administrator's link dropped large replies. After 52 s `settle` reported only "0 members answered".
- **Cause:** It counts a server whose list it cannot download as silent, and discarded the error.
- **Fix:** If a record is not settled, it also reports the first failed download.
- **Test:** `TestSettleCountsNoServerWhoseListItCannotDownload` in internal/harness/simulation.
- **Cost:** None. The downloads are still sequential, so the failure takes as long.
- **Failed attempts:** None.
