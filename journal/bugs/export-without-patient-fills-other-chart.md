# An export without Patients filled another person's chart

- **ID:** import8-5. **Promises:** I7. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** The allergy entered with `--shared-patient-ids` in place of the map, once a client had blanked or deleted the chart's Patient, or if that had no Bundle.
- **Cause:** A run without a map named no incoming person, and the comparison read only the list's entries.
- **Fix:** [Bindings](../import-bindings.md). A Patient record that was ever written counts as somebody, so a claim that cannot match it is blocked.
- **Test:** The history "an erased Patient record admits nobody" in internal/admin/fhirimport/testdata/bindings.
- **Cost:** A correct map to such a chart needs one confirmation.
- **Failed attempts:** The first fix compared the export with every source's ledger, and recorded a client's Patient once it had contradicted an import.
  It missed a Patient that a client had erased earlier. That was called unfixable, because a wrong and a correct map then look alike. The argument assumed that the correct one must succeed without a conflict.
