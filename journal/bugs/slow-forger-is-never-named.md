# A forger whose replies took over 100 ms was never named

- **ID:** disks-7. **Promises:** A8. **Status:** fixed.
- **Found by:** a model-run tester of storage.
- **Symptom:** `inspect` showed the forgery, but `status` had no suspect after 100 s.
- **Cause:** An agent's sample ended at the hedge delay of the nearest q members.
- **Fix:** A sample waits at least a second, after which a server counts as silent.
- **Test:** `TestForgerWithSlowRepliesIsNamed` in internal/harness/simulation. The reproduction on real processes and its control pass.
- **Cost:** A sample of a group with a silent member takes a second.
- **Failed attempts:** None.
