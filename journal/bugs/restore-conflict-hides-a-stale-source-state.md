# A restore's conflict made the whole restore keep a stale state of a source

- **ID:** core15-1. **Promises:** I10, I12, X7. **Status:** fixed.
- **Found by:** a model-run tester of the core.
- **Symptom:** After `recover`, `settle` and `restore --key` of one list, the whole restore kept a source's state that lacked two imports. They could not be undone, and a late export added a removed allergy with exit code 0.
- **Cause:** The first restore wrote its conflict into the state without a source version, so the state counted as newer than the backup's. An older or a foreign backup did the same, and so did a state that a restore had created only for its conflict.
- **Fix:** The write of a conflict names the state's source version, like every other copy. A state that only holds a conflict yields to every backup.
- **Test:** `TestWholeRestoreReplacesAStaleSourceStateThatHasAConflictOfARestore` in internal/admin/fhirimport. The mutations are in internal/harness/mutation/losing_proposals.go.
- **Cost:** If the state was current, a second restore during the suspension replaces it too, because it may be a losing proposal. The conflict is then `restored-ledger`, which needs `--keep-stored`, in place of `restored-lists`.
- **Failed attempts:** The fix of core12-5c covered only the copies that decide a promised slot.
