# A second choice hides an erased one from the repetition

- **ID:** s4erase-7. **Status:** open. **Found by:** a model-run tester of the fixes for erasures after lost disks, on real processes.
- **Symptom:** After lost disks, `settle` chose an erased value. The original disks were then found, and after a second `recover`, `settle` chose their tombstone. Restore, `erase repeat` and `erase status` exited with 0, and any client read the first choice with `get --version`.
- **Cause:** `findStaleKeys` sees only the current record, whose source version is the logged tombstone, and adds no pending key.
- **Rule that would fix it:** Make an erased key pending whenever its current version is a choice, and destroy the archived versions whose source version precedes the tombstone.
- **Test:** `TestArchivesDestroyAnErasedChoiceThatASecondChoiceReplaces` in internal/admin/fhirimport, as an expected failure.
