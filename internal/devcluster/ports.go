package devcluster

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
)

// Reservations come from below Linux's ephemeral range, so that no outgoing
// connection takes the port of a stopped server.
const (
	firstReservablePort = 20000
	portsPerBlock       = 32
	firstLockPort       = firstReservablePort - blockCount
	blockCount          = (32768 - firstReservablePort) / portsPerBlock
)

// PortRange is a range of free loopback TCP and UDP ports that no other PortRange on this machine overlaps.
type PortRange struct {
	First int
	locks []io.Closer
}

// ReservePorts reserves portCount consecutive ports until Release or the end of the process.
// The lock on a block is a UDP socket whose port is firstLockPort plus the block's number.
func ReservePorts(portCount int) (*PortRange, error) {
	candidateCount := blockCount - (portCount-1)/portsPerBlock
	for _, block := range rand.Perm(max(candidateCount, 0)) {
		ports := &PortRange{First: firstReservablePort + block*portsPerBlock}
		if ports.acquire(portCount) == nil {
			return ports, nil
		}
		ports.Release()
	}
	return nil, fmt.Errorf("found no %d consecutive free ports from %d to 32767", portCount, firstReservablePort)
}

func (r *PortRange) acquire(portCount int) error {
	for offset := 0; offset < portCount; offset += portsPerBlock {
		lock, err := net.ListenPacket("udp", formatAddress(firstLockPort+(r.First+offset-firstReservablePort)/portsPerBlock))
		if err != nil {
			return err
		}
		r.locks = append(r.locks, lock)
	}
	return checkPortsAreFree(r.First, portCount)
}

// Release ends the reservation. It does nothing on a nil range.
func (r *PortRange) Release() {
	if r == nil {
		return
	}
	for _, lock := range r.locks {
		lock.Close()
	}
	r.locks = nil
}

func checkPortsAreFree(firstPort, portCount int) error {
	for offset := range portCount {
		if err := checkAddressIsFree(formatAddress(firstPort + offset)); err != nil {
			return err
		}
	}
	return nil
}

func checkAddressIsFree(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	defer listener.Close()
	conn, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	return conn.Close()
}

func formatAddress(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }
