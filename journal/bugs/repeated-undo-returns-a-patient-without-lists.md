# A repeated undo returned a Patient without its lists

- **ID:** repeated-undo. **Status:** fixed.
- **Found by:** seed 7106452 of `TestNoSequenceOfFaultsGivesAWrongChart`. It was not run on real processes.
- **Symptom:** The undo of run 1 is killed. Run 2 removes a `Patient`, and its undo also finishes that of run 1. A repetition of that undo returns the `Patient`, whose allergies are gone.
- **Cause:** A repetition also applies the logs of the earlier runs that were undone after its own run. Run 1 kept the position of its killed attempt, from before run 2.
- **Fix:** An undo updates that position for each interrupted undo that it finishes, as their own repetitions would.
- **Test:** That seed is one of `failedSeeds`.
