# A shared resource hides a patient's return

- **ID:** s4gap-1. **Promise:** FH4, I20. **Status:** fixed. **Found by:** a model-run tester of the fixes for joining patients.
- **Symptom:** A complete export of the whole server omitted a patient without other resources, but had another patient's Appointment that named it. The source recorded an allergy meanwhile. The patient returned in an increment. Import exited with 0, and the allergies had the total 0.
- **Cause:** `isReturning` takes any resource in the patient's chart, also one that was exported for another patient, as proof that the patient has stayed.
- **Fix:** A resource of a type that can have several patients (`fhir.MayBeShared`) does not show that a patient has stayed.
- **Test:** `TestSharedResourceHidesNoReturn`.
- **Cost:** A patient who has stayed with only such resources gets a conflict when its `Patient` returns in an increment.
