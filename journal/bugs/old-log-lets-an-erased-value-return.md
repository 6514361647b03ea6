# An old log lets an erased value return

- **ID:** s4ops-2. **Status:** open. **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** The administrator's directory was a copy from before an erasure. One group lost its disks, except for a server that had missed the erasure, and `settle` chose its value. The cluster's list still had the erasure, so restore counted the record under `stay erased`. Restore and `erase status` exited with 0, and clients read the erased value.
- **Cause:** `findStaleKeys` visits only the keys of `log.Tombstones`. A listed erasure without a logged tombstone gets no check.
- **Rule that would fix it:** After a recovery, name each existing record of a suspended partition whose listed erasure has no logged tombstone, and exit with 1.
- **Test:** `TestErasedValueWithoutALoggedTombstoneIsErasedOrNamed` in internal/admin/fhirimport, as an expected failure.
