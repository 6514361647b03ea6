# A source that the registry has lost gets no conflict

- **ID:** 0.6 restore-14. **Promises:** that a restore which may have lost imports opens a conflict. **Status:** fixed.
- **Found by:** a model-run tester of restore.
- **Symptom:** A source's first import followed the backup, and lost disks took the list of sources. After the restore, the source's next import exited with 0, although half of its lists lacked its allergies.
- **Cause:** Restore opens the conflicts of the sources in the registry and in the backup, and both lacked this one. Import registered it again, and trusted its state.
- **Fix:** Import registers a source before it records a run. So a state with runs but without a registration proves a loss, and import opens the `restored` conflict of the ledger before it registers the source again.
- **Test:** `TestSourceThatTheRegistryHasLostGetsAConflict` in internal/admin/fhirimport.
- **Cost:** None in plain use. The conflict appears only with the source's next import.
- **Failed attempts:** None.
