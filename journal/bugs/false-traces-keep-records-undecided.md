# Traces of writes that never existed kept records undecided

- **ID:** s2disk-1. **Promises:** T7, F5. **Status:** fixed. It was new since cde44df9. **Found by:** a model-run tester of old disks and request IDs.
- **Symptom:** After concurrent copies of a patch and a later loss of six disks, `recover` reported lost writes for 10 of 400 current records, and each needed `settle`.
- **Cause:** A Prepare leaves a trace until its release. By reading, a writer sends none once its ticket is finished. A lost release has the same effect, and nothing else ended the trace.
- **Fix:** [Agents refute traces](../missed-writes.md#agents-refute-traces) by reading their records.
- **Tests:** `TestRecoveryServesARecordWhoseLastRequestLeftOnlyPromises` and `TestAgentKeepsTheTraceOfAWriteThatTheGroupHas` in internal/harness/simulation.
- **Cost:** One new request, RefuteMissedWrites, from each agent to each server every 5 s.
