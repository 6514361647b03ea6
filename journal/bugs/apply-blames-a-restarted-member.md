# `cluster apply` blamed a new member that had restarted once

- **ID:** recovery-lead-10. **Promises:** A9. **Status:** fixed.
- **Found by:** a model's reading of the code, and then a scripted simulation.
- **Symptom:** The command caught up the member itself, the member restarted, and the command named it as faulty.
- **Cause:** It checked the member's state seconds after its catch-up.
- **Fix:** It repeats the catch-up once if a member's boot ID has changed meanwhile.
- **Test:** `TestChangeBlamesNoMemberThatRestartsOnce` in internal/harness/simulation; mutation `change-blames-a-restarted-member`.
- **Cost:** A liar can cause one more catch-up. A member that restarts in both, or stays down, is still named.
- **Failed attempts:** None.
