# `settle` activated an undecided record as absent if a related ID looked like a chunk's

- **ID:** settle-chunk-suffix. **Status:** fixed before any release had it.
- **Found by:** a reading of the code, after a recovery of a busy record had left chunks undecided. It was then reproduced on real processes, with a key whose ID was searched for.
- **Symptom:** For about one record in 2^20, `settle --key` exited with 0 without a choice, and the record then read as not found, although a server had its acknowledged value.
- **Cause:** `settle` looks for the record among 16 related IDs, and accepted any with the suffix of a chunk without a key. That suffix ends in four zero bits, so such an ID came first, even if no server listed it. The other 15 were activated as unused.
- **Fix:** The suffix counts only for the ID that is being settled, after all other evidence, and only if no other related ID is undecided.
- **Test:** `TestIDLikeAChunksDoesNotOwnAnUndecidedRecord` in internal/admin/recovery.
- **Also fixed:** `settle` called a genuine chunk "not authentic". The runbook would then have had its holder ignored and emptied as a forger.
- **Cost:** None known.
- **Failed attempts:** None.
