# One erasure beyond the size of the list made every restore fail

- **ID:** s3ops-2. **Status:** fixed. **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** An `erase` failed with `value too large`. Every later `erase`, `restore` and `recover --accept-data-loss` then failed too, so nothing ended a suspension.
- **Cause:** The log was saved before the cluster had accepted the list, and each of those commands merges the whole log into that one record.
- **Fix:** `checkListCapacity` refuses new targets above 3.5 MiB before the log is saved. If a log of release 0.6.0 does not fit, `shareErasures` leaves out the erasures that have deleted nothing. They still apply to that command, and `erase status` lists them.
- **Test:** `TestFullListOfErasuresBlocksNoRestore` in internal/admin/fhirimport.
- **Cost:** The list has 12.5% less room. Generated lists of charts with a UUID and one source took 3.46 MB for 40,000 and 3.89 MB for 45,000. Two clusters' lists that together exceed 4 MiB cannot be merged.
- **Failed attempts:** None was built. Shards would remove the limit, but release 0.6.0 reads one record, and would import the patients of the others again.
