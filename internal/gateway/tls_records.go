package gateway

import (
	"encoding/binary"
	"net"
)

// tlsHeaderBytes is the size of a TLS record's header, whose last two bytes are the length of the payload.
const tlsHeaderBytes = 5

// tlsRecordListener accepts tlsRecordSockets.
type tlsRecordListener struct{ *net.TCPListener }

func (l tlsRecordListener) Accept() (net.Conn, error) {
	socket, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return &tlsRecordSocket{TCPConn: socket}, nil
}

// tlsRecordSocket never reads past the end of a TLS record. When crypto/tls has read part of the next
// record, it doubles its input buffer, which it keeps as long as the connection and no limit counts.
type tlsRecordSocket struct {
	*net.TCPConn
	header             [tlsHeaderBytes]byte
	readHeaderBytes    int
	unreadPayloadBytes int
}

func (s *tlsRecordSocket) Read(buffer []byte) (int, error) {
	if s.unreadPayloadBytes > 0 {
		byteCount, err := s.TCPConn.Read(buffer[:min(len(buffer), s.unreadPayloadBytes)])
		s.unreadPayloadBytes -= byteCount
		return byteCount, err
	}
	byteCount, err := s.TCPConn.Read(buffer[:min(len(buffer), tlsHeaderBytes-s.readHeaderBytes)])
	s.readHeaderBytes += copy(s.header[s.readHeaderBytes:], buffer[:byteCount])
	if s.readHeaderBytes == tlsHeaderBytes {
		s.readHeaderBytes, s.unreadPayloadBytes = 0, int(binary.BigEndian.Uint16(s.header[tlsHeaderBytes-2:]))
	}
	return byteCount, err
}
