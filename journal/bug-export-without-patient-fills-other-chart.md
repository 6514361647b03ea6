# An export without Patients filled another person's chart

- **ID:** import8-5. **Promises:** I7. **Status:** fixed if a ledger has the chart's person, and otherwise open.
- **Found by:** a model-run tester of import.
- **Symptom:** The allergy entered with `--shared-patient-ids` in place of the map, or once a client had blanked or deleted the chart's Patient.
- **Cause:** A run without a map named no incoming person, and the comparison read only the list's entries.
- **Fix:** No map is the identity map, and the comparison also reads every source's ledger. Open: a client blanks or deletes a Patient whom no ledger
  has recorded. If that precedes the first wrong import, the list and the ledgers equal those of a chart whose Patient never had a name, which must
  take the import. If it follows, a fix is possible but untried: the source needs a ledger for a Patient list in which it has no row.
- **Test:** `TestExportWithoutPatientsIsComparedWithTheLedgers`, and the expected failure `TestKnownBugBlankedClientPatientEndsTheDisputeOfAMap`, in
  internal/admin/bulk. The mutations are in internal/harness/mutation/import_recorded_person.go.
- **Cost:** A changed map reads the other sources' ledgers of each edited target.
- **Failed attempts:** None.
