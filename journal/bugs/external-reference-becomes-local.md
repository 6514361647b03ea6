# A reference to another server's Medication became the source's own, a different drug

- **ID:** import-26. **Promises:** I2, I4. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** An order of a formulary's Medication/5 resolved to the hospital's Medication/5, with exit code 0. An external Patient was filed under
  the local one too.
- **Cause:** A single base URL was taken for the exporting server's, even beside relative references.
- **Fix:** An export with both kinds is refused unless the new `--base-url` names its server. Then an external subject is refused, an external
  participant is ignored, and an external `medicationReference` keeps its URL.
- **Test:** `TestReferenceToAnotherServerIsNotFollowed` in internal/admin/fhirimport; mutation `mixed-references-are-accepted`. The find's reproduction and
  its control pass.
- **Cost:** A source that mixes both kinds needs the flag after the upgrade.
- **Failed attempts:** None.
