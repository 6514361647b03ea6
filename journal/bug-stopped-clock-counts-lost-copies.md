# A client whose clock stands still counts expired acknowledgements

- **ID:** KB8. **Promises:** B1, B3, F4. **Status:** open.
- **Found by:** an earlier model-run review; a model-run tester showed it on real processes.
- **Symptom:** Five servers acknowledged a write, the writer's machine was paused, and those servers lost their disks and were refilled. The write then succeeded with five copies, and a read returned the old value.
- **Cause:** Only the writer's clock decides whether its acknowledgements held at the same time.
- **Fix:** None yet. The design: each partition has a token that changes with the boot ID and with every request of an agent. A write is complete if q members acknowledge with the token of their Query replies, for which it [already waits](bug-refused-write-blocks-reads.md). Otherwise, and for write-backs, the client fetches the version again and compares incarnations.
- **Test:** `TestWriterWithAStoppedClockCountsNoLostCopy` in internal/harness/simulation is expected to fail.
- **Cost:** None so far.
- **Failed attempts:** None yet.
