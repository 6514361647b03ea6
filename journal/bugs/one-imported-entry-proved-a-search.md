# One imported entry proved a search without a match

- **ID:** s3chart-2. **Promise:** FH4. **Status:** fixed. **Found by:** a model-run tester of import's fixes.
- **Symptom:** North had imported latex, and south's allergies of that patient were still to come. A search for medication allergies had the total 0. Without the latex it got 409.
- **Cause:** The gateway read the sources' evidence only for a list without an imported resource.
- **Fix:** Every search without a match needs [that proof](../exported-types.md).
- **Test:** `TestSearchWithoutAMatchNeedsTheProofOfAnEmptyList` in test/e2e.
- **Cost:** Such a search takes the reads of an empty one. It always fails for a type that its source exports only with a filter.
- **Rejected:** Requiring the proof for every search would hide known allergies between two exports of a second source. A result with matches has the imported resources, and another source's may follow.
