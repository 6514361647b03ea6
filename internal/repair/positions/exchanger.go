package positions

import (
	"errors"
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/task"
)

const (
	// In each exchangeInterval an agent exchanges tables with maxExchangeCount servers, in rotation.
	exchangeInterval = time.Second
	maxExchangeCount = 32
	// signatureInterval is how often an unchanged table is signed again, so that it outlasts the renewal of a certificate.
	signatureInterval = 10 * time.Minute

	// roundTimeout is how long a round waits for a server that was not already silent. It is below a catch-up's wait.
	roundTimeout = 2 * time.Second
	// UnreadableTableTimeout is how long a server that cannot read its table may delay the check of a disk. A liar can pretend that.
	UnreadableTableTimeout = 30 * time.Second
	// minRoundInterval bounds the requests that servers can cause by pretending to restart.
	minRoundInterval = 100 * time.Millisecond
)

// Exchanger merges the tables that servers hold into a Store, and replaces them with its own. Its methods run in tasks.
type Exchanger struct {
	env    remote.Environment
	caller *remote.Caller
	store  Store
	signer Signer

	own      table
	signed   wire.PositionTable // of own
	signedAt time.Duration
	// merged names the latest merged table of the most recent writers, the most recent first.
	merged []wire.TableStamp
	peers  map[string]*peer // by server ID; never iterated

	waitForNextRound func() // nil unless a round is about to begin
	nextRoundAt      time.Duration
	hasNewDirectory  task.Signal
}

// peer is what an Exchanger knows about one server's table.
type peer struct {
	// replaceable is the last table that the server returned, once that was merged or found invalid.
	replaceable wire.TableStamp
	// storedSequence is that of the agent's latest table which the server's table includes, or 0.
	storedSequence uint64
	isExchanging   bool
	// unreadableUntil, unless 0, means that the server has not read its table, and is when the agent stops waiting for it.
	unreadableUntil time.Duration
}

// NewExchanger returns an Exchanger that stores no table until Run.
func NewExchanger(env remote.Environment, caller *remote.Caller, store Store, signer Signer) *Exchanger {
	e := &Exchanger{env: env, caller: caller, store: store, signer: signer, peers: map[string]*peer{}, hasNewDirectory: env.NewSignal()}
	e.signed.Stamp.WriterID = env.Random()
	return e
}

func (e *Exchanger) getPeer(serverID string) *peer {
	if e.peers[serverID] == nil {
		e.peers[serverID] = &peer{}
	}
	return e.peers[serverID]
}

// SaveEntry merges an entry that the agent has derived from a poll. A new directory is published at once, because it counts as old until then.
func (e *Exchanger) SaveEntry(serverID string, entry Entry) {
	saved := e.store.GetEntry(serverID)
	e.store.SetEntry(serverID, Merge(entry, saved))
	if entry.DirectoryNumber != saved.DirectoryNumber {
		e.hasNewDirectory.Notify()
	}
}

// Run exchanges tables until the environment stops.
func (e *Exchanger) Run() {
	for nextIndex := int(e.env.Random() % (1 << 16)); e.env.Err() == nil; {
		task.Sleep(e.env, minRoundInterval)
		e.hasNewDirectory.Wait(e.env.Now() + exchangeInterval - minRoundInterval)
		servers := e.env.Store().Map().Servers
		for range min(len(servers), maxExchangeCount) {
			nextIndex = (nextIndex + 1) % len(servers)
			if server := servers[nextIndex]; !e.getPeer(server.ID).isExchanging {
				e.publishTable(server, true)
			}
		}
	}
}

// publishTable sends the agent's table unless server has it. If the server returns one to be merged first, it may try once more.
func (e *Exchanger) publishTable(server cluster.Server, mayRetry bool) {
	e.updateOwnTable()
	p, request := e.getPeer(server.ID), e.newRequest(server)
	if p.storedSequence != e.signed.Stamp.Sequence {
		request.Positions.Table = e.signed
	}
	p.isExchanging = true
	e.caller.Send(server, request, func(reply *wire.Reply, err error) {
		p.isExchanging = false
		e.handleResult(server, reply, err)
		if err != nil {
			return
		}
		switch sent := request.Positions.Table.Stamp; {
		case sent.Sequence == 0:
		case reply.Positions.Stamp == sent:
			p.storedSequence = sent.Sequence
		case mayRetry:
			e.publishTable(server, false)
		}
	})
}

