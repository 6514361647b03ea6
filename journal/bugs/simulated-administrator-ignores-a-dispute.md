# The simulated administrator did not settle a record that liars had disputed

- **ID:** simulator-42. **Status:** a case of KB30, which is open.
- **Found by:** the simulator, in seed 306002492, which reproduces at 52fad041.
- **Symptom:** One record was undecided on every correct server 60 s after the faults had ended.
- **Cause:** The seed runs `recover` without need, after a power loss. Both liars listed a higher version, so `recover` reported the record as undecided and left it for `settle` (KB30). The checker forbade that `settle`, because the run had lost no disk.
- **Fix:** None. A campaign that meets this case again reports it as a stall.
- **Test:** `TestLiarsDisputeNoRecordInANeedlessRecovery` in internal/harness/simulation is expected to fail.
- **Failed attempts:** 8668b7e2 let the simulated administrator settle such a record. That only hid KB30 from the check of progress, and was taken back.
