# A departing member's returned disk was ignored, and then deleted

- **ID:** core8-6. **Promises:** T6, B3. **Status:** fixed.
- **Found by:** a model-run tester of the core.
- **Symptom:** All disks were lost during `cluster apply`, and the departing server's returned during the suspension. Every command exited with 0, the server deleted the last copy of a write, and clients read the backup's older value.
- **Cause:** The protection of returned disks, and the checks of `restore` and `recover`, covered only current members.
- **Fix:** They cover every server that `recover` lists. A former member is always incomplete, so its summary shows unread copies as one undecided record, until `recover` sends it an Activate.
  Its copies also count for the minimum epoch, and its lower version disputes a restored one.
- **Test:** former_members_test.go in internal/harness/simulation; the mutations in former_members.go. The find's reproduction and its control pass.
- **Cost:** A former member that is down keeps the suspension until it starts or is ignored. One that restarts needs another `recover`, which leaves the edited records undecided on which it lags.
  A former member of release 0.3.0 is not protected.
- **Failed attempts:** None.
