# A restore destroys the history of an erased key's new data

- **ID:** s4erase-1. **Status:** fixed. **Found by:** a model-run tester of the fixes for erasures after lost disks, on real processes.
- **Symptom:** Clients wrote an erased key again, before and after a backup. After lost disks, `settle` chose the new value that the backup had too. The restore exited with 0, and had the archives destroy all of the key's earlier values, including the only copy of an acknowledged write since the backup. No erased value had returned. So it did after a choice of an older new value, after `settle --delete`, with a survivor from `restore --overwrite`, and after `restore --key` of an earlier backup. The code before the fix of s4ops-7 kept those values in all five cases.
- **Cause:** `replacesChoice` and `replacesEarlierVersion` infer a returned value from the copy's version alone. `findStaleKeys` then raises the tombstone to that copy, and the archives destroy every version below it.
- **Fix:** That inference raises no bound and adds no pending key. Restore and `recover` name the key, and exit with 1, unless the cluster has no archive.
  The inference also took the placeholder of a chart's note for a returned value, so a restore without any survivor was a sixth case. It names no key now.
- **Test:** `TestRestoreKeepsTheHistoryOfANewValueThatSettleHasChosen` and `TestRestoreWithoutASurvivorNamesNoErasedKey` in internal/admin/fhirimport.
- **Cost:** [s4ops-7](history-serves-an-erased-choice.md) is open again, as a named key. The five cases above end with exit code 1, although no erased value has returned.
- **Failed attempts:** None was built. An archive destroys all versions below a bound, so destroying single ones needs a new request.
