# At n=4b+1, b silent members and a restart leave a record undecided

- **ID:** KB25. **Promises:** F5. **Status:** open.
- **Found by:** an earlier model-run review.
- **Symptom:** Seven correct members of nine ran, and a record with an interrupted write on two of them stayed out of service.
- **Cause:** An acknowledged write and a forgery give the same seven replies; [the proof](../undecided-records.md) still holds.
- **Fix:** None is possible at that size. No answer is wrong, and the record is decided once a silent member returns.
- **Test:** `TestSmallestGroupDecidesEveryRecordWithAWriteQuorum` in internal/harness/simulation is expected to fail.
- **Cost:** None so far.
- **Failed attempts:** On paper: `init` could require `--group-size` for that size. But it selects nine only for exactly nine sites, where no other size masks two faults, and it prints the consequence.
  A refusal would break each script that creates such a cluster as release 0.3.0 documents, and would decide no record. Selecting b=1 instead would let two liars forge a value.
