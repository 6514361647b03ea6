# A publication skips a host by its receipt

## The problem

With 500,000 certificates, `fleet publish` took 172 s on ten cores, and an unchanged repetition cost 60% of the first.
It verified every certificate's file, fenced every record (a write on ten disks), downloaded it, and verified its signature.
`cert list --expiring` took 48 CPU seconds, because it verified every file.

## Options

| Option | Work for an unchanged host | Why not |
|---|---|---|
| Read before the fence | A file, a value and two signatures | An interrupted publication's write could replace the record afterwards. It also keeps most of the CPU time. |
| One signed digest for each of 64 shards | None | 5,000 renewals change every shard. A record that a breached client has overwritten would never be repaired. |
| A local file of published hosts | None | The same, and a restored directory would have a stale one. |
| **A signed receipt for each host, in the cluster** | One read of a version | Chosen |

A receipt is a hash of the host's key, its certificate's serial number, the IDs of the value keys and the record's ETag.
Any change of those, including an overwrite and a recovery, invalidates it. A publication removes the receipts of the hosts that it will write before it writes, so the next one fences whatever an interruption has left.
The index of certificates now has each one's whole identity, so a publication reads only the files of the hosts that it writes, and `cert list --expiring` reads none.

## Result

These are single runs with 20,000 hosts. Six servers and the command shared four cores of a busy machine.

| Command | Time | The command's CPU time |
|---|---|---|
| The first `fleet publish` | 11.2 s | 21 s |
| Unchanged | 0.9 s | 1.1 s |
| After 200 renewals | 1.2 s | 1.5 s |
| `cert list --expiring`, which builds the index | 1.4 s | 3.7 s |
| The same with the index | 0.08 s | 0.12 s |
| `cert list`, which verifies every file, as `--expiring` did | 0.9 s | 2.8 s |

An unchanged publication still grows with the fleet. That extrapolates to 23 s for 500,000 hosts, which no run has had.
