# A compressed list cut servers of release 0.3.0 off from every later revocation

- **ID:** keys-lead-11. **Promises:** U1, M6. **Status:** fixed.
- **Found by:** a model, by reading; reproduced on six server processes of release 0.3.0.
- **Symptom:** `cert revoke --compress-list` converted the list, and no server confirmed it. A later revocation reached no server either, and the revoked client read a record. Both commands exited with 1.
- **Cause:** The permanent conversion did not check the servers' releases.
- **Fix:** The command first asks every server, and revokes nothing if one answers as release 0.3.0. Servers that it selects are exempt, so a liar cannot block it.
- **Test:** `TestCompressionIsRefusedBesideThePreviousRelease` and `TestUpgradedServersAcceptACompressedList` in internal/admin/provision; mutation `list-is-compressed-beside-the-previous-release`. The reproduction passes.
- **Cost:** One more round before the conversion. Clients are not checked.
- **Failed attempts:** The first check missed [repair agents](compressed-list-stops-a-previous-agent.md) and [silent servers](compressed-list-skips-a-silent-server.md).
