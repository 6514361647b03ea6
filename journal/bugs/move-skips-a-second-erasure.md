# A move counted a chart's second erasure as finished

- **ID:** s3ops-3. **Status:** fixed. **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** A chart was erased a second time while the first restore of a move was pending. The new cluster served its values, and `erase status` exited with 0.
- **Cause:** `Merge` took the maxima of the start and the finish separately. The new cluster had finished the first erasure after the old one had started the second.
- **Fix:** The later start wins together with its own finish; see [the rules of an erasure's order](../erasure-order.md).
- **Test:** `TestMoveAdoptsAChartsSecondErasure` in internal/admin/fhirimport.
- **Cost:** None.
- **Failed attempts:** None.
