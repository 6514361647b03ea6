# Without ballots, a refused request takes effect in a later copy

- **ID:** writes-2. **Status:** fixed with ballots.
- **Found by:** a model-run tester, on real processes.
- **Symptom:** One copy of a request with an ID is refused, because its patch does not apply or its condition is false. The record then changes, and another copy takes effect. A request with exactly one ETag is not affected.
- **Cause:** The logs of the auxiliary registers record only the writes that took effect.
- **Fix:** Under ballots, the request table also records refusals. The logs have no field for an outcome, and clients of release 0.4.0 share them, so their format cannot change.
- **Test:** `TestRefusedRequestTakesNoEffectInALaterCopy` in internal/protocol/conditional, as an expected failure. `TestConflictIsStoredOnlyIfItCouldChange` in internal/protocol/proposer covers ballots.
