# An erased key hides a missed erasure of its chart

- **ID:** s4erase-2. **Status:** open. **Found by:** a model-run tester of the fixes for erasures after lost disks, on real processes.
- **Symptom:** `erasures.json` had the erasure of `Patient/N/notes/1`, and had missed the later one of that patient. After lost disks, `settle` chose the erased allergy list, and clients read it. Restore and `erase status` exited with 0, and named nothing.
- **Cause:** `selectUnlogged` takes any tombstone under a chart for that of the patient's erasure, and `selectMissedErasures` ignores a target without an entry in `executed`.
- **Rule that would fix it:** Count a patient's erasure as logged only by `executed`, or by the tombstone of its `Patient` list.
- **Test:** `TestErasedKeyHidesNoMissedErasureOfItsChart` in internal/admin/fhirimport, as an expected failure.
