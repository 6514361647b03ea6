# With three full disks, each refused write made its record unreadable

- **ID:** disks-5. **Promises:** S9, A6. **Status:** fixed.
- **Found by:** a model-run tester of storage.
- **Symptom:** Twenty overwrites got 504, and 100 s later all twenty records got 503.
- **Cause:** A Query did not report a full disk, so the value landed on seven servers, where it could be neither completed nor excluded. Retries of such writes had used up the reserve for write-backs.
- **Fix:** A Query reply has the smallest size that the server refuses, and a write stores nothing until q members have space. Proposals of conditional writes cannot use the reserve for write-backs, so they fail before the record is touched.
- **Test:** `TestRefusedPutLeavesItsRecordReadable` and `TestRefusedConditionalWriteLeavesItsRecordReadable` in internal/harness/simulation, and `TestQueryReportsExactlyWhatAStoreMayHave`; two mutations in internal/harness/mutation/full_disks.go.
- **Cost:** The first round of a blind write waits for the q-th reply instead of the x-th, and sends three more Queries at n=10. A refused write gets `ErrUnavailable` instead of `ErrOutcomeUnknown`.
  In three alternated runs each of `maskstore-harness run --set duration=15s --set keys=20000 scenarios/wide-area-steady.toml` on 32 otherwise idle cores, the write p99 was 55.3 ms (54.9 to 55.5) at 5295b29 and 59.7 ms (59.2 to 59.9) at d360102, which has other fixes too. The read p99 stayed at 26 ms, and the run's CPU time rose by 4%.
- **Failed attempts:** Waiting for q replies only after one full member had answered failed the new test: the first five replies came from members with space.
