# A chart admitted a namesake of another gender

- **ID:** s2chart-1 and s2chart-2. **Promises:** I15. **Status:** fixed.
- **Found by:** a model-run tester of the changes of import, restore and erasure.
- **Symptom:** A wrong map gave a woman's chart a man with her name and birth date, if release 0.6.0 had imported her (1), or if a third source or a withdrawn description did not differ from him (2).
- **Cause:** A match with one source's stored person sufficed. That person has no details after release 0.6.0, and keeps the withdrawn ones.
- **Fix:** The applicant may differ from no bound member, and from no source's entries in the `Patient` record; see [the rule](../evidence-of-identity.md).
- **Test:** `TestNamesakeMustNotDifferFromAnyDescriptionOfTheChart`.
- **Cost:** If a chart's descriptions disagree about a detail, a further source that states it needs a confirmation.
