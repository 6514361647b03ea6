# A resolved merge opened again

- **ID:** s3chart-13. **Promise:** I11. **Status:** fixed. **Found by:** a model-run tester of import and the FHIR API.
- **Symptom:** A source corrected a link, and the operator resolved the conflict. The same export then opened it again, and both charts were unreadable.
- **Cause:** An open conflict accumulates links, so the accepted one differed from that of the remaining link. No release had this bug.
- **Fix:** An acceptance covers each subset of its links, and shrinks to it. A withdrawn link that returns is therefore a new conflict.
- **Test:** `TestResolvedMergeWithACorrectedLinkStaysResolved`, `TestResolutionCoversTheRemainingLinksOfAPatient`.
