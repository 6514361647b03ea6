# The simulated administrator did not settle a record that liars had disputed

- **ID:** simulator-42. **Status:** fixed in the simulator. The product behaved as documented.
- **Found by:** the simulator, in seed 306002492, which reproduces at 52fad041.
- **Symptom:** One record was undecided on every correct server 60 s after the faults had ended.
- **Cause:** The seed runs `recover` without need, after a power loss. Both liars listed a higher version, so `recover` reported the record as undecided and left it for `settle` (KB30). The checker forbade that `settle`, because the run had lost no disk.
- **Fix:** The administrator may settle a record that such a run has reported as undecided with a liar among its disputers. The seed then passes at that commit.
- **Cost:** The check of progress excuses one more `settle`. A record that only correct servers dispute still fails it.
- **Failed attempts:** None.
