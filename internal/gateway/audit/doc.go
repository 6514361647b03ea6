// Package audit writes the gateway's audit log, either to segment files that it rotates itself, or to a pipe.
//
// One goroutine writes all waiting entries with one fsync. Callers only wait for that goroutine,
// so a blocked disk holds none of them beyond its timeout. journal/audit-log.md has the design's reasons.
//
// # Segment files
//
// A segment's name consists of the time at which the segment was created, the name of the run, and the segment's
// number in that run. The gateway closes a segment when it reaches 64 MiB, when its first entry is an hour old, and
// at shutdown. After a crash, the next start closes it. Closing removes the suffix .open and makes the file
// read-only. The gateway never writes to a closed segment again.
//
// Several gateways may share one directory on a local disk. When one of them starts, it also closes the segments of
// the others, which continue in new ones. The entries that they were writing at that moment can appear in both
// segments.
//
// # Pipes
//
//   - The pipe counts as unwritable while it has no reader or is removed, and once it has been full for 1 s. The
//     collector may create it again at the same path.
//   - At shutdown the gateway waits for a slow collector to take the remaining outcomes. It exits with 1 if the pipe
//     accepts none of them within --timeout.
//   - If audit_log_file names a regular file or nothing, the gateway does not write to that path. It logs a warning,
//     and writes segment files to the directory of the same name with .d appended.
//
// # Failures
//
// A write that was already running still gets its true response, because it cannot be undone. The gateway keeps its
// outcome in memory. Service resumes by itself once the log can be written, and those outcomes are written first. The
// gateway creates audit_directory only at its start, because a directory that disappears later may be a volume that
// is no longer mounted.
package audit
