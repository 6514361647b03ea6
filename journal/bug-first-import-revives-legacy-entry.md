# The first import adds an entry of release 0.1.0 again that a client removed blindly

- **ID:** KB15, second part. **Promises:** I8. **Status:** partly fixed.
- **Found by:** the limits in import-fails-closed.md and import-review.md.
- **Symptom:** If the list kept only entries of clients, the removed one was back with exit code 0.
- **Cause:** A blind write leaves no trace of the list that it replaces.
- **Fix:** If the source has adopted a list of that release, or one of 32 sampled lists of the export is one, each new resource of a blindly written
  list is `unknown-history`, until the first complete import of the type.
- **Test:** `TestFirstImportRevivesNoEntryThatABlindWriteRemoved` in internal/admin/bulk; mutation `legacy-sample-is-ignored`.
  `TestKnownBugOnlyListOfTheFirstReleaseGetsARemovedEntryBack` shows the rest.
- **Cost:** Up to 32 more reads per import, and more conflicts in an upgraded cluster, both until that complete import.
- **Failed attempts:** Where blind writes have replaced every sampled list, those records equal the ones of a new cluster whose clients wrote before
  the first import, and that import must add its resources.
