# Revert restored a version that a recovery had lost

- **ID:** revert-of-lost-version. **Status:** fixed.
- **Found by:** seeds 7200011, 7200384, 7200765, 7200811 and 7222254 of `TestNoSequenceOfFaultsGivesAWrongChart`. It was not run on real processes.
- **Symptom:** After lost disks, revert reported `restored` and stored an empty list that the thief had never replaced, or the thief's own value from the backup.
- **Cause:** A restored record starts again from a low version, so the history's order mixes lost and current versions. Revert took the next lower one for the replaced one.
- **Fix:** The current version must descend from the client's through proven links, and no link may lead below the target. A first write has no target, nor has a version of a later epoch that provably names no base. Without a link, no lower version may have both a later time and a later epoch. Otherwise the record is a conflict.
- **Cost:** Such a record needs a review, although the archive has the right value.
- **Test:** Those seeds, and two cases of `TestRevertRestoresOnlyBeneathTheClientsOwnVersions`.
