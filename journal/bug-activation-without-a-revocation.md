# An agent activated a server that lacked a confirmed revocation

- **ID:** keys8-1. **Promises:** K6, K4. **Status:** open.
- **Found by:** a model-run tester of keys and access.
- **Symptom:** The list had 2.46 MB. A server with an empty disk received a revocation from a restored administrator's directory, became active, and served a workstation that was revoked after the backup.
- **Cause:** `Revocations.Merge` keeps its own list if the union exceeds 4.5 MiB, and `Caller.PollServer` did not check the result of its exchange.
- **Fix:** None yet. Repeating `cert revoke` signs the union.
- **Test:** `TestPollRefusesARecoveringServerThatLacksARevocation` in internal/repair/remote.
- **Cost:** None.
- **Failed attempts:** None.
