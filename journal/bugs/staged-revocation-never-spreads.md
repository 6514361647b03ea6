# A revocation that only some servers had stored never reached the others

- **ID:** agents3-2. **Promises:** the certificate runbook's: an agent spreads the list. **Status:** fixed.
- **Found by:** a model-run tester of the fixes for repair agents and the operator's tools.
- **Symptom:** `cert revoke` reached no server for 2.5 s, and then four. 70 s after the network had returned, the revoked workstation still read from the other six.
- **Cause:** A staged list keeps its signed version, so that it replaces no list on release 0.3.0, and hosts compared only that version.
- **Fix:** For a list with key or ID entries, which release 0.3.0 never signs, hosts compare the larger of the signed version and the sum of the hashes of its entries. One upgraded server is then enough to spread it.
- **Test:** `TestAgentSpreadsARevocationThatOneServerHasStored` in internal/admin/provision; mutation `staged-list-does-not-spread`. The reproduction and its control pass.
- **Cost:** Hosts of release 0.3.0 ignore a staged list, and are sent it in every exchange until the command is repeated. By reading, a staged list without any key or ID entry does not spread: that takes `--site` from a directory that has no certificate of the site and no revoked one.
- **Failed attempts:** Raising the signed version after late answers was rejected: a list on at most b servers would still not spread.
