# A shared resource hides a patient's return

- **ID:** s4gap-1. **Promise:** FH4, I20. **Status:** open. **Found by:** a model-run tester of the fixes for joining patients.
- **Symptom:** A complete export of the whole server omitted a patient without other resources, but had another patient's Appointment that named it. The source recorded an allergy meanwhile. The patient returned in an increment. Import exited with 0, and the allergies had the total 0.
- **Cause:** `isReturning` takes any resource in the patient's chart, also one that was exported for another patient, as proof that the patient has stayed.
- **Rule that would fix it:** Only a resource that has no other patient shows that the source exports a patient.
- **Test:** `TestKnownBugSharedResourceHidesAReturn`, which is expected to fail.
