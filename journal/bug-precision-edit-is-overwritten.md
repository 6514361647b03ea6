# Import overwrites a client's edit of only a number's precision

- **ID:** KB12. **Promises:** I8. **Status:** partly fixed.
- **Found by:** the limits in import-fails-closed.md and import-review.md.
- **Symptom:** The source's next change replaced the entry without a conflict.
- **Cause:** Numbers were compared in canonical form, because many JSON libraries rewrite them.
- **Fix:** A different notation is an edit if the entry has a trailing zero that no library adds, as in `0.50`.
- **Test:** `TestAddedPrecisionIsAnEdit` in internal/admin/bulk; mutation `added-precision-is-no-edit`. `TestKnownBugRemovedPrecisionIsNoEdit` shows
  the rest.
- **Cost:** None known.
- **Failed attempts:** An edit from `0.50` to `0.5`, or from `1` to `1.0`, stores the same bytes as a library that parses numbers as floating point.
  The manual promises that the latter is no edit, so no rule can keep both.
