# Import accepted a numeric `meta.lastUpdated`, and a ResearchSubject without a literal patient

- **ID:** import-33. **Promises:** I13. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** Both exited with 0.
- **Cause:** A member of another JSON type counted as absent, and `individual` as an optional participant.
- **Fix:** Both are refused.
- **Test:** `TestInvalidDateAndResearchSubjectAreRefused` in internal/admin/fhirimport; mutation `numeric-date-is-accepted`. The find's reproduction and its
  control pass.
- **Cost:** None known.
- **Failed attempts:** None.
