# An agent activated a server that lacked a confirmed revocation

- **ID:** keys8-1. **Promises:** K6, K4. **Status:** fixed.
- **Found by:** a model-run tester of keys and access.
- **Symptom:** The list had 2.46 MB. A server with an empty disk received a revocation from a restored administrator's directory, became active, and served a workstation that was revoked after the backup.
- **Cause:** `Revocations.Merge` keeps its own list if the union exceeds 4.5 MiB, and `Caller.PollServer` did not check the result of its exchange.
- **Fix:** If the versions still differ after the exchange with a server that awaits activation, the agent sends its list and downloads the server's. It starts no catch-up while an entry is missing. Servers of 0.3.0, which cannot merge lists, are not checked.
- **Test:** `TestPollRefusesARecoveringServerThatLacksARevocation` in internal/repair/remote; mutation `poll-ignores-a-missing-revocation`.
- **Cost:** Such a server stays inactive, and the agent counts it as unreachable, until a repeated `cert revoke` signs the union.
- **Failed attempts:** None.
