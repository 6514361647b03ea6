# An export without Patients filled another person's chart

- **ID:** import8-5. **Promises:** I7. **Status:** fixed, except for a Patient that a client has erased before any import was compared with it.
- **Found by:** a model-run tester of import.
- **Symptom:** The allergy entered with `--shared-patient-ids` in place of the map, once a client had blanked or deleted the chart's Patient, or if that had no Bundle.
- **Cause:** A run without a map named no incoming person, and the comparison read only the list's entries.
- **Fix:** No map is the identity map. The comparison also reads a bare value and every source's ledger. `Ledger.ClientPatients` keeps a client's
  Patient that has contradicted an import, even in a list where the source has no row.
- **Test:** `TestExportWithoutPatientsIsComparedWithTheLedgers` and client_patient_test.go, in internal/admin/fhirimport.
  The mutations are in internal/harness/mutation/import_recorded_person.go.
- **Cost:** A changed map reads the other sources' ledgers of each edited target. If the client's Patient was the wrong one, each source needs `--confirm-identity`.
- **Failed attempts:** None.

## Why the exception has no fix

In one history a client stores A in a chart, and in another B. In both it then blanks or deletes that Patient, and a source maps B to the chart.
Import can read only a record's current value, so the list, the ledgers, the export and the map are equal, although the map is wrong in the first
history and right in the second. Import must treat both alike, and a conflict in both would break the second: the manual says that a new resource
is added, also to a deleted record. A chart that names nobody therefore relies on the map, like one that has never had a Patient.
The expected failure `TestKnownBugErasedClientPatientAdmitsAWrongMap` shows it.

The same holds for a Patient that release 0.3.0 imported, because its ledger has no name or birth date until a later release merges that list.
The row shows only that the chart had some Patient, which is true in both histories.
`TestKnownBugErasedPatientOfAnEarlierReleaseAdmitsAWrongMap` shows it.
