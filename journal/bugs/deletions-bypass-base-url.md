# A file of deletions bypassed the check of the base URL, and then disabled it

- **ID:** import-13. **Promises:** I7. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** Another server's deletion removed an allergy with the same `id`, and that server's resources were accepted afterwards.
- **Cause:** A run without resources skipped every check of the source, but stored its base URL.
- **Fix:** The base URL is checked first, for any run.
- **Test:** `TestDeletionsFromAnotherBaseURLAreRefused` in internal/admin/fhirimport; mutation `deletions-skip-base-url`. The find's reproduction and its
  control pass.
- **Cost:** None known.
- **Failed attempts:** None.
