# An erased key hides a missed erasure of its chart

- **ID:** s4erase-2. **Status:** fixed. **Found by:** a model-run tester of the fixes for erasures after lost disks, on real processes.
- **Symptom:** `erasures.json` had the erasure of `Patient/N/notes/1`, and had missed the later one of that patient. After lost disks, `settle` chose the erased allergy list, and clients read it. Restore and `erase status` exited with 0, and named nothing.
- **Cause:** `selectUnlogged` takes any tombstone under a chart for that of the patient's erasure, and `selectMissedErasures` ignores a target without an entry in `executed`.
- **Fix:** `selectMissedErasures` counts a patient's erasure as logged only by `executed`, or by a tombstone of the `Patient` list that no executed erasure of that key explains. Restore, `recover` and `erase status` then name the keys or the patient; the value stays, as in [s4ops-2](old-log-lets-an-erased-value-return.md).
- **Test:** `TestErasedKeyHidesNoMissedErasureOfItsChart` in internal/admin/fhirimport.
- **Cost:** None measured.
- **Not examined:** The update of an outdated archive still uses `selectUnlogged`. A missed erasure of one key counts as logged if an earlier erasure of its patient has left its tombstone.
