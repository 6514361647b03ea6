package client

import (
	"errors"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/rpc"
)

func TestOversizedReplyIsRefusedBeforeItsTransfer(t *testing.T) {
	// respond ignores the request's limit on the value, as a Byzantine server may.
	for valueChoice, expected := range map[wire.ValueChoice]string{wire.ValuePending: "said to exceed", wire.ValueHighest: "frame has"} {
		t.Run(expected, func(t *testing.T) {
			f, read := newDatagramFixture(t, respond), newRead(wire.MaxStoredBytes)
			read.ValueChoice, read.SmallValueOnly = valueChoice, true
			if _, err := exchange(t, f.peer, read); !errors.Is(err, rpc.ErrMalformedReply) || !strings.Contains(err.Error(), expected) {
				t.Errorf("error with ValueChoice %d is %v, expected a malformed reply with %q", valueChoice, err, expected)
			}
		})
	}
}
