# Compaction that stays within its reserve

## Problem

On a disk of 600 MB that was 69% live, edits filled three or four of ten servers to the last byte, and a restart did not help.
The log kept space for one compaction. But a compacted segment stays on the disk while it has one retained value, and the next
compactions started anyway. Once the manifest's reserve was gone, the log assumed that another program had filled the disk, and planned nothing.

Two more faults had the same cause, which is that the log did not account for compacted segments:

- The copies of a running compaction counted against new writes, although the reserve existed for them. A segment of 64 MiB refused writes while it was copied.
- Those copies also counted toward the log's size limit. That raised the pressure, which started the next compaction. A benchmark with 5,000 small writes a second compacted ten segments in a row, and then refused Stores. Release 0.7.0 fails it too.

## Options

| Option | Result |
|---|---|
| Wait while a compacted segment remains and less than twice the next one is free | It avoids ENOSPC, but writes are still refused during each copy. |
| Start compacting four large segments before the limit | Not built. A disk of 600 MB would always be under pressure, and would copy segments that are 98% live. |
| Copy or drop the retained values, so that nothing keeps a segment | Not built. A copy could revive a discarded version at the next start, and archives need those values. |
| Account for compacted segments in the reserve | Chosen |

The reserve is now the live bytes that the running compaction has yet to copy, plus whatever the next one needs beyond the segments that are deleted before it.
Beside a segment that is not deleted yet, a compaction may use only space that leaves no pressure. The pressure that starts a compaction counts such segments as deleted.

## A disk that is already full

Deleting a segment needs a new manifest, and copies of its commit entries. A disk without a free byte has space for neither.

| Option | Result |
|---|---|
| Truncate the unused segment first | Rejected. A crash then looks like a loss, on most members at once. |
| Record the deletion by renaming the file | Rejected. It changes the format and the detection of old disks, and the commit entries still need space. |
| Remove index files, which only repeat their segments' headers | Chosen. The log first reads the whole segment, to check that it needs no index. It removes at most four, because another program may take all that it frees. |

With values of megabytes, four index files may be smaller than two manifests. An operator must then free a few hundred kilobytes.

## Measurements

`TestCompactionOfAMostlyLiveDiskRefusesNoWrite` and `TestFullDiskWithAnUnusedSegmentRecovers` fail on the earlier code.

The disks below were in memory, on a busy machine, and each figure is one run.

| Load | Before | After |
|---|---|---|
| Ten servers, 600 MB, 68% full, 4,200 edits/s for 20 s | Three or four servers stay full | No ENOSPC, and at most 87% in use. About 2,500 edits/s succeed, and the rest are refused. |
| One server, 2.2 GB, 86% full, 420 edits/s for 30 minutes | Two of ten servers filled at 84% | No ENOSPC, and at most 94% in use. 56 of 756,779 edits timed out, while the load average was above 200. None was refused for space. The server wrote 10 MB/s. |

The first row offers ten times a server's national rate. The reserves leave about 60 MB for garbage there, so each edit copies about seven values.
