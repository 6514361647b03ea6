// Package remote is how repair agents and the administrator's commands reach servers: single
// requests, one request to several servers, and the exchange of signed maps.
package remote

import (
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/coordinator/engine"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/task"
)

// Environment is a host's task runtime and its network. A Send callback runs like a task.
type Environment interface {
	task.Runtime
	// Store returns this host's cluster map and revocation list.
	Store() *cluster.Store
	// Send sends request to server without blocking. It calls done once, never from inside Send,
	// with the reply or, within timeout, an error. done owns the reply and does not block.
	// done is nil for a Commit. Neither side modifies request afterwards.
	Send(server cluster.Server, request *wire.Request, timeout time.Duration, done func(*wire.Reply, error))
	// Read runs a register read and blocks the calling task for at most timeout.
	Read(record wire.RecordID, options register.ReadOptions, timeout time.Duration) (register.ReadResult, error)
	// Evidence returns what the reads and connections of this host have shown about each server.
	Evidence() []engine.Evidence
}
