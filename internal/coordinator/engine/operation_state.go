package engine

import (
	"sync"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// operationState is a register operation and its buffers. It is large, so executions pass it on.
type operationState struct {
	operation register.Operation // read, prepare or store
	read      register.Read
	// These are nil until a job needs them, because most states only ever run reads.
	prepare *register.Prepare
	store   *register.Store

	buffers planBuffers
}

var statePool = sync.Pool{New: func() any { return new(operationState) }}

// acquireState gives e the operation of its job, ready to start.
func (e *execution) acquireState() {
	j, s := e.job.Load(), statePool.Get().(*operationState)
	switch {
	case j.prepareOptions != nil:
		if s.prepare == nil {
			s.prepare = new(register.Prepare)
		}
		s.prepare.Reset(j.record, *j.prepareOptions)
		s.operation = s.prepare
	case j.storeOptions != nil:
		if s.store == nil {
			s.store = new(register.Store)
		}
		s.store.Reset(j.record, *j.storeOptions)
		s.operation = s.store
	default:
		s.read.Reset(j.record, j.readOptions)
		s.operation = &s.read
	}
	e.operationState = s
}

// releaseState resets the operation, so that the pool keeps no value alive.
func (e *execution) releaseState() {
	switch operation := e.operation.(type) {
	case *register.Read:
		operation.Reset(wire.RecordID{}, register.ReadOptions{})
	case *register.Prepare:
		operation.Reset(wire.RecordID{}, register.PrepareOptions{})
	case *register.Store:
		operation.Reset(wire.RecordID{}, register.StoreOptions{})
	}
	statePool.Put(e.operationState)
	e.operationState = nil
}
