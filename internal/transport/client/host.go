package client

import (
	"bytes"
	"context"
	"encoding/gob"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/transport/udp"
	"pickett.example/maskstore/internal/util/atomicfile"
	"pickett.example/maskstore/internal/util/clock"
)

const (
	socketBufferBytes = 2 << 20
	// stateFilePurpose holds the file's version. A file of another version does not open.
	stateFilePurpose = "maskstore cookies 1"
)

// HostOptions configures a Host. The first three fields are required.
type HostOptions struct {
	Credentials *pki.Credentials
	IsRevoked   func(pki.Identity) bool
	Thresholds  quorum.Thresholds
	// Dialer supplies connections. If it is nil, the Host dials TCP without keepalive.
	Dialer func(ctx context.Context, network, address string) (net.Conn, error)
	// PacketConn is the socket for datagrams, which the Host owns. If it is nil, the Host uses only TLS.
	PacketConn net.PacketConn
	// StateFile keeps the cookies between runs. It may be empty. It is sealed with a key that derives from
	// the client's private key, because whoever could read or write it could forge the replies of every server.
	StateFile string
}

// Host is a Client in a real process, and its Environment.
type Host struct {
	*Client
	clock.System
	options    HostOptions
	socket     *udp.Socket // nil without a PacketConn
	goroutines sync.WaitGroup
	tlsConfigs sync.Map // by server ID; each holds the ticket that resumes its server's session
	lookups    context.Context
	endLookups context.CancelFunc

	stalledBytes atomic.Int64 // the total of its connections
	sentBytes    atomic.Int64 // see tlsconn.Conn.SharedBytes
	slowUploadAt atomic.Int64 // see slowUploadMemory
}

// Open returns a Host that has loaded its cookies and contacted no server.
func Open(options HostOptions) *Host {
	h := &Host{options: options}
	h.lookups, h.endLookups = context.WithCancel(context.Background())
	h.Client = New(h, Options{
		GetIdentity: options.Credentials.Identity, IsRevoked: options.IsRevoked,
		Thresholds: options.Thresholds, HasSocket: options.PacketConn != nil,
	})
	if h.HasSocket {
		h.socket = udp.NewSocket(options.PacketConn, socketBufferBytes)
		h.LoadRoutes(h.readStateFile())
		h.Go(func() { h.socket.Receive(h.HandleDatagram, h.EndBatch) })
	}
	return h
}

// Close closes the socket and saves the state. The caller has closed the links.
func (h *Host) Close() error {
	h.mutex.Lock()
	h.isClosed = true
	h.mutex.Unlock()
	h.endLookups()
	if h.HasSocket {
		h.transmissions.Wait() // The goroutine that has completed a write may still be sending its Commits.
		h.socket.Close()
	}
	h.goroutines.Wait()
	return h.SaveState()
}

// GetUptime implements Environment, like the next five methods.
func (*Host) GetUptime() time.Duration { return clock.GetUptime() }

//revive:disable:exported

func (*Host) GetWallTime() time.Duration { return time.Duration(time.Now().UnixNano()) }
func (*Host) Random() uint64             { return rand.Uint64() }
func (h *Host) Go(task func())           { h.goroutines.Go(task) }
func (h *Host) Send(batch *udp.Batch)    { h.socket.Send(batch) }

func (h *Host) LookUp(address string, done func([]netip.AddrPort)) {
	if _, err := netip.ParseAddrPort(address); err != nil {
		h.Go(func() { done(resolve(h.lookups, address)) })
	}
}

//revive:enable:exported

// resolve returns nil if the lookup fails.
func resolve(ctx context.Context, address string) (addresses []netip.AddrPort) {
	host, portText, _ := net.SplitHostPort(address)
	port, _ := strconv.ParseUint(portText, 10, 16)
	found, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	for _, ip := range found {
		addresses = append(addresses, udp.NormalizeAddress(netip.AddrPortFrom(ip, uint16(port))))
	}
	return addresses
}

// readStateFile treats a file that it cannot read as empty, because the file is a cache.
func (h *Host) readStateFile() (routes []SavedRoute) {
	data, err := os.ReadFile(h.options.StateFile)
	if err == nil {
		data, err = h.options.Credentials.NewFileCipher(stateFilePurpose).Open(nil, nil, data, nil)
	}
	if err != nil || gob.NewDecoder(bytes.NewReader(data)).Decode(&routes) != nil {
		return nil
	}
	return routes
}

// SaveState replaces the state file if it is out of date. It keeps the cookies that other processes have saved
// for further servers. Of two processes that save at once, one's new cookies are lost, which costs handshakes.
func (h *Host) SaveState() error {
	h.mutex.Lock()
	isDue := h.isDirty && h.HasSocket && h.options.StateFile != ""
	h.isDirty = false
	h.mutex.Unlock()
	if !isDue {
		return nil
	}
	routes := h.ExportRoutes()
	for _, saved := range h.readStateFile() {
		isKnown := slices.ContainsFunc(routes, func(own SavedRoute) bool { return getKey(own.Server) == getKey(saved.Server) })
		if !isKnown && saved.Grant != nil && h.isGrantValid(saved.Grant) {
			routes = append(routes, saved)
		}
	}
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(routes); err != nil {
		return err
	}
	if err := atomicfile.CreateDirectory(filepath.Dir(h.options.StateFile), 0o700); err != nil {
		return err
	}
	sealed := h.options.Credentials.NewFileCipher(stateFilePurpose).Seal(nil, nil, encoded.Bytes(), nil)
	atomicfile.RemoveTemporaryFiles(h.options.StateFile, time.Hour) // Other processes write StateFile without a lock.
	return atomicfile.Write(h.options.StateFile, sealed, 0o600)
}
