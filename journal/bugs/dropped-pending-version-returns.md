# A pending version that a recovery had dropped replaced a later write

- **ID:** tools4-3. **Promises:** B3, A1, T7. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** Four old directories returned without manifests, and their uncommitted version became current.
- **Cause:** The catch-up checked only an incomplete member's committed version, and copied versions for which incomplete members vouched.
- **Fix:** After a recovery it checks pending versions too. Incomplete members never vouch in a catch-up.
- **Test:** `TestDroppedPendingVersionReplacesNoLaterWrite` in internal/harness/simulation; mutations `catch-up-keeps-a-dropped-pending-version` and `catch-up-copies-a-dropped-version`. The find's reproduction and its control pass.
- **Cost:** After a recovery, a damaged partition with an abandoned write is copied in full.
- **Failed attempts:** On paper. Refusing every directory without a map would again [exclude a server that has only lost its manifests](lost-manifest-excludes-server.md).
