# An export with `_until` loses its members' history

- **ID:** s4gap-7. **Promise:** FH4; docs/import.md on proven empty lists. **Status:** open. **Found by:** a model-run tester of the fixes for joining patients.
- **Symptom:** A patient joined a `Group` in an export with `_until` and `--member-history`. Its empty lists got 409, although the next export, without `_until`, should have ended that. If that is the source's first export, it affects every member.
- **Cause:** `applyUntil` drops `Members` and `Complete`. The continuing export restores only `End`.
- **Rule that would fix it:** The export that continues one with `_until` also makes that one's `Members` and `Complete` count.
- **Test:** `TestKnownBugExportWithUntilLosesMemberHistory`, which is expected to fail.
