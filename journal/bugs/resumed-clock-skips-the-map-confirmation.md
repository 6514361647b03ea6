# A wall clock that resumed from the shutdown made an old confirmation of the map look recent

- **ID:** tools1-9. **Promises:** B4, N13, F4. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** A workstation that had been off for two days returned the forgery of five retired servers.
- **Cause:** The age of the saved confirmation, and of a map from the cluster's first day, came from the wall clock alone.
- **Fix:** Only a confirmation that was saved in this boot counts. The file has the wall time of the boot, which may differ by a minute, and on Linux the boot ID. A file of release 0.3.0 and the map's creation time count for nothing.
- **Test:** `TestConfirmationFromBeforeARebootDoesNotCount`, `TestConfirmationWithoutABootTimeDoesNotCount` and `TestCreationTimeOfAMapIsNoConfirmation` in internal/cluster; mutation `confirmation-survives-a-reboot`.
  The reproduction and its control pass with one step added: the read runs in a time namespace with another boot time. As written, its workstation never reboots, and all its clocks show that seconds have passed.
  No client can tell that from two commands in a row. It is a machine whose clocks all stand still, which the README lists with network-5.
- **Cost:** The first call after an installation, an upgrade or a reboot [confirms the map](retired-servers-confirm-an-old-map.md).
- **Failed attempts:** Ignoring every saved confirmation was rejected on paper: each short command would contact all sites. The first fix exempted files of release 0.3.0 and the cluster's first day.
