# With three full disks, each refused write made its record unreadable

- **ID:** disks-5. **Promises:** S9, A6. **Status:** fixed.
- **Found by:** a model-run tester of storage.
- **Symptom:** Twenty overwrites got 504, and 100 s later all twenty records got 503.
- **Cause:** A Query did not report a full disk, so the value landed on seven servers, where it could be neither completed nor excluded. Retries of such writes had used up the reserve for write-backs.
- **Fix:** A Query reply has the smallest size that the server refuses, and a write stores nothing until q members have space. Proposals of conditional writes cannot use the reserve for write-backs, so they fail before the record is touched.
- **Test:** `TestRefusedPutLeavesItsRecordReadable` and `TestRefusedConditionalWriteLeavesItsRecordReadable` in internal/harness/simulation, and `TestQueryReportsExactlyWhatAStoreMayHave`; two mutations in internal/harness/mutation/full_disks.go.
- **Cost:** The first round of a blind write waits for the q-th reply instead of the x-th, and sends three more Queries at n=10. A refused write gets `ErrUnavailable` instead of `ErrOutcomeUnknown`.
- **Failed attempts:** Waiting for q replies only after one full member had answered failed the new test: the first five replies came from members with space.
