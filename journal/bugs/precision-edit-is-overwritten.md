# Import overwrites a client's edit of only a number's precision

- **ID:** KB12. **Promises:** I8. **Status:** partly fixed.
- **Found by:** the limits in import-fails-closed.md and import-review.md.
- **Symptom:** The source's next change replaced the entry without a conflict.
- **Cause:** Numbers were compared in canonical form, because many JSON libraries rewrite them.
- **Fix:** A different notation is an edit if the entry has a trailing zero that no library adds, as in `0.50`. That also holds if the source changes
  only a precision or `meta`, which the first fix missed.
- **Second fix:** A reviewer objected that a patch which names the number shows intent, and that is right. The writer that applies a patch now notices when it replaces
  a number with another text of the same value, and adds a mark to the list's provenance. In a list with that mark, every other notation is an edit.
  The mark has the form of a source's, so earlier releases preserve it. A blind write removes it, and a writer of an earlier release adds none.
- **Test:** `TestAddedPrecisionIsAnEdit` and `TestAddedPrecisionSurvivesAChangeOfOnlyPrecisionOrMeta` in internal/admin/fhirimport; mutations
  `added-precision-is-no-edit` and `equal-value-overwrites-precision`. `TestPatchThatRemovesATrailingZeroIsAnEdit`, `TestClientsPatchRecordsAChangeOfNotation` and
  `TestReformattingIsNoEditBesideAPatchThatKeepsEveryNotation` cover patches. `TestKnownBugRemovedPrecisionIsNoEdit` shows the rest: a write of the whole list or resource.
- **Cost:** 16 bytes of provenance. If a JavaScript client later saves a list that has the mark, the source's changes of the reformatted entries are conflicts.
- **Failed attempts:** FHIR makes the precision significant, but a JavaScript client that only parses and saves a compact list turns `0.50` into
  `0.5`, and stores the same bytes as that edit. The manual of release 0.3.0 says that such a client has not edited the resource, so its entry must
  take the source's next change. A conflict or a refusal would withhold that change, such as a stopped order, from every list that the client has
  saved. Keeping the client's notation inside the new version would break I1.
