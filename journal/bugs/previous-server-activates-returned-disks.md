# Servers of release 0.3.0 did not protect their returned disks

- **ID:** recovery-lead-13. **Promises:** T6, U1. **Status:** fixed.
- **Found by:** a model's reading of the code, and then a run of real processes.
- **Symptom:** Two such servers got their original disks back during a suspension. An agent activated them, `recover` found nothing to do, and their record read as not found.
- **Cause:** The protection is a rule of the server, and `recover` needed only q upgraded members.
- **Fix:** A `recover` that may lose writes refuses while a member that it does not ignore runs release 0.3.0. A server that returns to that release during the suspension is still unprotected.
- **Test:** `TestLossyRecoveryRefusesAMemberOfThePreviousRelease` in internal/harness/simulation; mutation `recover-accepts-the-previous-release`. The reproduction and its control pass.
- **Cost:** A group that loses its disks during an upgrade must finish the upgrade first. A liar that claims release 0.3.0 must be ignored, like a silent one.
- **Failed attempts:** None.
