# An archive gave up on values that the servers still had

- **ID:** 0.6 user-17, 0.6 archive-3, 0.6 access-4. **Status:** fixed.
- **Found by:** a model-run tester of archives, of access, and of users' tasks.
- **Symptom:** `revert` found no earlier value after a change of the map, or after a refused write during the archive's stop. With b of 12 or more, an archive stored no value.
- **Cause:** Each member was asked once, and any failure counted as "no value". The request named only the first reports' ballots, with duplicates, and could exceed the 12 versions of a Fetch.
- **Fix:** Only an active member's answer counts as a lack. Any other outcome, a full queue and a full disk put the fetch into a table, which the archive repeats twice a second and after a restart. Requests name distinct versions, 12 at a time, and follow a member's committed ballot with the same ETag.
- **Tests:** `TestRefusedFetchIsRepeatedAlsoAfterARestart`, `TestValueIsFetchedFromTheBallotThatHasRepeatedIt` and `TestFetchFitsInAFrameAtTheLargestNumberOfLiars` in internal/history/archive.
- **Cost:** Archives have the additional table `p`, which earlier releases ignore.
