# A large read misses its deadline beside smaller reads on a slow link

- **ID:** transport-lead-4. **Promises:** F5. **Status:** open.
- **Found by:** a model-run tester of the transport.
- **Symptom:** At 4 Mbit/s, five of five Gets of 1 MB missed the default deadline beside one caller's Gets of 40 KB. Release 0.3.0 fails too.
- **Cause:** Probably that the read downloads about three copies, which alone take 6 s, and shares the link with the smaller reads.
- **Fix:** None yet.
- **Test:** `TestLargeReadMeetsItsDeadlineBesideSmallerReads` in internal/harness/simulation is expected to fail. The simulated link needs 3 Mbit/s for that, and the test passes without the smaller reads.
- **Cost:** None so far.
- **Failed attempts:** None yet.
