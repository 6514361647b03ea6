# Beside a silent server, a change of the map made a running archive lose values

- **ID:** s2ops-18. **Status:** fixed. **Found by:** a model-run tester of the operator's tools.
- **Symptom:** At 600 writes/s beside two liars that ignored each Fetch, 541 of 21,021 acknowledged values were `missing` after nine changes of the map. One paused server had the same effect.
- **Cause:** A round asked each member once. If all correct members refused the archive's map, it waited 30 s for a silent one, and held a worker meanwhile. The servers keep a replaced value for 5 s.
- **Fix:** While a request is open, the round repeats the refused ones in turn, under the current map. The delay between them is an eighth of the round's age, and at least 50 ms.
- **Of the same kind:** Members were ordered by their latest delay, which a liar can reset with one quick delivery. Two such liars held each worker for 1 s, and the archive lost about half of its values in virtual time.
  A member that holds 1/(n-b) of the workers is now asked after the others. A liar cannot lower that number without freeing them.
- **Tests:** `TestRefusedFetchIsRepeatedWithoutWaitingForASilentMember`, `TestLiarsWithoutAMeasuredDelayHoldOnlyTheirShareOfTheWorkers` and `TestRunningArchiveLosesNoValueUnderLoad` in internal/history/archive.
  The last runs a whole archive at 600 writes/s in virtual time. It also fails without the order that fixed [0.6 archive-10](silent-servers-made-archive-lose-values.md), whose script no longer reaches its trigger.
- **Cost:** Up to 20 further requests a second for each worker while the members refuse the map.
- **Rejected:** Ordering by the highest recent delay. One stall of the archive's own process would then put the liars first for a minute.
