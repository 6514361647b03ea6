# A wall clock that resumed from the shutdown made an old confirmation of the map look recent

- **ID:** tools1-9. **Promises:** B4, N13, F4. **Status:** partly fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** A workstation that had been off for two days returned the forgery of five retired servers.
- **Cause:** The age of the saved confirmation came from the wall clock alone.
- **Fix:** The file also has the wall time of the boot. If that has changed by over a minute, the client confirms the map again.
- **Test:** `TestConfirmationFromBeforeARebootDoesNotCount` in internal/cluster; mutation `confirmation-survives-a-reboot`. `TestConfirmationWithoutABootTimeDoesNotCount` is expected to fail. The reproduction still fails as written, because its workstation never reboots and uses a map of the cluster's first day. It and its control pass with the first write moved to the second day, and the read in a time namespace with another boot time.
- **Cost:** After a reboot, the first call waits for a majority of the sites. A file of release 0.3.0, and the map of a cluster's first day on a host without that file, still count by the wall clock.
- **Failed attempts:** Ignoring every saved confirmation was rejected on paper: each short command would contact all sites.
