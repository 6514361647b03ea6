# A signed map with an extension counted as a damaged file

- **ID:** none. **Promises:** K3. **Status:** fixed.
- **Found by:** `TestReconcileEndsAFork`, once the issuer refused damaged files.
- **Symptom:** A state directory whose map forked from the bundle's opened without an error, if that map had an entry of `settle`, `recover` or a membership change.
- **Cause:** The check for damage verified every three lines as a document, and such a map has four.
- **Fix:** It first verifies the whole file as one document.
- **Test:** `TestForkedMapWithAnExtensionIsNotTakenForDamage` in internal/cluster.
- **Cost:** None known.
- **Failed attempts:** None.
