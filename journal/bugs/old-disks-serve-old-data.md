# A group with several old disks activated itself and served old data

- **ID:** KB9. **Promises:** A1, B3. **Status:** fixed, except where no evidence exists.
- **Found by:** an earlier model-run review; a model-run tester showed it on real processes.
- **Symptom:** Six servers were restored from snapshots after a power loss. Every read returned the old value, and `status` accused the two holders of the new one.
- **Cause:** Nothing remembered how much a disk had stored. Six old disks beside two current ones give the same replies as six current disks beside two forgers.
- **Fix:** A Status reply has the log's position, now and at its opening. Agents save it, accept no restarted source before they have compared it, and make old disks `incomplete` once two sites have one. A catch-up's read also never falls below the (b+1)th highest committed claim.
- **Test:** internal/harness/simulation/old_disks_test.go, with one expected failure; five mutations in internal/harness/mutation/old_disks.go. The seeds with b liars have saved positions.
- **Cost:** Wire revision 4, and the agent's file `disk-positions`. With old disks at two or more sites, all but at most one count as lost, so restoring a whole group from snapshots needs `recover`. A liar can pose as the second old disk.
- **Failed attempts:** The first design made every detected old disk incomplete. In 2 of 12,000 seeds, a liar, a lost disk and one old disk then stalled a group that the progress promise covers. Sparing one site keeps that promise, and made the design's durable demotion count unnecessary. One later seed compared a delayed reply with a newer position of a second agent, so the position is now read before the poll. What remains cannot be fixed: without a position that is newer than the snapshot, the two cases above are indistinguishable, and refusing both would let two liars block every record after each power loss.
- **Agents that take turns:** A model-run tester showed the same limit without snapshots, on real processes, and also before [reinstatement](../reinstated-directories.md) existed. Four of six servers were refilled on empty directories
  and accepted a write while one agent was down. Their volumes returned while the other agent was down, and a read returned the old value. The running agent had no newer position. [Shared positions](../shared-positions.md) now detect that.
