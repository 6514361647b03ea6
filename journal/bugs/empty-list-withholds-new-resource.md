# A new allergy was a conflict in a list that a blind write left empty

- **ID:** import-24. **Promises:** I8, I9. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** Each new resource of such a list was `unknown-history`, with exit code 6, in a cluster that release 0.1.0 had never run.
- **Cause:** Import took every such list for one of release 0.1.0 from which a client had deleted the entries.
- **Fix:** Import suspects that only if the list was restored, or the cluster descends from that release; see
  bugs/first-import-revives-legacy-entry.md.
- **Test:** `TestEmptyListOfANewClusterTakesANewResource` and `TestEmptyListTakesANewResourceAfterACompleteImport` in internal/admin/fhirimport, and
  `TestBlindWriteHidesADeletionOnlyInAClusterOfTheFirstRelease` in test/durability; mutations `new-cluster-may-hide-legacy-lists` and
  `every-empty-list-may-be-legacy`. The find's reproduction and its control pass.
- **Cost:** The rest of KB15 now includes lists that were left empty.
- **Failed attempts:** Release 0.1.0 imported with the counter 0, so a blind write gives the same version and value over its list as over an absent
  record. No rule on the record alone helps. Exempting sources with declared patient IDs would pass the reproduction, but they can own such lists too.
