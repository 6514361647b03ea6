# The list was compressed beside servers that had not answered

- **ID:** scripts13-2. **Promises:** U1, M6. **Status:** fixed.
- **Found by:** a model-run tester of the reproductions.
- **Symptom:** `cert revoke --compress-list --timeout 1m` converted the list beside a server of release 0.3.0 at a round trip of 0.8 s, which accepted no later revocation. After a conversion during an outage of all servers, a revoked client read a record.
- **Cause:** The check waited at most 2 s, and passed a server without a reply.
- **Fix:** Every server must answer as a later release within `--timeout`. Servers that the command revokes are exempt, so a liar or a dead host cannot block the conversion.
- **Test:** `TestCompressionIsRefusedBesideAStoppedServer` and `TestCompressionWaitsForASlowHost` in internal/admin/provision; mutations `list-is-compressed-beside-a-silent-server` and `compression-check-ignores-the-timeout`. Both variants of the reproduction pass.
- **Cost:** A stopped server blocks the conversion until it is started, revoked by the same command or removed from the map. The check adds up to one `--timeout` to the command. A revocation without the flag is unchanged.
- **Failed attempts:** None.
