# A damaged list of erasures kept a cluster suspended for good

- **ID:** suspended-list. **Status:** fixed. **Found by:** a model that checked a suspected bug on real processes.
- **Symptom:** A client had overwritten the list of erasures before disks were lost. `recover --accept-data-loss` failed on that record, and `erase repeat` failed on the suspension.
- **Cause:** Each end of a suspension needs the list, and the only command that replaces it could not use a suspended partition.
- **Fix:** `erase repeat` replaces the list during a suspension too. It then exits with 1, because it has updated no archive.
- **Test:** `TestDamagedListOfErasuresIsReplacedDuringASuspension` in test/e2e.
- **Cost:** None. Restore and `recover` do not replace the list by themselves, because an outdated `erasures.json` would drop erasures without the operator's decision.
