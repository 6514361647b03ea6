# `settle` cannot decide an ID whose key nobody knows

- **ID:** KB22. **Promises:** F5. **Status:** partly fixed.
- **Found by:** an earlier model-run review, by reading.
- **Symptom:** The ID stays undecided, and `status` fails.
- **Cause:** No copy shows which of the 16 related IDs is the record, and a tombstone on an auxiliary register damages it. Activating the ID without a write would let its unvouched versions return over later writes.
- **Fix:** None in `settle`. `recover --ignore HOLDER` ends the state, and that is now safe, because the holder cannot return with those versions ([generations](../generations.md)).
- **Test:** `TestRecoverEndsAnUndecidedIDWithoutAKey` in internal/harness/simulation passes. `TestSettleEndsAnUndecidedIDWithoutAKey` is an expected failure.
- **Cost:** The holders must be emptied and caught up.
- **Failed attempts:** On paper only. Encrypted tombstones on all 16 IDs cannot work: the record's must be above those on its registers, any ID may be the record, and one of them has the lowest. One unencrypted value for all 16 would work, but no earlier client could read it, and T4 forbids a write without proof of the record. It would also make an unknown patient's lost list read as not found, whereas the refused read is what reveals the key.
