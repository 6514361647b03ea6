// Package repair brings servers up to date with their groups: catch-up after a restart or a membership
// change, continuous anti-entropy, and the administrator's Settle and Recover where those cannot decide.
package repair

import "pickett.example/maskstore/internal/repair/remote"

const defaultPageSize = 256

// Replicator compares the data of servers and copies records between them. Its methods run in tasks of its environment.
type Replicator struct {
	*remote.Caller
	env      remote.Environment
	pageSize int

	targets     map[string]*targetLoad // by server ID; never iterated
	targetCount int                    // those that have a copier

	copiedRecordCount uint64
}

// targetLoad is what the copiers of one target share.
type targetLoad struct {
	copierCount int
	values      valueBudget
}

// NewReplicator returns a Replicator over env.
func NewReplicator(env remote.Environment) *Replicator {
	return &Replicator{Caller: remote.NewCaller(env), env: env, pageSize: defaultPageSize, targets: map[string]*targetLoad{}}
}
