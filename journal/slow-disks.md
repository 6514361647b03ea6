# Reads from a slow disk, and when a disk counts as failed

## Concurrent reads

The goroutine that read a connection's requests also ran their `pread`. With reads of 5 ms, 64 callers of one client got 230 to 300 reads a second from ten servers.
Datagrams had a heuristic: above a mean read time of 200 µs, every read got a goroutine.

| Option | Result |
|---|---|
| Apply that heuristic to connections | Rejected. The first read of a hung disk still blocks its socket, and cached reads lose their batch. |
| Ask the kernel, with `preadv2(RWF_NOWAIT)` | Chosen. A hit stays in its batch. A miss moves to one of 128 goroutines, and 1,024 more may wait. |
| `io_uring` | Not built. Hardened kernels disable it. |

The reply is computed before the disk read, and is only sent later. Executing the request again on the other goroutine would have been shorter, but a repeated Prepare can preempt another writer.

A value above 128 KiB is still read on its connection's goroutine. That wait keeps a client from asking for more than the reply budget holds.
A file system without `RWF_NOWAIT` treats every read as a miss, except tmpfs.

The scrub had the same fault. One step read 2,000 values on the maintenance goroutine, which would stop compaction for 10 s on such a disk. It now runs as a disk read.

`BenchmarkReadsFromSlowDisks` has one client and ten servers. It simulates the disks: nine of ten values miss the cache, and take 5 ms. No real slow disk was used.

| Callers | 1 | 16 | 64 | 256 |
|---|---|---|---|---|
| Reads a second, in three runs on 32 cores | 205, 185, 190 | 3,088, 3,084, 3,064 | 5,155, 5,034, 5,159 | 9,778, 10,392, 12,087 |

64 callers could get 12,000. They get less because a saturated client batches its calls, and each batch waits for a disk.

## Health

A server reported a failure only while one sync had run for 5 s. With syncs of 8 s, `status --can-stop` allowed a fourth server's stop in up to half of its calls.

The log now times its syncs and uncached reads. The disk counts as failed from the second operation above 2 s until 30 s after the last.
The first idea was a sum of the excess time. It would have kept a server failed after every pause of its process, because a pause looks like one slow operation. For the same reason, operations that overlap count once.

With syncs of 8 s on three servers, `--can-stop` then allowed 0 of 56 stops. A slow disk that gets no work for 30 s counts as healthy again.
