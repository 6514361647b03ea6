# An archive lost values after a recovery or a kill

- **ID:** 0.6 archive-5, 0.6 archive-6, 0.6 archive-12. **Status:** fixed.
- **Found by:** a model-run tester of archives.
- **Symptom:** After `recover`, the retention deleted current values, and new values of an erased key counted as erased. A killed archive lacked a value that it had served.
- **Cause:** Commits and erasures were compared with ETags of a later generation. Values were flushed only every 5 s.
- **Fix:** Commits and erasures have their generation. A query flushes its record's values before it answers.
- **Tests:** `TestCommitThatARecoveryHasDroppedExpiresNoVersion`, `TestWriteBelowAnErasureIsKeptAfterARecovery` and `TestKilledArchiveKeepsTheValuesThatItHasServed` in internal/history/archive.
- **Cost:** Archives have format 2. A query of a record that has just changed waits for a flush.
