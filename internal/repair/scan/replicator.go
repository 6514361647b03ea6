// Package scan lists, summarizes and copies the records of servers, for repair agents and the administrator's
// commands alike. Package verdict makes the decisions, by a source rule that the caller selects.
package scan

import (
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/repair/remote"
)

// DefaultPageSize is the number of records in one List reply.
const DefaultPageSize = 256

// CatchUpDelay outlasts every acknowledgement that a client may still count. The margin covers clock rate error.
const CatchUpDelay = quorum.AckWindow + quorum.AckWindow/10

// Replicator compares the data of servers and copies records between them. Its methods run in tasks of its environment.
type Replicator struct {
	*remote.Caller
	env      remote.Environment
	PageSize int
	*copyLoad
}

// copyLoad is what a Replicator shares with its routine one.
type copyLoad struct {
	targets     map[string]*targetLoad // by server ID; never iterated
	targetCount int                    // those that have a copier

	CopiedRecordCount uint64
}

// targetLoad is what the copiers of one target share.
type targetLoad struct {
	copierCount int
	values      ValueBudget
}

// NewReplicator returns a Replicator over env.
func NewReplicator(env remote.Environment) *Replicator {
	r := &Replicator{Caller: remote.NewCaller(env), env: env, PageSize: DefaultPageSize, copyLoad: &copyLoad{targets: map[string]*targetLoad{}}}
	r.IsTarget = func(serverID string) bool { return r.targets[serverID] != nil && r.targets[serverID].copierCount > 0 }
	return r
}

// NewRoutineReplicator returns a Replicator that shares the limits of r, and its Environment. See remote.Caller.NewRoutineCaller.
func (r *Replicator) NewRoutineReplicator() (*Replicator, remote.Environment) {
	routine := *r
	routine.Caller, routine.env = r.NewRoutineCaller()
	return &routine, routine.env
}
