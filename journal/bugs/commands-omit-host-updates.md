# Import, restore and `inspect` ignored a host's published update

- **ID:** s1ops-7, s1ops-8. **Status:** fixed. **Found by:** a model-run tester of the operator's tools.
- **Symptom:** A host that only imported never installed its renewed certificate. After a rotation, a workstation's `restore` and `inspect --values` could not decrypt.
- **Cause:** Only the Go client started the updates, and those two commands used the keyring directly.
- **Fix:** Every bulk connection of a client starts the updates. Both commands fetch the published keys when one is missing.
- **Test:** `TestHostThatOnlyImportsInstallsItsRenewal`, `TestRestoreAndInspectFetchAPublishedKey`
- **Cost:** A workstation's restore with the wrong secrets now contacts the cluster before it fails.
