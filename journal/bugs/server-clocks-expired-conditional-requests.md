# A step of the servers' clocks expired the IDs of conditional writes

- **ID:** s3core-2. **Promises:** C8, C9, RQ3. **Status:** fixed. **Found by:** a model-run tester of the core.
- **Symptom:** After a forward step of 20 minutes and 12 more writes, the repetition of a conditional write that was 4 s old got an unknown outcome.
- **Cause:** A table with only anchored entries had no stamp, so they aged by the wall clocks.
- **Fix:** A table with over four entries has a stamp. The entries of a smaller one, which is never evicted from, count as new at each write.
- **Test:** `TestStepOfTheMembersClocksExpiresNoAnchoredRequest` in internal/protocol/requesttable.
- **Cost:** A stamp takes about 110 bytes for a group of ten. A rarely edited record alternates between four and five entries.
- **Failed attempts:** Stamping every table was rejected, because each imported list would carry a stamp.
