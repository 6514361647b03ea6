# The simulator's checker omits a write's earlier attempt that `recover` has restored

- **ID:** checker-1. **Status:** fixed. It was a fault of the checker. **Found by:** seed 610231150 at 0456144b, which is reported as not linearizable.
- **The run:** A Put's first Store reaches s7, but is not chosen. The call stores a second version, and ends with an unknown outcome. Six of ten disks are then lost, s2 is restored from an early snapshot, and two members lie.
  The only copy on a correct server is the Put's first version on s7, which `recover` restores. No read returns the second version.
- **Cause:** The history has only a write's last version, so that an earlier one which takes effect is a violation. After a recovery from lost disks that is too strict: the call took effect once, which its unknown outcome allows.
- **Evidence:** In a build whose history had that call's first version instead, the seed has no violation.
- **Fix:** After a `recover`, the checker accepts an earlier version of an unfinished blind write, if no other version of that call has taken effect. That version must have been sealed before the recovery ended, and have had no effect before it began.
- **Test:** `TestOnlyARecoveryExplainsAnEarlierAttemptOfAWrite`. The seed passed with only this change, and has another run since the replies to a Prepare have clock readings.
