package saturate

import (
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/harness/timer"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/udp"
	"pickett.example/maskstore/internal/util/clock"
)

const (
	socketCount = 64
	// windowSize is the number of operations in progress on each socket of a saturating load.
	windowSize = 16
	// maxValueBytes keeps the Stores of all windows within the server's socket buffer.
	maxValueBytes = 8 << 10

	// A server of a group of ten gets ten Reads, three of them for the value, for each Query, Store and Commit.
	readsPerWrite      = 10
	valueReadsPerWrite = 3
	requestsPerWrite   = 3

	// requestTimeout is the time after which a request counts as lost.
	requestTimeout = time.Second
	expiryInterval = 100 * time.Millisecond
)

// workstation has its own certificate and keys.
type workstation struct {
	cookie  []byte
	ciphers datagram.Ciphers
}

// generator sends the load. Every record has the same value.
type generator struct {
	options      Options
	mapID        wire.MapID
	path         udp.Path
	workstations []workstation
	value        []byte
	digest       [sha256.Size]byte
	sockets      []*loadSocket
	receivers    sync.WaitGroup

	// drawSuccessor, if set, returns the operation that replaces a finished one, or nil.
	drawSuccessor  atomic.Pointer[func() *operation]
	hasLostRequest atomic.Bool
}

func newGenerator(options Options, mapID wire.MapID, server *devcluster.Process) (*generator, error) {
	address, err := netip.ParseAddrPort(server.Address)
	if err != nil {
		return nil, err
	}
	g := &generator{options: options, mapID: mapID, path: udp.Path{Remote: address}, value: make([]byte, options.ValueBytes)}
	cryptorand.Read(g.value)
	g.digest = sha256.Sum256(g.value)
	files, err := config.LoadServer(server.ConfigPath)
	if err != nil {
		return nil, err
	}
	credentials, err := pki.LoadCredentials(files.CAFile, files.CertificateFile, files.KeyFile)
	if err != nil {
		return nil, err
	}
	key := datagram.LoadKeyring(filepath.Join(server.DataDirectory, datagram.KeyFileName), credentials).GetCurrentKey()
	now := time.Now()
	for index := range options.ClientCount {
		session := datagram.Session{Address: address.Addr(), Client: pki.Identity{
			ID: fmt.Sprint("workstation-", index), Site: "site-1", Serial: fmt.Sprintf("%x%016x", rand.Uint64(), rand.Uint64()),
			NotBefore: now.Add(-time.Hour), NotAfter: now.Add(24 * time.Hour), KeyHash: pki.KeyHash{1},
		}}
		cryptorand.Read(session.Keys[:])
		g.workstations = append(g.workstations, workstation{key.SealCookie(session), datagram.NewCiphers(session.Keys)})
	}
	for range socketCount {
		conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: address.Addr().AsSlice()})
		if err != nil {
			g.close()
			return nil, err
		}
		s := newLoadSocket(g, conn)
		g.sockets = append(g.sockets, s)
		g.receivers.Go(s.receiveReplies)
	}
	return g, nil
}

func (g *generator) close() {
	for _, s := range g.sockets {
		s.socket.Close()
	}
	g.receivers.Wait()
}

// storeRecords writes every record once.
func (g *generator) storeRecords(ctx context.Context) error {
	var nextNumber atomic.Int64
	g.fillWindows(windowSize/2, func() *operation {
		number := int(nextNumber.Add(1)) - 1
		if number >= g.options.RecordCount || g.hasLostRequest.Load() || ctx.Err() != nil {
			return nil
		}
		return g.newOperation(wire.KindQuery, number)
	})
	g.waitUntilIdle()
	sum, err := g.takeTotals()
	if sum.lostCount+sum.refusedCount > 0 {
		err = errors.Join(err, fmt.Errorf("while storing the records, %d requests were lost and %d refused", sum.lostCount, sum.refusedCount))
	}
	return errors.Join(err, ctx.Err())
}

func (g *generator) fillWindows(operationCount int, drawOperation func() *operation) {
	g.drawSuccessor.Store(&drawOperation)
	for _, s := range g.sockets {
		for range operationCount {
			s.startOperation(drawOperation())
		}
	}
}

func (g *generator) waitUntilIdle() {
	for g.expireRequests() > 0 {
		time.Sleep(expiryInterval)
	}
}

func (g *generator) expireRequests() (remainingCount int) {
	for _, s := range g.sockets {
		remainingCount += s.expireRequests()
	}
	return remainingCount
}

// startLoad sends rate requests per second, or saturates the server if rate is 0. stop returns once none is outstanding.
func (g *generator) startLoad(ctx context.Context, rate int) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var goroutines sync.WaitGroup
	goroutines.Go(func() {
		for clock.Sleep(ctx, expiryInterval) {
			g.expireRequests()
		}
	})
	if rate == 0 {
		g.fillWindows(windowSize, g.drawOperation)
	} else {
		g.drawSuccessor.Store(nil)
		// One goroutine cannot send as fast as a server with several cores answers.
		senderCount := 1 + rate/50_000
		for range senderCount {
			goroutines.Go(func() { g.sendAtRate(ctx, float64(rate)/float64(senderCount)) })
		}
	}
	return func() {
		g.drawSuccessor.Store(nil)
		cancel()
		goroutines.Wait()
		g.waitUntilIdle()
	}
}

// sendAtRate starts operations as a Poisson process, until ctx ends.
func (g *generator) sendAtRate(ctx context.Context, requestRate float64) {
	operationRate := requestRate * (readsPerWrite + 1) / (readsPerWrite + requestsPerWrite)
	for dueAt := time.Now(); timer.SleepUntil(ctx, dueAt) == nil; {
		next := g.drawOperation()
		next.scheduledAt = dueAt
		g.sockets[rand.IntN(socketCount)].startOperation(next)
		dueAt = dueAt.Add(time.Duration(rand.ExpFloat64() / operationRate * float64(time.Second)))
	}
}

func (g *generator) drawOperation() *operation {
	draw, number := rand.IntN(readsPerWrite+1), rand.IntN(g.options.RecordCount)
	if draw == readsPerWrite {
		return g.newOperation(wire.KindQuery, number)
	}
	read := g.newOperation(wire.KindRead, number)
	read.asksValue = draw < valueReadsPerWrite
	return read
}

// totals describes the operations that have ended.
type totals struct {
	requestCount, lostCount, refusedCount int
	readLatencies, writeLatencies         []time.Duration
	wrongAnswer                           error // the first one
}

// takeTotals returns and resets the totals of all sockets.
func (g *generator) takeTotals() (sum totals, err error) {
	var parts []totals
	for _, s := range g.sockets {
		parts = append(parts, s.takeTotals())
	}
	for _, part := range parts {
		sum.requestCount += part.requestCount
		sum.lostCount += part.lostCount
		sum.refusedCount += part.refusedCount
		sum.readLatencies = append(sum.readLatencies, part.readLatencies...)
		sum.writeLatencies = append(sum.writeLatencies, part.writeLatencies...)
		if err == nil {
			err = part.wrongAnswer
		}
	}
	return sum, err
}
