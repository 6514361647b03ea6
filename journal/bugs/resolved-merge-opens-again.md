# A resolved merge opens again

- **ID:** s3chart-13. **Status:** open. **Found by:** a model-run tester of import and the FHIR API.
- **Symptom:** A source corrected a link, and the operator resolved the conflict. The next export with that unchanged `Patient` opened it again, so both charts got 409. A fuzzer met this in 2 of 12 rounds. Release 0.6.0 does not have this bug.
- **Cause:** The open conflict accumulates both links. The next statement has only one, so its `Digests` differ from the accepted ones.
- **Rule that would fix it:** An acceptance covers every subset of its links.
- **Test:** `TestResolvedMergeWithACorrectedLinkStaysResolved`, which is expected to fail.
