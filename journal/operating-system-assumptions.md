# Assumptions about Linux and its file systems

A comparison of release 0.4.0 with the documented behavior of Linux found five mismatches, and one daemon that hid a failing disk.

| Mismatch | Result | Evidence |
|---|---|---|
| Free space was `f_bavail` times `f_bsize`, but the unit is `f_frsize`. With the 1 MiB transfer size of virtiofs, a server kept no reserve, and a full disk then blocked reads and deletions. | Fixed. | `TestFreeSpaceIgnoresTheTransferSize`. Three real servers on 112 MiB disks, whose `statfs` results strace changed, still served a read and a deletion after the first refusal. |
| A server created `a/b/data` and synced only `a/b`. Other programs synced no parent. | Fixed. `atomicfile.CreateDirectory` syncs the parent of each directory that it creates. | `TestCreateDirectorySyncsTheParentOfEachNewDirectory`. No power loss was tried. |
| Some SMB shares fail the `fsync` of a directory with `EINVAL`. `export` then failed after it had published a valid backup. | Fixed. Replacing a file or creating a directory ignores `EINVAL` and "not supported" from that call. Any other failure says that the file is complete but may not be durable. | `TestOnlySyncDirectoryRequiresADirectorySync`, and a real export into which strace injected the error. |
| Datagrams drop the zone of an IPv6 link-local address. | Not changed. A zone names an interface of one host, so it has no meaning in a map that all sites share. The client falls back to TLS, as it does behind a firewall. The manual says so. | The comparison itself showed that TLS works. |
| On NFS, an exclusive `flock` needs a descriptor that is open for writing, but a server also locks its directory. | Not changed. That restriction applies to regular files. Linux's `nfs_dir_operations` has no `flock` method, so a directory's lock stays local. For the file `LOCK`, the locking library already retries with a writable descriptor. The manual asks for a local file system. | Read only. No NFS mount was tried. |
| A repair agent that could not save the disk positions reported that it was ready. After its restart it missed restored disks. | Fixed. `/readyz` fails, and `maskstore_repair_positions_unsaved` is 1, while a save fails or has taken over 10 s. An alert rule covers the metric. | `TestFailedOrStalledSaveIsReportedUntilOneSucceeds`, and a real agent on a read-only mount. |

## Rejected options

- **Ignoring `EINVAL` in a server's data directory too.** A server acknowledges writes in new segment files. Without a directory sync it cannot know that those files survive a power loss, so it still refuses to start.
- **Stopping an agent that cannot save.** Its positions in memory still detect old disks, and without an agent no restarted server becomes active. Stopping it would cause both failures at once.
