# One site's delayed link makes servers slow a busy client of another site

- **ID:** transport2-3. **Promises:** N16. **Status:** open.
- **Found by:** a model-run tester of the client's fixes.
- **Symptom:** A site with a busy client and a workstation gained 100 ms. Another site's client fell from 222 to 76 writes a second. No call failed. 5295b29 has it too.
- **Cause:** The delayed site's dominant client confirms its own site's reports, and the measures then apply to every dominant flow.
- **Fix:** None. Each dominant flow needs its own measures.
- **Test:** `TestDelayOfOneSiteRestrainsNoBusyClientOfAnother` in internal/admission, as an expected failure.
- **Cost:** None.
- **Failed attempts:** None in code. Exempting a request that reports no queue would not suffice, because a delayed client's reports are muted.
