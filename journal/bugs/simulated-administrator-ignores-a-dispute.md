# The simulated administrator did not settle a record that liars had disputed

- **ID:** simulator-42. **Status:** a case of KB30, fixed.
- **Found by:** the simulator, in seed 306002492, which reproduces at 52fad041.
- **Symptom:** One record was undecided on every correct server 60 s after the faults had ended.
- **Cause:** The seed runs `recover` without need, after a power loss. Both liars listed a higher version, so `recover` reported the record as undecided and left it for `settle` (KB30). The checker forbade that `settle`, because the run had lost no disk.
- **Fix:** `recover` counts no restarted member, because only an agent can check its disk. If those members would exclude the higher version, it now refuses the partition and asks for an agent, as it does when it lacks sources without them. `--allow-missing-records` overrides that.
- **Test:** `TestLiarsDisputeNoRecordInANeedlessRecovery` in internal/harness/simulation. The seed runs differently now, and was not used.
- **Failed attempts:** 8668b7e2 let the simulated administrator settle such a record. That only hid KB30 from the check of progress, and was taken back.
