# Import and undo dropped a client's data outside a resource, and a deletion overrode a reused `id`

- **ID:** KB13. **Promises:** I8, I12. **Status:** partly fixed.
- **Found by:** the limits in import-fails-closed.md and import-review.md.
- **Symptom:** A removal took `entry.extension` with it. Undo did not bring back a value that was not a Bundle. An undated deletion removed a live
  resource of the same run.
- **Cause:** Only resources were compared and logged, and nothing ordered the files of one run.
- **Fix:** Removing an entry with other members is a conflict. The undo log has those members, and a replaced value, which returns if the undo leaves
  the list empty. A run is refused if the deletion's file is an hour older than the resource's and no dates order them.
- **Test:** `TestMemberBesideAResourcePreventsASilentRemoval`, `TestUndoRestoresAValueThatWasNotABundle` and
  `TestDeletionInAnOlderFileOverridesNoResource` in internal/admin/bulk; mutations `other-members-are-removed`, `undo-drops-replaced-value` and
  `older-deletion-overrides-resource`. `TestKnownBugUndatedDeletionOverridesAReusedID` shows the rest.
- **Cost:** None known.
- **Failed attempts:** With undated files of the same hour, a reused `id` is the same input as a resource and its later deletion, which the manual
  says is imported.
