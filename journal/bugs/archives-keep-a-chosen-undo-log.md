# The archives keep a chosen undo log of an erased patient

- **ID:** s4erase-4. **Status:** open. **Found by:** a model-run tester of the fixes for erasures after lost disks, on real processes.
- **Symptom:** A server missed a patient's erasure, and a backup followed. After lost disks, `settle` chose that server's ledgers, bindings and undo logs, and the restore replaced them. Restore, `erase repeat` and `erase status` exited with 0. With `get --version`, an ordinary client read the patient's ID, and an allergy's text from the undo log.
- **Cause:** A repetition makes one of import's records pending only if its current value has the patient. The backup's value does not.
- **Rule that would fix it:** During a suspension, make each of import's records pending that has replaced a choice, if a patient is erased.
- **Test:** `TestArchivesDestroyAChosenUndoLogOfAnErasedPatient` in internal/admin/fhirimport, as an expected failure.
