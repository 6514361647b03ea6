package network

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"
)

const (
	receiveBufferBytes = 2048 // above any datagram that fits in an MTU of 1,500 bytes
	// maxReceivedCount plays the role of a socket's receive buffer: above it, datagrams are lost.
	maxReceivedCount = 512
)

// PacketListener has the type of maskstore.Config.ListenPacket.
type PacketListener = func(ctx context.Context) (net.PacketConn, error)

type datagram struct {
	data   []byte
	source net.Addr
}

// socket applies the links' conditions to a client's datagrams. Like connection, it delays requests
// by the whole round trip. It does not support read deadlines.
type socket struct {
	net.PacketConn
	network  *Network
	client   int
	received chan datagram
	closed   chan struct{}
}

// NewPacketListener returns the function that opens the UDP socket of the client with the given index.
func (n *Network) NewPacketListener(client int) PacketListener {
	return func(ctx context.Context) (net.PacketConn, error) {
		conn, err := listenUDP(ctx)
		if err != nil {
			return nil, err
		}
		// A burst must reach the emulated queue. The kernel caps the size, and reports no error for that.
		if err := conn.(*net.UDPConn).SetReadBuffer(maxReceivedCount * receiveBufferBytes); err != nil {
			return nil, errors.Join(err, conn.Close())
		}
		s := &socket{PacketConn: conn, network: n, client: client, received: make(chan datagram, maxReceivedCount), closed: make(chan struct{})}
		go s.receiveDatagrams()
		return s, nil
	}
}

func listenUDP(ctx context.Context) (net.PacketConn, error) {
	return new(net.ListenConfig).ListenPacket(ctx, "udp", ":0")
}

// resolveServers omits a server whose name does not resolve, because no client can reach it.
func (n *Network) resolveServers() map[netip.AddrPort]int {
	indexes := map[netip.AddrPort]int{}
	for index, server := range n.servers {
		if address, err := net.ResolveUDPAddr("udp", server.Address); err == nil {
			indexes[normalizeAddress(address)] = index
		}
	}
	return indexes
}

func normalizeAddress(address net.Addr) netip.AddrPort {
	endpoint := address.(*net.UDPAddr).AddrPort()
	return netip.AddrPortFrom(endpoint.Addr().Unmap(), endpoint.Port())
}

func (s *socket) WriteTo(data []byte, address net.Addr) (int, error) {
	endpoint := normalizeAddress(address)
	server, ok := s.network.getIndexByEndpoint()[endpoint]
	if !ok {
		return 0, newUnknownAddressError(address.String())
	}
	link := &s.network.links[server]
	if condition := link.state.Load(); !condition.CutsRequests && !condition.dropsDatagram(condition.BlocksUDPRequests, len(data)) {
		queue, delay := &s.network.getQueues(s.client, server).requests, s.network.GetRoundTrip(s.client, server)
		s.network.transmit(&condition.Condition, data, queue, delay+condition.Delay, func(data []byte) {
			_, _ = s.PacketConn.WriteTo(data, net.UDPAddrFromAddrPort(endpoint)) // An error is one more lost datagram.
		})
	}
	return len(data), nil
}

func (s *socket) receiveDatagrams() {
	defer close(s.closed)
	buffer := make([]byte, receiveBufferBytes)
	for {
		byteCount, source, err := s.PacketConn.ReadFrom(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			continue
		}
		server, ok := s.network.getIndexByEndpoint()[normalizeAddress(source)]
		if !ok {
			continue
		}
		link := &s.network.links[server]
		if condition := link.state.Load(); !condition.CutsReplies && !condition.dropsDatagram(condition.BlocksUDPReplies, byteCount) {
			queue := &s.network.getQueues(s.client, server).replies
			s.network.transmit(&condition.Condition, buffer[:byteCount], queue, 0, func(data []byte) {
				select {
				case s.received <- datagram{data, source}:
				default:
				}
			})
		}
	}
}

func (s *socket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	select {
	case next := <-s.received:
		return copy(buffer, next.data), next.source, nil
	case <-s.closed:
		return 0, nil, net.ErrClosed
	}
}

func (c *Condition) dropsDatagram(isBlocked bool, byteCount int) bool {
	return (isBlocked && byteCount > c.MaxUnblockedBytes) || rand.Float64() < max(c.LossShare, c.UDPLossShare)
}

// transmit passes a copy of data to deliver after delay and the wait in queue. It uses the runtime's
// timers, which cost no system call or descriptor, but are up to 1 ms late in an idle process.
func (n *Network) transmit(c *Condition, data []byte, queue *bottleneck, delay time.Duration, deliver func([]byte)) {
	data = bytes.Clone(data)
	copyCount := 1
	if rand.Float64() < c.DuplicateShare {
		copyCount++
	}
	for range copyCount {
		offset, isAccepted := queue.enqueueDatagram(len(data), n.options.QueueBytes)
		if !isAccepted {
			n.droppedDatagramCount.Add(1)
			continue
		}
		total := delay + c.getTransferTime(len(data)) + c.drawReorderDelay()
		if wait := queue.getWait(offset); wait > minBottleneckWait {
			total += wait
		}
		if total == 0 {
			deliver(data)
		} else {
			time.AfterFunc(total, func() { deliver(data) })
		}
	}
}

// ListenBehindFirewall is a PacketListener whose datagrams are all lost, without any error.
func ListenBehindFirewall(ctx context.Context) (net.PacketConn, error) {
	conn, err := listenUDP(ctx)
	if err != nil {
		return nil, err
	}
	return blockedSocket{conn}, nil
}

type blockedSocket struct{ net.PacketConn }

func (blockedSocket) WriteTo(data []byte, _ net.Addr) (int, error) { return len(data), nil }

// RefuseSocket is a PacketListener that fails, so that the client uses only TLS.
func RefuseSocket(context.Context) (net.PacketConn, error) { return nil, errors.ErrUnsupported }
