# One site's delayed link made servers slow a busy client of another site

- **ID:** transport2-3. **Promises:** N16. **Status:** fixed.
- **Found by:** a model-run tester of the client's fixes.
- **Symptom:** A site with a busy client and a workstation gained 100 ms. Another site's client fell from 222 to 76 writes a second. No call failed. 5295b29 has it too.
- **Cause:** The latest report of any dominant client confirmed a delay, so the delayed site's own busy client confirmed its workstation.
- **Fix:** The latest two dominant clients must both confirm it, since a queue at the server delays all. A report of an empty queue that contradicts a long one is never dropped by the sampling.
- **Test:** `TestDelayOfOneSiteRestrainsNoBusyClientOfAnother` in internal/admission; mutation `one-dominant-client-confirms-a-delay`. In the reproduction the client goes from 245 to 237 writes a second, and its control passes.
- **Cost:** While another site's dominant client sees no queue, servers do not restrain one that fills only its own site's link.
- **Failed attempts:** Without the exception to the sampling the test failed, because one client's reports always followed the other's within a millisecond. Exempting a request that reports no queue would not suffice, because a delayed client's reports are muted.
