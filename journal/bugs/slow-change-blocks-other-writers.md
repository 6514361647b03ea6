# One slow `change` makes other clients' writes time out

- **ID:** core4-6. **Promises:** F5. **Status:** fixed.
- **Found by:** reading, by a model; a model-run tester of the core then reproduced it.
- **Symptom:** Beside an `Update` with a `change` of 12 s, other callers' patches got `ErrOutcomeUnknown` after 10 s.
- **Cause:** The call renewed its ticket for twice its longest step, without a limit.
- **Fix:** Renewals end after 5 s of one step, beside the time that its value may need on a slow link.
- **Test:** `TestSlowChangeLeavesOtherWritersTheirDeadline` in internal/harness/simulation. The reproduction and its control pass.
- **Cost:** A `change` of over 5 s [can starve](change-of-over-five-seconds-starves.md) beside other writers, as in release 0.3.0.
- **Failed attempts:** None.
