# `--keep-stored` of all conflicts stored another person's allergy

- **ID:** import5-1. **Promises:** I7, I11. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** It also removed the chart's own, with exit code 0.
- **Cause:** The flag meant both "keep the list" and "they are one person": for an edited Patient's `patient-replaced`, for `other-person`, and for an
  `unknown-order` version that is another person. Besides, a Patient of release 0.3.0 that a client had deleted or blanked matched anyone.
- **Fix:** `--keep-stored` resolves none of the three. The new `--confirm-identity` does, and keeps a client's correction. A changed Patient whose
  earlier person neither the ledger nor the list shows is `patient-replaced`. See also bugs/confirmation-overrides-keep-stored.md and
  import-identity.md.
- **Test:** `TestKeepStoredConfirmsNoIdentity`, `TestKeepStoredEndsNoDisputeOfAnUnorderedPatient` and `TestBaseShowsThatOnlyAClientChangedThePerson`
  in internal/admin/fhirimport; mutations `keep-stored-confirms-an-identity`, `keep-stored-ends-an-unordered-dispute` and `lost-person-matches-anyone`. On
  real processes it fails before the fix, and passes after it.
- **Cost:** A script that accepts `other-person` with `--keep-stored` gets exit code 6 until it uses the new flag. A nameless Patient that a client
  has edited needs a confirmation when the source names it.
- **Failed attempts:** Allowing `--keep-stored` only for a client's edit. A ledger of release 0.3.0 has only a digest, so any edit counted as a
  correction.
