package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/transport/tlsconn"
	"pickett.example/maskstore/internal/util/clock"
)

// retirementTime is how long after the last deadline of its requests a retired connection may still deliver replies.
const retirementTime = 2 * time.Minute

// tlsConnection implements Connection for a Host.
type tlsConnection struct {
	tlsconn.Conn
	host       *Host
	server     cluster.Server
	handler    ConnectionHandler
	cancelDial context.CancelFunc
	// ownSerial is that of this host's certificate at the dial. Another certificate retires the connection,
	// because a restarted server counts only endorsements of the certificate that it sees itself.
	ownSerial string

	// Owned by the reading goroutine.
	batchTime time.Duration // when the current read returned
	hasGrant  bool
	input     InputBudget

	requestCount         atomic.Uint64
	replyLimit           atomic.Int32 // the highest of the requests since all were last answered
	unansweredCount      atomic.Int64 // includes requests that expired, so it may stay above 0
	isRetired            atomic.Bool  // written under mutex
	stalledBytes         atomic.Int64 // the unsent bytes if the last pollUpload saw no progress, and otherwise 0
	undeliveredSince     atomic.Int64 // 0 unless the latest calls of pollUpload saw retransmissions and no progress
	slowStallAt          atomic.Int64 // the latest such call while the link counted as slow
	backoffTimeout       atomic.Int64 // RetransmissionState.Timeout at the last pollUpload
	backedOffAt          atomic.Int64 // the pollUpload that first saw it in this stall
	wasUploadSlow        atomic.Bool  // at the last pollUpload
	isUploadWatched      atomic.Bool
	hasLargePartialFrame atomic.Bool
	partialReply         atomic.Pointer[partialReply] // see checkDownload

	mutex           sync.Mutex
	serverClock     rpc.ServerClock
	lastSendAt      time.Duration
	lastDeadline    time.Duration
	firstID, lastID uint64 // of the requests that were queued; 0 if there were none
	followUpLimit   int32  // replyLimit never falls below it
	retirementTimer *time.Timer
}

// Dial implements Environment.
func (h *Host) Dial(server cluster.Server, handler ConnectionHandler) Connection {
	ctx, cancel := context.WithTimeout(context.Background(), tlsconn.HandshakeTimeout)
	t := &tlsConnection{host: h, server: server, handler: handler, cancelDial: cancel, lastSendAt: clock.Now()}
	t.ownSerial = h.options.Credentials.Identity().Serial
	t.Initialize(t)
	t.MaxWriteBytes, t.SharedBytes = maxWriteBytes, &h.sentBytes
	t.requestCount.Store(1)
	t.Enqueue(0, 0, func(queue []byte) []byte { return control.AppendFrame(queue, control.KindGrant, nil) })
	h.Go(func() { t.connect(ctx) })
	return t
}

func (t *tlsConnection) connect(ctx context.Context) {
	dial, dialedAt := t.host.options.Dialer, clock.Now()
	if dial == nil {
		dial = (&net.Dialer{KeepAlive: -1}).DialContext
	}
	conn, err := dial(ctx, "tcp", t.server.Address)
	if err != nil {
		// The dial's own timer may fire before that of ctx.
		t.finish(t.Fail(err), ctx.Err() == nil && !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, os.ErrDeadlineExceeded))
		return
	}
	t.SetConn(conn)
	roundTrip := clock.Now() - dialedAt
	err = t.Handshake(conn, tls.Client, t.host.getTLSConfig(t.server.ID))
	if err != nil {
		t.finish(fmt.Errorf("TLS handshake: %w", t.Fail(err)), false)
		return
	}
	t.handler.HandleConnect(t.Session.Identity, t.Session.Revision, roundTrip)
	t.Start()
	t.host.Go(func() { t.finish(t.ReadFrames(), false) }) // The handshake has grown this goroutine's stack.
}

func (h *Host) getTLSConfig(serverID string) *tls.Config {
	newConfig := tlsconn.ConfigureTLS(h.options.Credentials.NewClientTLSConfig(serverID, pki.RoleServer, h.IsRevoked))
	config, _ := h.tlsConfigs.LoadOrStore(serverID, newConfig)
	return config.(*tls.Config)
}

