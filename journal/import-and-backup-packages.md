# Import and backups are separate packages

Import, export and restore were methods of one type in one package, with 59 test files that shared one fixture. Restore decoded import's state directly,
so neither could be reworked alone.

| Package | Job |
|---|---|
| `admin/fhirimport` | Import, undo and conflicts |
| `admin/backup` | Export, restore, the suspension during a restore, and the history of exports |
| `admin/bulk` | What both use: connections, scheduling, the scan of all records, provenance, and the encoding of their own records |

Restore must open a conflict of a source before it writes one of that source's lists. The simplest split would let `backup` import `fhirimport`. But import's
models restore backups and use unexported names, and Go forbids that cycle. So `bulk.Ledgers` is an interface that `fhirimport` implements, and neither package imports the other.
That also keeps every decision about a ledger in the package that owns it.

`backup.Suspension` and `Cluster.ExportFile` have the decisions that the commands used to make: when a cluster resumes service, and which export counts as the latest.
