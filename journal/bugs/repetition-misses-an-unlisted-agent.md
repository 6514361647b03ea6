# The repetition of an erasure missed an unlisted agent

- **ID:** unlisted-agent. **Status:** fixed. **Found by:** a model-run tester of the operator's tools, as a lead.
- **Symptom:** With an issued agent missing from `admin.toml`, restore and `recover` ended the suspension without asking its archive to destroy the returned values.
- **Cause:** Only `erase` checked the list of agents. A repetition changes no digest, so clients go on accepting that archive.
- **Fix:** After a recovery, `erasePendingKeys` fails while an agent is unlisted, and the keys stay pending.
- **Test:** `TestRepetitionKeepsTheSuspensionWhileAnAgentIsUnlisted` in internal/admin/fhirimport.
- **Cost:** If a value has to be destroyed, the suspension lasts until that agent is listed or revoked.
