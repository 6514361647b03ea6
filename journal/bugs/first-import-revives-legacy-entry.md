# The first import adds an entry of release 0.1.0 again that a client removed blindly

- **ID:** KB15, second part. **Promises:** I8. **Status:** partly fixed.
- **Found by:** the limits in import-fails-closed.md and import-review.md.
- **Symptom:** If the list kept only entries of clients, the removed one was back with exit code 0.
- **Cause:** A blind write leaves no trace of the list that it replaces.
- **Fix:** In a cluster that descends from that release, each new resource of a blindly written list is `unknown-history`, until the first complete
  import of the type. The evidence is a map without an activation ID, the record `maskstore/import/legacy`, an adopted list, or a value of that
  release among 32 sampled lists. Restore stores that record first if its backup has it, or any value of that release.
- **Second fix:** A reviewer objected that a refusal of the first import is cheap. It is, where a move has happened: a restore into another cluster now also stores that record if
  the backup has a list that shows no import, and no source's ledger. The first import then reports conflicts, and `--take-source` is the one-time confirmation
  (`TestFirstImportAfterAMoveRevivesNoEntryOfABlindlyWrittenList`). A cluster that was never imported into, and is moved before its first import, gets them needlessly.
- **Test:** `TestBlindWriteHidesADeletionOnlyInAClusterOfTheFirstRelease` in test/durability; `TestLegacyHistoryOutlastsItsListsAndFurtherRestores`
  and `TestFirstImportRevivesNoEntryThatABlindWriteRemoved` in internal/admin/fhirimport; mutations `restore-stores-no-legacy-marker` and
  `legacy-sample-is-ignored`. `TestKnownBugOnlyListOfTheFirstReleaseGetsARemovedEntryBack` shows the rest.
- **Cost:** One more read per import. Until that complete import, up to 32 more, and more conflicts in such a cluster.
- **Failed attempts:** The rest needs data that moved to a new cluster, through a restore by an earlier release, or from a backup with a ledger but no value of
  0.1.0 left, and blind writes of every sampled list. The map and those lists then equal the ones of a new cluster whose clients wrote before the
  first import, and that import must add its resources (import-24). A required flag would stop that import in every new cluster, for a case that none of them can have.
