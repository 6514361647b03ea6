# A small log drops the values that a stopped archive lacks

- **ID:** archive-small-log. **Status:** open.
- **Found by:** a model-run tester of the archives.
- **Symptom:** The only archive was killed for a minute, beside 100 overwrites a second of 20 kB each, on 200 records. That is 120 MB, which is below the 256 MiB that a server may keep.

  | Live data on each server | Disk | Sampled versions that were lost | Failed writes |
  |---|---|---|---|
  | 4 MB | Ample | 184 of 305. The archive logged and counted 4,213 lost values. | 0 of 7,000 |
  | 150 MB | 2 GiB | 0 of 305 | 0 of 7,000 |
  | 150 MB | 340 MiB | 190 of 305, and 4,388 were logged. That is the stated limit for a nearly full disk. | 0 of 7,000 |

  Each row is one run.
- **Cause:** The log's size limit allows for retained values only up to the larger of its live data and 64 MiB, and half of that allowance counts toward the pressure. At `PressureHigh`, `Replica.Maintain` releases all but the last half second's values.
- **Possible fix:** Give the values that wait only for an archive an allowance of their own, which `maxUnarchivedDiskBytes` already bounds. Under pressure, release the oldest ones until the pressure ends.
