# An erasure stops the recording of another patient's departure

- **ID:** s3erase-1. **Promises:** docs/history.md, by which a departed patient's values are withheld. **Status:** fixed. It remains of [s1erase-4](erasure-leaves-a-patient-whom-an-earlier-release-moved.md).
- **Found by:** a model-run tester of erasure and the administrator's commands.
- **Symptom:** Two sources' patients have left one chart under release 0.6.0. After the upgrade, the first source imports, its patient is erased, and the second source imports. Clients still read the second patient's allergy in that chart's history.
- **Cause:** The erasure leaves the chart's departure without patients. `addDepartureIfUnrecorded` takes that for the erasure of every patient that has left the chart.
- **Fix:** Decide for each patient, by the list of erasures. An empty departure proves nothing about another patient.
- **Test:** `TestErasureOfOneFormerPatientLeavesAnothersDepartureToBeRecorded` in internal/admin/fhirimport.
- **Cost:** A patient whom an earlier release has erased can get a departure, which has a hash of its ID.
