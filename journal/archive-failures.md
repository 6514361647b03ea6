# No failure of an archive ends repair

**Rule.** The agent reaches its archive only through `archive.Service`, which never waits for the disk without a bound, and reports every failure to `status`, `/readyz` and one metric.

| Failure | Result |
|---|---|
| The archive does not open | The service tries again every 5 s. |
| A record of the manifest is invalid and another follows, or table files have no manifest | The archive does not open, because Pebble would delete the files that it does not know. |
| Its path names another directory, as after a late mount | The archive stops, and changes no file there. |
| A flush or compaction fails | Pebble's next attempt waits 1 s. Requests are refused once a flush has taken 30 s. |
| A block is damaged | Its requests fail. The archive goes on, because its other blocks have values that no server has. |
| Pebble calls `Fatalf`, or a task panics | The archive stops until the agent restarts. `Fatalf` must not return, so its goroutine blocks. |

A separate process would also contain a panic in Pebble's own goroutines. It would need a second listener and a second unit, so it was not built.

**Cost.** A stop waits at most 10 s for the archive, and then acts like a crash. `status` exits with 1 while an archive has under 1 GiB free.
