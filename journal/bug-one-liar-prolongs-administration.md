# One liar causes repeated refills, and prolongs or blocks commands of the administrator

- **ID:** KB30. **Promises:** A4, M5. **Status:** open.
- **Found by:** a model-run review of the catch-up.
- **Symptom:** A new member that reports one more active partition every 20 s keeps `cluster apply` waiting. A liar can also be refilled without end, block `cluster activate`, or dispute every record in `recover`. No answer is wrong.
- **Cause:** In each case the liar's replies are those of a correct server that must be served or heard: a slow member, one that keeps losing its disk, the last host that knows of an activation, or the last holder of a write.
- **Fix:** None. The commands name the server, and the administrator removes it from the inventory or passes `--ignore`.
- **Test:** `TestMemberThatReportsSlowProgressDoesNotProlongAChange` in internal/harness/simulation, as an expected failure.
- **Cost:** None.
- **Failed attempts:** A minimum rate of progress was rejected on paper. It would declare a correct member on a slow link faulty, and a liar could still delay each Store of the command's own catch-up.
