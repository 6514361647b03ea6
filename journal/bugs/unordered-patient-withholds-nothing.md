# Another person's allergy was not withheld if their Patient was `unknown-order`

- **ID:** import2-6. **Promises:** I7. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** It entered the chart, and stayed after `--keep-stored`.
- **Cause:** Only ordered changes were checked for identity.
- **Fix:** An open unordered version that is another person disputes the chart too.
- **Test:** `TestUnorderedPatientOfAnotherPersonWithholdsTheChart` in internal/admin/fhirimport; mutation `unordered-patient-is-no-dispute`. The find's
  reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
