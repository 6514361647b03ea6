package agent

import (
	"errors"
	"testing"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestRestartedServerIsNoSourceBeforeItsDiskIsChecked(t *testing.T) {
	const checkedBootID = 1
	server := cluster.Server{ID: "s1"}
	a := &Agent{watches: map[string]*watch{server.ID: {checkedBootID: checkedBootID}}}
	for _, kind := range []wire.Kind{wire.KindSummarize, wire.KindSketch, wire.KindList} {
		for bootID, expected := range map[uint64]error{checkedBootID: nil, checkedBootID + 1: errUncheckedDisk} {
			reply := &wire.Reply{Kind: kind, State: wire.StateRecovering, Control: &wire.ControlReply{BootID: bootID}}
			if err := a.checkSource(server, reply); !errors.Is(err, expected) {
				t.Errorf("%v with boot ID %d: the error is %v, expected %v", kind, bootID, err, expected)
			}
		}
	}
}
