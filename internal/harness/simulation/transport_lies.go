package simulation

import (
	"net/netip"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/tlsconn"
)

// transportLie is a Byzantine server's abuse of the transport. The empty one is correct behavior.
type transportLie string

const (
	rejectCookies   transportLie = "reject-cookies"
	ignoreDatagrams transportLie = "ignore-datagrams"
	claimOversize   transportLie = "claim-oversize" // over TLS it answers correctly
	claimDelay      transportLie = "claim-delay"    // and then sends no reply
	requestRetry    transportLie = "request-retry"
	replaceCookies  transportLie = "replace-cookies" // with invalid ones, in retry frames
	claimWrongMap   transportLie = "claim-wrong-map"
	claimOverload   transportLie = "claim-overload"
	claimBusy       transportLie = "claim-busy"       // without authentication, and may execute the request all the same
	stallHandshakes transportLie = "stall-handshakes" // and ignores datagrams
	withholdGrants  transportLie = "withhold-grants"  // and rejects cookies
	expireGrants    transportLie = "expire-grants"    // at once, and rejects cookies
	evictClients    transportLie = "evict-clients"    // at each request, and ignores datagrams
)

var transportLies = []transportLie{
	rejectCookies, ignoreDatagrams, claimOversize, claimDelay, requestRetry, replaceCookies,
	claimWrongMap, claimOverload, claimBusy, stallHandshakes, withholdGrants, expireGrants, evictClients,
}

func (e *endpoint) drawLie() transportLie {
	if e.selectLie == nil {
		return ""
	}
	return e.selectLie()
}

// lieAboutDatagram reports whether it has disposed of the datagram.
func (e *endpoint) lieAboutDatagram(data []byte, source netip.AddrPort) bool {
	switch e.drawLie() {
	case rejectCookies, withholdGrants, expireGrants:
		request, _ := datagram.ParsePacket(data)
		e.sendDatagram(datagram.NewRejection(request.ID), source)
	case claimBusy:
		request, _ := datagram.ParsePacket(data)
		e.sendDatagram(datagram.AppendBusyReply(nil, request.ID, 1|wire.SustainedFlag), source)
		if e.server.sim.drawBool(0.5) {
			return false
		}
	case ignoreDatagrams, stallHandshakes, evictClients:
	default:
		return false
	}
	e.server.sim.counts[CountTransportLies]++
	return true
}

// lieAboutRequest reports whether it has disposed of the request.
func (e *endpoint) lieAboutRequest(c *call) bool {
	request, s := c.request, e.server.sim
	if request.Kind == wire.KindCommit {
		return false
	}
	end, isConnection := c.responder.(serverEnd)
	switch lie := e.drawLie(); {
	case lie == claimWrongMap && request.Kind.IsRecordRequest():
		claimed := wire.MapID{Epoch: request.Map.Epoch + 1, Hash: s.random.Uint64()}
		c.Respond(&wire.Reply{Kind: request.Kind, ID: request.ID, Status: wire.StatusWrongMap, Map: claimed})
	case lie == claimOverload:
		c.Respond(&wire.Reply{Kind: request.Kind, ID: request.ID, Status: wire.StatusOverloaded})
	case lie == evictClients && isConnection:
		end.closeWith(tlsconn.ErrIdle)
	case isConnection:
		return false
	case lie == claimOversize:
		e.writeRaw(c.responder, control.AppendNumberFrame(nil, control.KindOversize, request.ID))
	case lie == claimDelay:
		e.writeRaw(c.responder, control.AppendNumberFrame(nil, control.KindDelay, uint64(time.Hour)))
	case lie == requestRetry:
		e.clock.clockOffset += time.Second // The client obeys a retry frame only if it corrects something.
		e.writeRaw(c.responder, control.AppendFrame(nil, control.KindRetry, nil))
	case lie == replaceCookies:
		cookie := make([]byte, 1+s.random.IntN(datagram.MaxCookieBytes))
		e.writeRaw(c.responder, control.AppendFrame(nil, control.KindRetry, cookie))
	default:
		return false
	}
	s.counts[CountTransportLies]++
	return true
}
