# A flipped bit in the index's free list stops revocations

- **ID:** s2access-3. **Promises:** K19, K5. **Status:** fixed. It remains of [s2ops-9](wrong-page-number-hid-a-certificate.md).
- **Found by:** a model-run tester of the administrator's commands.
- **Symptom:** One high bit flips in the overflow count of the free list's page in `issued.index`. With 2 GiB of memory, `bundle` and `cert revoke` then crash in every run without naming the index, and the workstation keeps its access.
  With bit 22, the index grows to 50 MB, and each command takes seconds.
- **Cause:** `checkPages` checks only the tree. A commit frees the former free list with all its overflow pages, and keeps an ID for each.
- **Fix:** Every page must be in a tree, free, or part of the one free list, which must name no other. Otherwise the index is rebuilt.
- **Rejected:** bbolt can rebuild the list at each opening, but walks the unchecked tree for that.
- **Cost:** One lookup for each free page at a command's start.
- **Test:** `TestFlippedBitInTheFreeListDoesNotEnlargeTheIndex` in internal/admin/issued.