// updateOwnTable makes e.signed include all of the store, and so every table in e.merged.
func (e *Exchanger) updateOwnTable() {
	clusterMap := e.env.Store().Map()
	current := table{epoch: clusterMap.Epoch}
	for _, server := range remote.GetServers(clusterMap) {
		if entry := e.store.GetEntry(server.ID); !entry.IsZero() {
			current.entries = append(current.entries, serverEntry{server.ID, entry})
		}
	}
	isUnchanged := current.epoch == e.own.epoch && slices.Equal(current.entries, e.own.entries)
	if isUnchanged && e.env.Now() < e.signedAt+signatureInterval {
		return
	}
	e.own = current
	e.signedAt = e.env.Now()
	e.signed = signTable(e.signer, wire.TableStamp{WriterID: e.signed.Stamp.WriterID, Sequence: e.signed.Stamp.Sequence + 1}, current)
}

func (e *Exchanger) newRequest(server cluster.Server) *wire.Request {
	known := append([]wire.TableStamp{e.signed.Stamp, e.getPeer(server.ID).replaceable}, e.merged...)
	return &wire.Request{Kind: wire.KindExchangePositions, Map: e.env.Store().Map().ID(), Positions: &wire.PositionsRequest{Known: known}}
}

func (e *Exchanger) handleResult(server cluster.Server, reply *wire.Reply, err error) {
	switch p := e.getPeer(server.ID); {
	case err == nil:
		p.unreadableUntil = 0
		e.handleReply(server, reply)
	case errors.Is(err, remote.ErrStorageFailed) && p.unreadableUntil == 0:
		p.unreadableUntil = e.env.Now() + UnreadableTableTimeout
	}
}

// HasUnreadableTable reports whether a server has failed to read its table, for less than UnreadableTableTimeout.
func (e *Exchanger) HasUnreadableTable() bool {
	return slices.ContainsFunc(remote.GetServers(e.env.Store().Map()), func(server cluster.Server) bool {
		return e.env.Now() < e.getPeer(server.ID).unreadableUntil
	})
}

// handleReply merges the table that server has returned, if any. A liar can only withhold one or replay an earlier one, which lowers no entry.
func (e *Exchanger) handleReply(server cluster.Server, reply *wire.Reply) {
	p, stamp := e.getPeer(server.ID), reply.Positions.Stamp
	if len(reply.Positions.Signed) == 0 {
		return
	}
	received, err := verifyTable(e.signer, *reply.Positions)
	if err != nil {
		p.replaceable = stamp
		p.storedSequence = 0
		return
	}
	for _, entry := range received.entries {
		e.mergeEntry(entry.serverID, entry.Entry)
	}
	if received.epoch > e.env.Store().Map().Epoch {
		return // The agent's own table may omit some of its servers.
	}
	p.replaceable = stamp
	if !(&wire.PositionsRequest{Known: e.merged}).Covers(stamp) {
		e.merged = slices.DeleteFunc(e.merged, func(other wire.TableStamp) bool { return other.WriterID == stamp.WriterID })
		e.merged = slices.Insert(e.merged, 0, stamp)
		e.merged = e.merged[:min(len(e.merged), wire.MaxKnownTableCount/2)]
	}
}

// mergeEntry first numbers an entry of release 0.6.0 whose directory is known to be later than that of received.
func (e *Exchanger) mergeEntry(serverID string, received Entry) {
	own := e.store.GetEntry(serverID)
	isReplaced := own.IsOtherDirectory(received.GetLatest()) && e.store.ListsAsReplaced(serverID, received.GetLatest().Current.DirectoryID)
	if own.IsUnnumbered() && isReplaced {
		own.DirectoryNumber = incrementNumber(received.DirectoryNumber)
	}
	e.store.SetEntry(serverID, Merge(own, received))
}

// MergeAfterRestart blocks until a round that begins after the call has merged the tables of all servers that answer.
// The server with serverID gets the agent's table again, because its disk may be another one.
func (e *Exchanger) MergeAfterRestart(serverID string) {
	e.getPeer(serverID).storedSequence = 0
	if e.waitForNextRound == nil {
		e.waitForNextRound = task.Start(e.env, func() {
			task.Sleep(e.env, e.nextRoundAt-e.env.Now())
			e.nextRoundAt = e.env.Now() + minRoundInterval
			e.waitForNextRound = nil
			e.runRound()
		})
	}
	e.waitForNextRound()
}

func (e *Exchanger) runRound() {
	servers := remote.GetServers(e.env.Store().Map())
	e.caller.RunFanOut(remote.FanOut{
		Servers:    servers,
		GetRequest: func(index int) *wire.Request { return e.newRequest(servers[index]) },
		// A table is merged even if it arrives after the round.
		Send: func(index int, request *wire.Request, done func(*wire.Reply, error)) {
			e.caller.Send(servers[index], request, func(reply *wire.Reply, err error) {
				e.handleResult(servers[index], reply, err)
				done(reply, err)
			})
		},
		HandleReply:  func(int, *wire.Reply) {},
		IsSufficient: func() bool { return true },
		GracePeriod:  roundTimeout,
	})
}
