# A client suspects a correct server in a run that loses a group

- **ID:** simulator-36. **Promises:** A9. **Status:** fixed.
- **Found by:** the simulator, in seed 138017500 with `--patches` at d6734d9.
- **Symptom:** A client suspected a correct server of a false commit. No answer was wrong.
- **Cause:** The server reported a concurrent write as committed, and the client started a read to audit that claim. Its clock then stood still while the disks were lost and `recover` dropped the version. The audit returned the lower version, and only the client's clock decided whether the claim had expired.
- **Fix:** An audit proves nothing if the record has a generation after the claim's epoch. The 10 s limit remains for a `recover` of release 0.3.0, which signs no generation.
- **Test:** `TestAuditAcrossARecoveryAccusesNobody` in internal/harness/simulation, and the mutation `audit-across-a-generation`. The seed passes.
- **Cost:** A liar's claim from just before a `settle`, `recover` or `reconcile` is no evidence. Its next one is.
- **Failed attempts:** None.
