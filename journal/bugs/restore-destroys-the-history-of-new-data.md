# A restore destroys the history of an erased key's new data

- **ID:** s4erase-1. **Status:** open. **Found by:** a model-run tester of the fixes for erasures after lost disks, on real processes.
- **Symptom:** Clients wrote an erased key again, before and after a backup. After lost disks, `settle` chose the new value that the backup had too. The restore exited with 0, and had the archives destroy all of the key's earlier values, including the only copy of an acknowledged write since the backup. No erased value had returned. So it did after a choice of an older new value, after `settle --delete`, with a survivor from `restore --overwrite`, and after `restore --key` of an earlier backup. The code before the fix of s4ops-7 kept those values in all five cases.
- **Cause:** `replacesChoice` and `replacesEarlierVersion` infer a returned value from the copy's version alone. `findStaleKeys` then raises the tombstone to that copy, and the archives destroy every version below it.
- **Rule that would fix it:** Destroy only the archived versions whose source version precedes the original tombstone, instead of all below a new bound.
- **Test:** `TestRestoreKeepsTheHistoryOfANewValueThatSettleHasChosen` in internal/admin/fhirimport, as an expected failure.
