# A late mount dropped a confirmed revocation

- **ID:** s2core-7. **Promises:** K3, K4, K5. **Status:** fixed. It was new with the fix of s1core-2. **Found by:** a model-run tester of the core.
- **Symptom:** All servers ran on empty mount points, and confirmed `cert revoke`. After the mounts, the revoked workstation read a record.
- **Cause:** The reopening had only the volume's list. A restart before the mount has the same effect.
- **Fix:** A reopening merges the list of the closed replica. `cert revoke` counts servers on empty directories only if n-x+b+1 members of each group confirm with data, so that any x sources include a correct one with the list.
- **Tests:** `TestVolumeThatIsMountedLateGetsTheRevocationsOfTheEmptyDirectory` in internal/protocol/replica, and `TestServersOnEmptyDirectoriesConfirmARevocationOnlyBesideEnoughOthers` in internal/admin/provision.
- **Cost:** With four empty members of a group of ten, `cert revoke` delivers the list, fails, and must be repeated once they have data.
