# A restore loses the closing of a chart (lost-closure, closed-write-outcome)

**lost-closure.** The closing of a chart is only a mark in each of its records. Export a cluster, run `close-chart`, lose
all disks, run `recover --allow-missing-records`, and restore the backup: clients read the mixed chart again, and no
command names it. An erasure survives the same steps, because the administrator's directory logs it.

A fix would log the closed charts beside `erasures.json`, and close them again where `recover` and restore repeat the
erasures, before the suspension ends.

**closed-write-outcome.** With 16 concurrent callers on four records of a closed chart, about a quarter of the refused
calls got 504. Each named the closing, and none succeeded. The probable cause is that a write which has announced itself
to other writers reports every later error as an unknown outcome.
