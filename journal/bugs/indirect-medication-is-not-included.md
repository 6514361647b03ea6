# Medications that a compound drug or an AdverseEvent references were not included

- **ID:** import-12. **Promises:** I2. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** Neither list named the drug, with exit code 0.
- **Cause:** Import followed only a top-level `medicationReference`, in lists whose type begins with `Medication`.
- **Fix:** The merge follows each relative reference to a Medication, at any depth and in any list, and then those of the included Medications.
- **Test:** `TestIndirectlyReferencedMedicationsAreIncluded` in internal/admin/fhirimport; mutation `ingredients-are-not-included`. The find's reproduction
  and its control pass.
- **Cost:** A list of any type can now have Medication entries.
- **Failed attempts:** None.
