// Package engine is the core of a client: it admits, batches, plans and drives register operations,
// keeps the cluster map current, and collects evidence against servers that misbehave.
//
// No method blocks. Time, randomness, goroutines and the network come from Options, so the
// simulator runs this code deterministically.
//
// Lock order: a job's mutex, the scheduler's mutex, a Peer's mutex.
package engine

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/util/clock"
)

// DefaultTimeout is the time that a request or an operation gets unless its caller chooses another.
const DefaultTimeout = 10 * time.Second

var (
	// ErrClosed means that Stop was called.
	ErrClosed = errors.New("client is closed")
	// ErrMapChanged means that the cluster map is not the one that ReadOptions.Map names.
	ErrMapChanged = errors.New("cluster map changed")
)

// Options are the arguments of New. All but the last two are required.
type Options struct {
	Store   *cluster.Store
	Clock   clock.Clock
	Random  func() uint64
	NewLink func(cluster.Server, rpc.Receiver) rpc.Link
	// Go runs task, which may wait for the disk, outside the caller's stack.
	Go func(task func())
	// Yield lets the callers that are ready to run go first, and then calls resume.
	Yield func(resume func())
	// Logger receives map changes and evidence against servers.
	Logger *slog.Logger

	Limits Limits // DefaultLimits if zero
	// AlterGroup may replace the plan and the thresholds with which an operation starts in an epoch.
	// The simulator uses it to show that no plan affects a result, and that every threshold does.
	AlterGroup func(register.Group, register.Operation, register.ReadOptions) register.Group
}

// Engine is safe for concurrent use.
type Engine struct {
	options   Options
	view      atomic.Pointer[view]
	isStopped atomic.Bool
	scheduler scheduler
	planner   planner
	retries   *rpc.Budget
	downlink  rpc.Downlink
	memory    unreservedMemory
	// accusationRounds limits the calls of sendAccusations.
	accusationRounds *rpc.Budget
	// audits limits the calls of auditClaim, because a large cluster can have dozens of liars.
	audits         *rpc.Budget
	nextExchangeAt atomic.Int64  // see exchangeMaps
	prioritySeed   atomic.Uint64 // 0 until the first call

	mutex        sync.Mutex // guards the fields below
	servers      []*server  // in order of first use
	serversByKey map[cluster.Server]*server
}

// view pairs a map with its servers.
type view struct {
	clusterMap *cluster.Map
	servers    []atomic.Pointer[server] // parallel to clusterMap.Servers; filled on first use
}

// New returns an Engine that has not contacted any server.
func New(options Options) *Engine {
	e := &Engine{options: options, serversByKey: map[cluster.Server]*server{}}
	e.retries = rpc.NewBudget(retryCapacity, retryRefillInterval)
	e.accusationRounds = rpc.NewBudget(options.Store.Map().Faults, accusationInterval)
	e.audits = rpc.NewBudget(options.Store.Map().GroupSize, 2*auditInterval)
	s := &e.scheduler
	s.engine, s.limits, s.reads = e, cmp.Or(options.Limits, DefaultLimits), map[wire.RecordID]*job{}
	s.freeSlotCount, s.boundStartBatch = s.limits.SlotCount, s.startBatch
	s.boundEndRound, s.batchReads.engine = s.endRound, e
	return e
}

// Stop makes every operation fail with ErrClosed at its next tick, and returns the peers, which the caller closes.
func (e *Engine) Stop() (peers []*rpc.Peer) {
	e.isStopped.Store(true)
	for _, s := range e.listServers() {
		peers = append(peers, s.peer)
	}
	return peers
}

// GetPeer returns the peer of any server, also of one outside the map.
func (e *Engine) GetPeer(description cluster.Server) *rpc.Peer { return e.getServer(description).peer }

// getView follows the store, in which other components may install maps too.
func (e *Engine) getView() *view {
	current, clusterMap := e.view.Load(), e.options.Store.Map()
	if current == nil || current.clusterMap != clusterMap {
		current = &view{clusterMap: clusterMap, servers: make([]atomic.Pointer[server], len(clusterMap.Servers))}
		e.view.Store(current)
	}
	return current
}

// appendMembers appends the servers of record's group.
func (e *Engine) appendMembers(members []*server, v *view, record wire.RecordID) []*server {
	for _, index := range v.clusterMap.GetGroup(v.clusterMap.GetPartition(record)) {
		s := v.servers[index].Load()
		if s == nil {
			s = e.getServer(v.clusterMap.Servers[index])
			v.servers[index].Store(s)
		}
		members = append(members, s)
	}
	return members
}

func (e *Engine) getServer(description cluster.Server) *server {
	description = description.WithoutDomains() // A new region or owner must not cause a handshake.
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if s := e.serversByKey[description]; s != nil {
		return s
	}
	s := &server{Server: description}
	s.peer = rpc.NewPeer(rpc.PeerOptions{
		OnMalformed: func() { e.recordMalformedReply(s) },
		Clock:       e.options.Clock,
		Downlink:    &e.downlink,
		Round:       &e.scheduler.round,
		OnBatchEnd:  e.scheduler.requestFlush,
		NewLink:     func(receiver rpc.Receiver) rpc.Link { return e.options.NewLink(description, receiver) },
	})
	e.servers, e.serversByKey[description] = append(e.servers, s), s
	if e.isStopped.Load() {
		s.peer.Close(context.Background()) // returns at once, because nothing is queued
	}
	return s
}

func (e *Engine) listServers() []*server {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.Clip(e.servers)
}
