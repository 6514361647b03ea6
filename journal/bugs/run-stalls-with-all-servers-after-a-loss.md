# A run that loses a group stalls with all servers

- **ID:** simulator-37. **Promises:** F6, F11. **Status:** fixed, in the checker.
- **Found by:** the simulator, in seed 138388300 at d6734d9.
- **Symptom:** The final progress check fails in epoch 10. Two of five members are incomplete, and three are recovering.
- **Cause:** One member lost its disk. `recover --ignore` gave up a second, signed its minimum epoch, and failed before it activated a server. Two members without data are past the limit of one at n=5, so the group needs another `recover`. The checker forbade that, because it counted an ignored server as a lost disk only once it had refused the map and been emptied. This one had no record, so it took the map and became incomplete.
- **Fix:** The checker counts an ignored server as a lost disk once it is below its minimum epoch, with or without records. The run must still make progress within the same time, and does after one more `recover`. The product is unchanged.
  The same count of lost disks also permits `settle`, and an early end of the progress check with q servers, so both now apply in such a run too.
- **Test:** `TestProgressCheckRepeatsARecoveryThatGaveUpAnEmptyServer` in internal/harness/simulation.
- **Cost:** None.
- **Failed attempts:** A build in which an ignored server without records stays complete also passes the seed. It was rejected: that server gets no disputes, so it would be a source against a survivor's last copy, and the change helps only a server that has never stored a record.