// expectReply counts request as unanswered, and updates the limit of a frame's size. The caller holds t.mutex.
func (t *tlsConnection) expectReply(request *wire.Request) {
	limit := int32(request.GetReplyLimit())
	if request.Kind == wire.KindTicket { // Its follow-up may carry announcements, and may arrive at any later time.
		t.followUpLimit = max(t.followUpLimit, limit)
	}
	t.expectReplies(1, limit)
}

// expectReplies is expectReply for count requests whose replies have at most limit bytes.
func (t *tlsConnection) expectReplies(count int, limit int32) {
	if isOnly := t.unansweredCount.Add(int64(count)) == int64(count); isOnly || limit > t.replyLimit.Load() {
		t.replyLimit.Store(max(limit, t.followUpLimit))
	}
}

// admitLocked records the requests from attempt.ID to lastID, unless it returns why the connection cannot take them.
func (t *tlsConnection) admitLocked(attempt rpc.Attempt, lastID uint64) error {
	now := attempt.QueuedAt
	hasOldCertificate := t.ownSerial != t.host.options.Credentials.Identity().Serial
	if t.isRetired.Load() || hasOldCertificate || now-t.lastSendAt >= tlsconn.MaxIdleTime || t.Session.NeedsRenewal(now) {
		return ErrRetired
	}
	if t.GetUnsentBytes() >= maxUnsentBytes {
		return errTooManyBytes
	}
	if t.stalledBytes.Load() > 0 && t.host.stalledBytes.Load() > maxStalledBytes {
		return errStalled
	}
	t.lastSendAt, t.lastDeadline = max(t.lastSendAt, now), max(t.lastDeadline, attempt.Deadline)
	t.firstID, t.lastID = min(cmp.Or(t.firstID, attempt.ID), attempt.ID), max(t.lastID, lastID)
	return nil
}

func (t *tlsConnection) Send(request *wire.Request, attempt rpc.Attempt) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := t.admitLocked(attempt, attempt.ID); err != nil {
		return err
	}
	if len(request.Value) > wire.MaxSmallValueBytes && t.GetLagBytes() > maxLagBytes {
		return errLagging
	}
	numbered := *request
	numbered.ID, numbered.QueueingDelay = attempt.ID, attempt.QueueingDelay
	numbered.Deadline = t.serverClock.ConvertDeadline(attempt.Deadline)
	if request.Kind != wire.KindCommit {
		t.expectReply(request)
	}
	t.requestCount.Add(1)
	t.Enqueue(attempt.ID, attempt.Deadline, func(queue []byte) []byte { return wire.AppendRequest(queue, &numbered) })
	if request.Kind == wire.KindStore {
		t.watchUpload()
	}
	return nil
}

func (t *tlsConnection) Retire() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isRetired.Swap(true) {
		return
	}
	t.retirementTimer = time.AfterFunc(max(t.lastDeadline-t.lastSendAt, 0)+retirementTime, t.endRetirement)
	if t.Flush(); t.unansweredCount.Load() <= 0 {
		t.Drain()
	}
}

// endRetirement spares a connection on which a large reply is arriving. The Peer aborts it if that stalls.
func (t *tlsConnection) endRetirement() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.hasLargePartialFrame.Load() && !t.HasFailed() {
		t.retirementTimer.Reset(retirementTime)
	} else {
		t.Abort(rpc.ErrClosed)
	}
}

func (t *tlsConnection) Drain() { t.DrainAndClose(rpc.ErrClosed) }

func (t *tlsConnection) Abort(err error) {
	_ = t.Fail(err)
	t.cancelDial()
}

func (t *tlsConnection) BeginBatch() { t.batchTime = clock.Now() }

