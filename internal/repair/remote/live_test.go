package remote

import (
	"testing"
	"testing/synctest"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/rpc"
)

// slowNetwork delivers the replies of server at the speed of its link, as a connection does while they make progress.
type slowNetwork struct {
	Network
	server *mockEnvironment
}

type idleLink struct{ rpc.Link }

func (idleLink) Flush() {}

func (n slowNetwork) Enqueue(server cluster.Server, request *wire.Request, callback func(*wire.Reply, error)) (*rpc.Peer, error) {
	n.server.Send(server, request, time.Hour, func(reply *wire.Reply, err error) {
		time.AfterFunc(time.Duration(len(reply.Control.SignedRevocations))*n.server.timePerByte, func() { callback(reply, err) })
	})
	return &rpc.Peer{Link: idleLink{}}, nil
}

// keys8-2: the first poll must not wait for the download, because a liar could prolong it.
func TestHostWithASmallListDownloadsALargeOneOverASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newMockEnvironment(t, signList(t, 1, 0, 1), signList(t, 2, 12000, 1, 2))
		env := NewLiveEnvironment(t.Context(), slowNetwork{server: server}, server.store)
		defer env.Close()
		caller := NewCaller(env)
		pollServer := func() (err error) {
			env.RunTask(func() { _, err = caller.PollServer(server.store.Map().Servers[0]) })
			return err
		}
		startedAt := time.Now()
		if err := pollServer(); err == nil || time.Since(startedAt) > CallTimeout {
			t.Fatalf("the first poll returned %v after %v, expected an error within %v", err, time.Since(startedAt), CallTimeout)
		}
		time.Sleep(time.Duration(len(server.serverList.Signed())) * server.timePerByte)
		if err := pollServer(); err != nil || server.store.Revocations().GetVersion() != 2 {
			t.Errorf("the next poll returned %v with list version %d, expected nil and 2", err, server.store.Revocations().GetVersion())
		}
	})
}
