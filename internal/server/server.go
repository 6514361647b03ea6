// Package server runs a storage server: it connects a replica to the network, the clock and the monitor endpoint.
package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/history/journal"
	"pickett.example/maskstore/internal/monitor"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/access"
	"pickett.example/maskstore/internal/protocol/replica"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/datagram"
	transportserver "pickett.example/maskstore/internal/transport/server"
	"pickett.example/maskstore/internal/transport/spool"
	"pickett.example/maskstore/internal/util/buildinfo"
	"pickett.example/maskstore/internal/util/clock"
)

// connectionCheckInterval bounds how long a connection outlives its certificate's expiry.
const connectionCheckInterval = 5 * time.Second

// Options holds the optional arguments of Run.
type Options struct {
	// ManifestReadTimeout is how long an opening retries an unreadable manifest before it replaces it. The default is 5 minutes.
	ManifestReadTimeout time.Duration
	Logger              *slog.Logger
	// WrapHandler returns the handler to use instead of next, which passes requests to the replica.
	WrapHandler func(next transportserver.Handler) transportserver.Handler
	// OwnsProcess lets the server raise GOMAXPROCS, and set the garbage collector's target unless GOGC is set.
	OwnsProcess bool
	// OnListen is called once the server accepts connections.
	OnListen func(address net.Addr)
	// ConfigureReplica may change the replica's options, such as its engine, before each Open.
	ConfigureReplica func(options *replica.Options)
}

type server struct {
	options        Options
	logger         *slog.Logger
	listener       *transportserver.Listener
	metrics        *metrics
	gate           accessGate
	journal        journal.Journal
	replicaOptions replica.Options
	processors     *processorLimit // nil unless Options.OwnsProcess
	// replica is never nil. Between a storage error and the next successful Open it is a closed replica, which refuses requests.
	replica      atomic.Pointer[replica.Replica]
	syncRequests chan struct{}
	diskReads    diskReadPool
}

// maxReplayWorkerCount workers apply the entries of the log faster than one goroutine reads them.
const maxReplayWorkerCount = 4

// Run serves until ctx ends, and then closes every connection and the storage. It returns nil after a clean shutdown.
func Run(ctx context.Context, configuration config.Server, options Options) (err error) {
	credentials, store, err := configuration.Open()
	if err != nil {
		return err
	}
	identity := credentials.Identity()
	if identity.Role != pki.RoleServer {
		return fmt.Errorf("%s: certificate has role %s, expected server", configuration.CertificateFile, identity.Role)
	}
	s := &server{options: options, logger: slog.New(slog.DiscardHandler), syncRequests: make(chan struct{}, 1)}
	if options.Logger != nil {
		s.logger = options.Logger.With("server", identity.ID)
	}
	s.gate.credentials = credentials
	s.metrics = newMetrics(s, credentials)
	s.replicaOptions = replica.Options{
		ServerID:             identity.ID,
		Release:              buildinfo.GetVersion(),
		Directory:            configuration.DataDirectory,
		GetWallTime:          time.Now,
		GetMonotonicTime:     clock.GetUptime,
		GetArchiveLag:        s.journal.GetArchiveLag,
		StartDiskRead:        s.diskReads.startRead,
		BootstrapMap:         store.Map(),
		BootstrapRevocations: store.Revocations(),
		PublicKey:            store.PublicKey(),
		SignStatement:        credentials.SignStatement,
		Logger:               s.logger,
		ReplayWorkerCount:    min(runtime.GOMAXPROCS(0), maxReplayWorkerCount),
	}
	if err := s.openReplica(ctx); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.replica.Load().Close()) }()
	return s.serve(ctx, configuration, credentials)
}