func (t *tlsConnection) EndBatch(ciphertextBytes, recordCount int) {
	partialFrame := t.GetPartialFrame()
	t.input.AddInput(ciphertextBytes, recordCount)
	if t.input.SettleBatch(len(partialFrame)) {
		t.Abort(ErrFlooded)
	}
	t.handler.HandleBatchEnd()
	_, frameBytes, _ := wire.SplitFrame(partialFrame)
	t.handler.HandleInput(t.batchTime, ciphertextBytes, frameBytes)
	t.hasLargePartialFrame.Store(frameBytes > rpc.MaxSmallBytes)
	if frameBytes > rpc.MaxSmallBytes {
		// The header suffices to refuse a frame, before its megabytes delay the other servers' replies.
		if limit := int(t.replyLimit.Load()); frameBytes > limit {
			t.Abort(fmt.Errorf("%w: frame has %d bytes, expected at most %d", wire.ErrMalformed, frameBytes, limit))
		}
		t.handler.HandleProgress(t.batchTime, len(partialFrame))
	}
	t.checkDownload(partialFrame, frameBytes)
	if t.isRetired.Load() && t.unansweredCount.Load() <= 0 {
		t.Drain()
	}
}

func (t *tlsConnection) PrefetchFrames(frames []byte, messages *tlsconn.Messages) {
	if ids := wire.PeekIDs(messages.IDs[:0], frames); len(ids) > 1 {
		t.handler.PrefetchCalls(ids)
	}
}

func (t *tlsConnection) HandleFrame(body []byte, messages *tlsconn.Messages) error {
	if len(body) == 1 && body[0] == control.KindIdle {
		return tlsconn.ErrIdle
	}
	if body[0] == control.KindGrant && !t.hasGrant {
		return t.handleGrantFrame(body[1:])
	}
	if serverTime, isMatch := control.ParseNumberFrame(body, control.KindClock); isMatch {
		t.mutex.Lock()
		t.serverClock.AddTimestamp(t.batchTime, time.Duration(serverTime))
		t.mutex.Unlock()
		t.input.AddFrame(len(body), false, false, t.requestCount.Load())
		t.handler.HandleProgress(t.batchTime, 0)
		return nil
	}
	if id, cutoff, isMatch := control.ParseBusyFrame(body); isMatch {
		t.unansweredCount.Add(-1)
		t.input.AddFrame(len(body), false, false, t.requestCount.Load())
		t.handler.HandleRefusal(t.batchTime, id, cutoff)
		return nil
	}
	if t.handler.HoldReply(t.batchTime, body) {
		t.unansweredCount.Add(-1)
		t.input.AddFrame(len(body), false, false, t.requestCount.Load())
		return nil
	}
	if err := wire.DecodeReply(body, &messages.Reply); err != nil {
		return err
	}
	isFollowUp := messages.Reply.Kind == wire.KindFollowUp
	if !isFollowUp {
		t.unansweredCount.Add(-1)
	}
	isExpected := t.handler.HandleReply(t.batchTime, &messages.Reply)
	t.input.AddFrame(len(body), isExpected, isFollowUp, t.requestCount.Load())
	return nil
}

func (t *tlsConnection) handleGrantFrame(fields []byte) error {
	t.hasGrant = true
	t.input.AddFrame(len(fields), true, false, t.requestCount.Load())
	if len(fields) == 0 || !t.host.HasSocket {
		t.handler.HandleGrant(nil, datagram.Keys{}, netip.AddrPort{})
		return nil
	}
	issued, err := control.ParseGrant(fields)
	if err != nil {
		return err
	}
	keys, err := datagram.ExportKeys(t.Session.GetState(), issued.Context[:])
	if err != nil {
		return err
	}
	address := t.server.Address
	if t.host.options.Dialer == nil { // The connection of a Dialer may end at a proxy.
		address = t.NetConn.RemoteAddr().String()
	}
	// Without an address, the probes of the zero address fail.
	t.handler.HandleGrant(&issued, keys, append(resolve(t.host.lookups, address), netip.AddrPort{})[0])
	return nil
}

// finish follows the connection's failure.
func (t *tlsConnection) finish(err error, isRefused bool) {
	t.cancelDial()
	switch {
	case errors.Is(err, wire.ErrMalformed):
		err = fmt.Errorf("%w: %w", rpc.ErrMalformedReply, err)
	case errors.Is(err, io.ErrUnexpectedEOF):
		err = fmt.Errorf("the server closed the connection: %w", err)
	}
	t.mutex.Lock()
	t.isRetired.Store(true)
	if t.retirementTimer != nil {
		t.retirementTimer.Stop()
	}
	firstID, lastID := t.firstID, t.lastID
	t.mutex.Unlock()
	t.handler.HandleClose(err, isRefused, firstID, lastID)
}
