# A client's edit of the first person's Patient ended `other-person`

- **ID:** import-lead-1. **Promises:** I7, I11. **Status:** fixed.
- **Found by:** a test of a model-run tester's lead.
- **Symptom:** After a client deleted, blanked or renamed a Patient, the other person's next allergy entered the chart with exit code 0. So it did if
  the deletion preceded the wrong import, or if the other person's first Patient was `unknown-order`.
- **Cause:** Each merge compared only the entries that the list still had.
- **Fix:** The row records each Patient that it contradicts. Only a confirmation, or a source's own change of either Patient, ends that. In an edited
  list, the other sources' ledgers supply their deleted Patients. A Patient that no ledger has recorded, and that was deleted before the dispute,
  cannot be compared.
- **Test:** internal/admin/fhirimport/other_person_test.go; mutations `client-ends-other-person`, `deleted-patient-is-not-compared` and
  `unordered-first-patient-is-no-dispute`. On real processes it fails before the fix, and passes after it.
- **Cost:** The ledger has one more field. The merge of an edited Patient list reads the list of sources and one shard of each other source. After a
  client has removed a wrong Patient of its own, the conflict needs `--confirm-identity`.
- **Failed attempts:** None.
