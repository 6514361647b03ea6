# An erasure spares a copy of the former chart's list

- **ID:** s4erase-5. **Status:** open. **Found by:** a model-run tester of the fixes for erasures after lost disks, on real processes.
- **Symptom:** An undo took a patient out of a wrong chart, and an import put it into its own. `restore --overwrite --key` copied the wrong chart's earlier list, and a second one replaced it. `erase --patient` and `erase status` exited with 0, and any client read the patient's allergy in the wrong chart's history. After lost disks, a choice of `settle` that an earlier backup's restore had committed remained too, for the administrator.
- **Narrowed:** Since the fix of [s4erase-6](overwrite-uncovers-a-departed-patient.md), only the administrator reads the copy.
- **Cause:** The erased versions end at the departure's version. `findFormerBoundary` runs only for another cluster or generation, and `mayReturnPatients` recognizes no choice.
- **Rule that would fix it:** Destroy each archived version of a former list that is a copy or a choice with the patient's entries.
- **Test:** `TestErasureDestroysACopyOfAListFromBeforeADeparture` in internal/admin/fhirimport, as an expected failure.
