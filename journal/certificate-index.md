# An index of the issued certificates

## Problem

Release 0.4.0 read and verified every file in `admin/issued/` for each revocation, and for each `cert issue` once anything was revoked.
With 200,000 certificates, a workstation of a quarantined site could still read for 19 s, and `cert issue` took 18 CPU seconds.

## Options

| Option | Verdict |
|---|---|
| Select files by name | A name has the ID and the serial, but neither the site nor the key. Listing the names still takes time in proportion to the fleet. |
| Move the certificates into a database or into subdirectories | The runbooks tell administrators to copy files into the directory, and release 0.4.0 must still read it until the upgrade is finished. |
| **Keep the files, and add a disposable bbolt index** | It maps IDs, sites, serials and keys to file names. The selected files are still read and verified, so the index cannot make a command renew a forged certificate. |

The index is current if it has the directory's modification time. A file system's clock is coarse, so a file that is copied in just after a command could leave that time unchanged.
The commands therefore set the time a minute into the past, and any later change differs from it. Copying over an existing name changes no directory time at all,
so files with names such as `client.crt` are read by every query.

A rebuild takes most of a minute, which a quarantine cannot afford. A site's entry in the revocation list needs no certificate, so it is signed and sent first, and the keys follow.

## Damage

bbolt has no checksums in its data pages. Each value therefore starts with a checksum of its record and of the following key. A search verifies the record before
its position and those that it returns, so it notices a damaged or skipped key. A checksum of the whole file would make every addition read all of it.
The former copy of a leaf has valid checksums, so each command first checks that the pages form a tree without a free page. That reads the branches and each leaf's header.
The results below predate these checks.

## Results

Sixty server processes and the commands shared three busy cores of a 32-core virtual machine, with the files in memory. Times are CPU seconds of three runs, and single runs for the rest.

| | 5,000 certificates | 500,000 |
|---|---|---|
| `cert issue` after a revocation | 0.1 | 0.1 |
| `cert renew ID` | 0.1 | 0.1 |
| `cert revoke ID` | 0.1 | 2.2, 0.5 and 0.5 |
| From the start of `cluster quarantine` to the first refused read | 0.44 s | 0.65 s |
| The same without an index | 0.69 s | 0.68 s |
| The first command, which builds the index | 1.5 s, 4 MB | 46 s, 246 MB |

The revocations in the last column are not comparable with those before. Two sites were already quarantined when the fleet grew, so the first revocation added their 16,500 keys to the list, and the others signed that longer list.
A revocation still takes time in proportion to the list. `cert list` reads every file, and took 36 s.

`go test ./internal/admin/issued -bench .` measures the index at both sizes.
