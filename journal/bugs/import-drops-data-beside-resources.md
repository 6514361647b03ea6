# Import and undo dropped a client's data outside a resource, and a deletion overrode a reused `id`

- **ID:** KB13. **Promises:** I8, I12. **Status:** fixed.
- **Found by:** the limits in import-fails-closed.md and import-review.md.
- **Symptom:** A removal took `entry.extension` with it. Undo did not bring back a value that was not a Bundle. An undated deletion removed a live
  resource of the same run.
- **Cause:** Only resources were compared and logged, and nothing ordered the files of one run.
- **Fix:** Removing an entry with other members is a conflict. The undo log has those members, and a replaced value, which returns if the undo leaves
  the list empty. If no two dates order a resource and its deletion, the run is refused; see import-manifest.md.
- **Test:** `TestMemberBesideAResourcePreventsASilentRemoval`, `TestUndoRestoresAValueThatWasNotABundle`,
  `TestDeletionInAnOlderFileOverridesNoResource` and `TestDeletionOverridesNoResourceThatWasUpdatedAfterItsDownload` in internal/admin/fhirimport; mutations
  `other-members-are-removed`, `undo-drops-replaced-value`, `older-deletion-overrides-resource` and `deletion-overrides-later-update`.
  `TestResourceBesideItsUndatedDeletionIsRefused` covers files that were downloaded together.
- **Cost:** Undated exports that change and then delete one resource must be imported separately.
- **Failed attempts:** The first fix refused only if the file times put the resource last. What remained equals, in bytes and file times, a resource and its later deletion that were downloaded together, in either order.
  The manual of release 0.3.0 says that this run deletes the resource, and that a source which reuses IDs must import each export separately. A
  refusal would stop every such import, and a conflict would keep a deleted order in the list. We later chose the refusal, because FHIR Bulk Data forbids both in one export.
