# A former member's restart makes `recover` dispute an edited record

- **ID:** core10-2. **Promises:** none of safety. **Status:** open.
- **Found by:** a model-run tester of the core.
- **Symptom:** An intact former member restarted during a suspension, so `restore` demanded another `recover`. That left a conditionally edited record undecided, in 2 of 2 runs.
- **Cause:** `markCopiesRead` clears `hadRecordsAtOpening` only in memory. After the restart, `isUnordered` counts the lagging copy again.
- **Fix:** None.
- **Test:** None.
- **Cost:** None so far.
- **Failed attempts:** None was made.
