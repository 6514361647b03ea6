# A repeated erasure misjudged a value's age

- **ID:** s1ops-2, s1ops-3. **Status:** fixed. **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** An erased value that `settle --choose` had stored stayed for good (s1ops-2). `recover` from an older copy of the administrator's directory deleted a new value in a healthy cluster (s1ops-3).
- **Cause:** The repetition compared a record's version with the logged tombstone. A choice has a higher version than any other, and an older log does not know that the versions have begun again.
- **Fix:** It compares the version that a choice has copied, and deletes only in suspended partitions. Elsewhere `recover` keeps a lower value, names its key and exits with 1.
- **Tests:** `TestErasureIsRepeatedForAValueThatSettleHasChosen`, `TestRecoverWithAnOlderLogOfErasuresDeletesNoNewValue`
- **Cost:** That exit code.
- **Not covered, from reading:** A second recovery from lost disks, with a log from before the first, can still delete such a new value.
