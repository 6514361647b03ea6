# After a move, a conflict becomes an unknown outcome

- **ID:** move-conflict. **Promises:** F5. **Status:** narrowed. It is the cost of the fix of [s3write-2](copy-gets-a-conflict-after-a-move.md), so no release has it.
- **Found by:** a model-run review of that fix.
- **Symptom:** On a record that had requests when it moved to other secrets, a write with a request ID exits with 5 or gets 504, where 6 or 412 is true. That never ends.
  Plain use showed it: after a plain write in the new cluster, the second of two editors of that version got no conflict.
- **Cause:** Only an entry with the expected ETag proved that the ETag is of this cluster, and a plain write has no entry.
- **Fix:** The current version, or any entry, proves it too if it is in the same chain. A chain's origin is 8 bytes of the digest of a value with a random nonce, which no other cluster has stored.
  The chain from an absence has origin 0 in every cluster, and so proves nothing. The rule needs no clock, no request and no new format.
- **Rejected:** A conflict once 15 minutes have passed since the move. That limit is only for requests without one expected version. A request that has one never gets a false conflict, however late its copy is (RQ2), and `--if-absent` is such a request.
  A late copy differs from a new request only by its stored ID, which needs the old secrets. So no correct rule gives a conflict for an absence or for an old cluster's ETag. Without a move, both get an unknown outcome too once the table has a horizon above them.
  Also rejected: an ETag's time after the move. It is its writer's clock, and a fast one in the old cluster would cause a false conflict.
- **What remains:** Those two cases, and a plain write's version that an unconditional write has replaced directly. Nothing stored names that version. It needs an entry for each plain write, or counters that continue the old cluster's, and both change the write protocol.
- **Tests:** `TestMovedRecordGivesAConflictOnlyForAVersionOfThisCluster` in internal/protocol/proposer, and `TestCopyOfAConditionalWriteGetsNoConflictAfterAMove` in internal/admin/backup. `TestMovedRecordGivesAConflictBetweenPlainWrites` is an expected failure.
