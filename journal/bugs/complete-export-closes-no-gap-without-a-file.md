# A complete export closes no gap of a type without a file

- **ID:** s4gap-13. **Promise:** I23. **Status:** open. **Found by:** a model-run tester of the fixes for joining patients.
- **Symptom:** A `Group`'s exports had no `_type`, and the source had deleted its last prescription. A new member's conflict outlasted two complete exports, and import kept exiting with 6. Since gaps also arise without a manifest, a patient who returns in such complete files gets one too.
- **Cause:** A gap opens for each type that was ever imported, but `Coverage.CompleteTypes` has only those with a file or in `_type`.
- **Rule that would fix it:** The types for which `hasHistory` opens no gap also close one, and a type of which a complete export proves no entry gets none.
- **Why that rule is not applied (by reasoning, not by a test):** The manifest of a POST request omits `_type`, so the export may not have selected the type. Closing the gap would then serve a new member's list as empty.
- **Test:** `TestKnownBugCompleteExportClosesNoGapOfATypeWithoutAFile`, which is expected to fail.
