# A restore loses the closing of a chart (lost-closure, closed-write-outcome)

**lost-closure.** The closing of a chart was only a mark in each of its records. Export a cluster, run `close-chart`, lose
all disks, run `recover --allow-missing-records`, and restore the backup: clients read the mixed chart again, and no
command names it. An erasure survives the same steps, because the administrator's directory logs it.

`close-chart` now logs each chart with its keys in the administrator's directory, and `recover` and restore close those
charts again directly before they end a suspension. Any earlier, the new marks would look like edits to the restore of a
later backup. The log has the keys because a scan can fail on an undecided record of another chart.

A restore with a selection has no suspension, and a lost log has no second copy in the cluster. Those cases remain.
A review found four more, and reproduced the first two on real processes:

- A whole restore into another cluster that has one record has no suspension either. It exits with 0, and clients read
  the chart. Closing it there could close that cluster's own chart with the same ID, so a fix should refuse instead.
- `recover --accept-data-loss` marks the lost records of a closed chart. A later restore takes the marks for edits, keeps
  them as unknown-history, and exits with 1 (closure-after-loss).
- Only a restore that ends the suspension reads the log of the backup's cluster. After `--allow-incomplete`,
  `recover --accept-data-loss` ends it instead, with the new cluster's empty log.
- An undecided record of a closed chart, or an unreadable file of the log, keeps the partitions suspended
  (closure-after-loss).

**closed-write-outcome.** With 16 concurrent callers on four records of a closed chart, about a quarter of the refused
calls got 504. Each named the closing, and none succeeded. The probable cause is that a write which has announced itself
to other writers reports every later error as an unknown outcome.
