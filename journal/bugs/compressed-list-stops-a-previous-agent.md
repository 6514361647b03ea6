# A compressed list stopped a repair agent of release 0.3.0

- **ID:** scripts13-1. **Promises:** U1, F5. **Status:** fixed.
- **Found by:** a model-run tester of the reproductions.
- **Symptom:** With upgraded servers and an agent of release 0.3.0, `cert revoke --compress-list` exited with 0. The agent then treated every server as unreachable, two restarted servers stayed `recovering`, and `put` exited with 4.
- **Cause:** The check before the conversion asked only the servers.
- **Fix:** Every agent of `[[repair_agents]]` must answer `/v1/confirmation`, which release 0.3.0 lacks, within `--timeout`. Agents that the command revokes are exempt.
- **Test:** `TestCompressionIsRefusedBesideAnAgentOfThePreviousRelease` in internal/admin/provision; mutation `list-is-compressed-beside-a-previous-agent`. The reproduction passes.
- **Cost:** A stopped agent blocks the conversion until it is started, revoked by the same command or removed from `admin.toml`. Clients, gateways and unlisted agents are not checked.
- **Failed attempts:** None.
