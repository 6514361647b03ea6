package server

import (
	"bytes"
	"crypto/tls"
	"io"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/admission"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/tlsconn"
	"pickett.example/maskstore/internal/util/clock"
)

// overloadShedder gives shedder a cutoff among the calls' priorities, which lasts until its next update at endsAt.
func overloadShedder(t *testing.T, shedder *admission.Shedder, endsAt time.Duration) wire.Priority {
	for now := endsAt - 200*time.Millisecond; now < endsAt; now += 50 * time.Millisecond {
		for client := range uint32(100) {
			shedder.RecordSender(client)
		}
		shedder.RecordDelay(admission.ResourceProcessor, 210*time.Millisecond, 1)
		shedder.Update(now, admission.Totals{})
	}
	cutoff := shedder.GetCutoff()
	if cutoff < 2 || cutoff > wire.MaxCallPriority {
		t.Fatalf("the cutoff is %d, expected 2 to %d", cutoff, wire.MaxCallPriority)
	}
	return cutoff
}

func TestOverloadedServerShedsDatagramsBeforeDecryption(t *testing.T) {
	f := newDatagramFixture(func(client Responder, request *wire.Request) {
		client.Respond(&wire.Reply{Kind: request.Kind, ID: request.ID})
	})
	cutoff := overloadShedder(t, &f.server.Shedder, f.Now()+time.Hour)
	for index, test := range []struct {
		priority     wire.Priority
		socketDelay  time.Duration
		expectedType datagram.Type // 0 for no answer
		toldCutoff   wire.Priority
	}{
		{priority: 0, socketDelay: time.Second, expectedType: datagram.TypeReply},
		{priority: cutoff - 1, expectedType: datagram.TypeReply, toldCutoff: cutoff},
		{priority: cutoff, expectedType: datagram.TypeBusy, toldCutoff: cutoff},
		{priority: 1, socketDelay: admission.MaxRefusalDelay, expectedType: datagram.TypeBusy, toldCutoff: 1},
		{priority: 1, socketDelay: time.Second},
		{priority: wire.Priority(1).GetRedundant()},
	} {
		m := f.newMessage(1, byte(index), &wire.Request{Kind: wire.KindRead, ID: 1})
		if m.Priority = test.priority; test.expectedType != datagram.TypeReply {
			m.keys = datagram.Keys{} // A server that tried to decrypt this would reject it.
		}
		f.server.BeginBatch(test.socketDelay, 1)
		f.exchange(m)
		var answer datagram.Packet
		if len(f.sent) > 0 {
			answer, _ = datagram.ParsePacket(f.sent[0])
		}
		if answer.Type != test.expectedType || answer.Cutoff != test.toldCutoff {
			t.Errorf("the answer to %+v has type %d and cutoff %d", test, answer.Type, answer.Cutoff)
		}
	}
}

func TestOverloadedServerShedsOnlyClientsOnConnections(t *testing.T) {
	server := startServer(t)
	dial := func(role pki.Role) (*tls.Conn, error) {
		credentials := must(authority.NewCredentials(pki.Identity{ID: "host-1", Role: role}))
		return tls.Dial("tcp", server.address, tlsconn.ConfigureTLS(credentials.NewClientTLSConfig(serverID, pki.RoleServer, nil)))
	}
	agent := must(dial(pki.RoleRepair)) // It exempts this host's later handshakes from the limit.
	defer agent.NetConn().Close()
	requireReply(t, agent)
	cutoff := overloadShedder(t, &server.Shedder, clock.Now()+time.Hour)
	if now := clock.Now() + time.Minute; !server.Shedder.AdmitHandshake(now) || server.Shedder.AdmitHandshake(now) {
		t.Error("the overloaded server did not admit exactly one of two simultaneous handshakes")
	}
	reply := wire.AppendReply(nil, &wire.Reply{Kind: wire.KindRead, ID: 7})
	for _, test := range []struct {
		role     pki.Role
		priority wire.Priority
		expected []byte
	}{
		{pki.RoleClient, cutoff, control.AppendBusyFrame(nil, 7, cutoff)},
		{pki.RoleClient, cutoff - 1, reply},
		{pki.RoleClient, 0, reply},
		{pki.RoleRepair, cutoff, reply},
		{pki.RoleAdmin, cutoff, reply},
	} {
		conn := must(dial(test.role))
		must(conn.Write(wire.AppendRequest(nil, &wire.Request{Kind: wire.KindRead, ID: 7, Priority: test.priority})))
		actual := make([]byte, len(test.expected))
		if _, err := io.ReadFull(conn, actual); err != nil || !bytes.Equal(actual, test.expected) {
			t.Errorf("role %v with priority %d got %x and the error %v, expected %x", test.role, test.priority, actual, err, test.expected)
		}
		conn.NetConn().Close()
	}
}