func (s *server) serve(ctx context.Context, configuration config.Server, credentials *pki.Credentials) error {
	keyring := datagram.LoadKeyring(filepath.Join(configuration.DataDirectory, datagram.KeyFileName), credentials)
	saveWarnings := rate.Sometimes{Interval: time.Hour}
	var rotationMutex sync.Mutex
	rotateCookieKeys := func() {
		rotationMutex.Lock()
		defer rotationMutex.Unlock()
		identity, publicKey := credentials.GetIdentityAndKey()
		if err := keyring.Rotate(time.Now(), identity, publicKey, s.isRevoked); err != nil {
			saveWarnings.Do(func() {
				s.logger.Warn("cannot save the cookie keys, so each client needs a handshake after a restart", "error", err)
			})
		}
	}
	rotateCookieKeys()
	// Revoking a certificate discards only the cookies issued under it, so its cookie key must not seal those of the next one.
	rotateAfterReload := func() {
		if keyring.GetCurrentKey().Server.Serial != credentials.Identity().Serial {
			rotateCookieKeys()
		}
	}
	netListener, packetConn, err := transportserver.Listen(ctx, configuration.Listen)
	if err != nil {
		return err
	}
	coreCount := runtime.GOMAXPROCS(0)
	handler := transportserver.Handler(s.handleRequest)
	if s.options.WrapHandler != nil {
		handler = s.options.WrapHandler(handler)
	}
	spoolFileCount := min(spool.MaxFileCount, transportserver.GetDescriptorLimit()/16) // A low limit leaves a small reserve.
	s.listener = transportserver.NewListener(netListener, transportserver.ListenerOptions{
		TLSConfig:        credentials.NewServerTLSConfig(s.isRevoked),
		Handler:          handler,
		PacketConn:       packetConn,
		Keyring:          keyring,
		MaxReceiverCount: coreCount,
		OnGrant:          rotateAfterReload,
		PrefetchRecords:  func(records []wire.RecordID) { s.replica.Load().PrefetchRecords(records) },
		OnBatchEnd:       s.requestSync,
		IsRejected:       func(client pki.Identity) bool { return s.isRevoked(client) || client.CheckValidity(time.Now()) != nil },
		Logger:           s.logger,
		Spool:            spool.New(configuration.DataDirectory, spoolFileCount, func() int64 { return s.replica.Load().GetSpareBytes() }),
		IsStoreBudgetLow: func() bool { return s.replica.Load().IsStoreBudgetLow() },
	})
	s.diskReads.afterRead = s.listener.FinishDiskRead
	defer s.diskReads.workers.Wait()
	if s.options.OwnsProcess {
		s.processors = &processorLimit{setExtraCount: setExtraProcessorCount}
		defer setExtraProcessorCount(0)
	}
	s.logger.Info("listening", "address", netListener.Addr(), "epoch", s.replica.Load().Map().Epoch)
	if s.options.OnListen != nil {
		s.options.OnListen(netListener.Addr())
	}

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.listener.Serve(ctx) })
	checkReady := func() error { return errors.Join(credentials.CheckUsable(time.Now(), s.isRevoked), s.checkReplica()) }
	group.Go(func() error { return monitor.Serve(ctx, configuration.MonitorListen, s.metrics.registry, checkReady) })
	group.Go(func() error { credentials.WatchFiles(ctx, s.logger); return nil })
	group.Go(func() error { s.runStorage(ctx); return nil })
	group.Go(func() error {
		for clock.Sleep(ctx, connectionCheckInterval) {
			s.checkConnections()
			rotateCookieKeys()
		}
		return nil
	})
	if s.options.OwnsProcess && os.Getenv("GOGC") == "" {
		group.Go(func() error { tuneCollector(ctx); return nil })
	}
	return group.Wait()
}

func (s *server) handleRequest(client transportserver.Responder, request *wire.Request) {
	current := s.replica.Load()
	peer := client.Identity()
	principal := access.Principal{ID: peer.ID, Role: s.gate.getEffectiveRole(current, peer, request)}
	switch {
	case request.Kind == wire.KindEndorse || request.Kind == wire.KindAdmit:
		client.Respond(s.gate.handleRequest(current, peer, request))
	case request.Kind == wire.KindStatus && peer.Role == pki.RoleRepair && principal.Role != peer.Role:
		current.Handle(clock.Now(), principal, request, admissionNotifier{client})
	case request.Control != nil && len(request.Control.SignedRevocations) > 0:
		revocations := current.Revocations()
		current.Handle(clock.Now(), principal, request, client)
		if current.Revocations() != revocations {
			s.checkConnections()
		}
	case (request.Kind == wire.KindReadJournal || request.Kind == wire.KindFollowJournal) && access.IsAuthorized(principal, request):
		client.Respond(s.journal.AnswerRequest(clock.Now(), wire.ArchiveName{ID: peer.ID, Site: peer.Site}, request))
	default:
		current.Handle(clock.Now(), principal, request, s.journal.RecordRequest(principal, request, client))
	}
}

func (s *server) isRevoked(client pki.Identity) bool {
	return s.replica.Load().Revocations().IsRevoked(client)
}

func (s *server) checkConnections() {
	if count := s.listener.CheckConnections(); count > 0 {
		s.logger.Warn("closed connections whose certificates are revoked or expired", "count", count)
	}
}

// checkReplica returns nil only if every partition is active and accepts writes.
func (s *server) checkReplica() error {
	current := s.replica.Load()
	if err := current.Err(); err != nil {
		return fmt.Errorf("storage failed: %w", err)
	}
	if current.HasStorageFailed() {
		return errors.New("the disk does not finish its reads or syncs in time")
	}
	if status := current.Status(); status.RecoveringCount+status.IncompleteCount > 0 {
		return fmt.Errorf("%d partitions are recovering and %d are incomplete; a repair agent activates them", status.RecoveringCount, status.IncompleteCount)
	}
	if count := current.CountFloorlessPartitions(); count > 0 {
		return fmt.Errorf("%d partitions answer only reads; a repair agent sets their floors once it reaches a write quorum", count)
	}
	return nil
}
