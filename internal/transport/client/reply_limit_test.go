package client

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// 0.6 core-7
func TestReplyLimitCoversTheFollowUpOfAnAnsweredRequest(t *testing.T) {
	var connection tlsConnection
	collect := &wire.Request{Kind: wire.KindTicket, Window: time.Second, Ticket: &wire.TicketRequest{Action: wire.TicketCollect}}
	for _, request := range []*wire.Request{newRead(1), collect, newStore(1)} {
		connection.expectReply(request)
		connection.unansweredCount.Add(-1)
	}
	if limit := int(connection.replyLimit.Load()); limit != collect.GetReplyLimit() {
		t.Errorf("the limit is %d bytes, expected %d", limit, collect.GetReplyLimit())
	}
}
