package engine

import (
	"sync"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// operationState is a register operation. Those are large, so executions pass them on.
type operationState struct {
	operation register.Operation // the only one of the next three that is not nil
	read      *register.Read
	prepare   *register.Prepare
	store     *register.Store
}

// Each type has its own pool, so that a job gets an operation that is still in the cache of this core.
var (
	readPool    = sync.Pool{New: func() any { return new(register.Read) }}
	preparePool = sync.Pool{New: func() any { return new(register.Prepare) }}
	storePool   = sync.Pool{New: func() any { return new(register.Store) }}
)

// acquireState gives e the operation of its job, ready to start.
func (e *execution) acquireState() {
	switch j := e.job.Load(); {
	case j.prepareOptions != nil:
		e.prepare = preparePool.Get().(*register.Prepare)
		e.prepare.Reset(j.record, *j.prepareOptions)
		e.operation = e.prepare
	case j.storeOptions != nil:
		e.store = storePool.Get().(*register.Store)
		e.store.Reset(j.record, *j.storeOptions)
		e.operation = e.store
	default:
		e.read = readPool.Get().(*register.Read)
		e.read.Reset(j.record, j.readOptions)
		e.operation = e.read
	}
}

// releaseState resets the operation, so that the pool keeps no value alive.
func (e *execution) releaseState() {
	switch {
	case e.prepare != nil:
		e.prepare.Reset(wire.RecordID{}, register.PrepareOptions{})
		preparePool.Put(e.prepare)
	case e.store != nil:
		e.store.Reset(wire.RecordID{}, register.StoreOptions{})
		storePool.Put(e.store)
	default:
		e.read.Reset(wire.RecordID{}, register.ReadOptions{})
		readPool.Put(e.read)
	}
	e.operationState = operationState{}
}
