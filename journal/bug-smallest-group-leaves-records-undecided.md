# At n=4b+1, b silent members and a restart leave a record undecided

- **ID:** KB25. **Promises:** F5. **Status:** open.
- **Found by:** an earlier model-run review.
- **Symptom:** Seven correct members of nine ran, and a record with an interrupted write on two of them stayed out of service.
- **Cause:** An acknowledged write and a forgery give the same seven replies; [the proof](undecided-records.md) still holds.
- **Fix:** None is possible in the protocol. `init` still selects that size by itself for nine sites, and should require `--group-size` for it.
- **Test:** `TestSmallestGroupDecidesEveryRecordWithAWriteQuorum` in internal/harness/simulation is expected to fail.
- **Cost:** None so far.
- **Failed attempts:** None.
