package provision

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pickett.example/maskstore/internal/cluster/distribution"
	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/protocol/wire"
)

// listServer is the part of a server that exchanges revocation lists.
type listServer struct {
	list             *revocation.List
	site             string
	delay            time.Duration
	transferredBytes int
}

// runExchange returns the list that the issuer takes for the server's.
func (s *listServer) runExchange(f fixture, offered *revocation.List) *revocation.List {
	f.publisher.CacheList(offered)
	_, list, err := f.publisher.ExchangeLists(f.Context(), func(request *wire.Request) (*wire.Reply, error) {
		time.Sleep(s.delay)
		if request.Control.SignedRevocations != nil {
			update, err := s.list.ParseUpdate(request.Control.SignedRevocations, f.store.PublicKey())
			if err != nil {
				return nil, err
			}
			s.list = s.list.Merge(update)
		}
		reply := distribution.NewReply(request, f.Map(), s.list)
		s.transferredBytes += len(request.Control.SignedRevocations) + len(reply.SignedRevocations)
		return &wire.Reply{Control: reply}, nil
	}, s.site, s.list.GetVersion(), offered)
	if err != nil {
		f.Error(err)
	}
	return list
}

func (f fixture) publishEntries(entries []string) *revocation.List {
	_, err := f.store.PublishRevocations(entries, nil, f.authority.Key())
	f.check(err)
	return f.store.Revocations()
}

func TestExchangeTransfersOnlyNewEntries(t *testing.T) {
	for _, marker := range []string{"id/-/1", "format/compressed"} { // Stored lists have these entries.
		f := newFixture(t)
		server := listServer{list: f.publishEntries(append(newHostEntries(0, 1000, true), marker))}
		f.publisher.CacheList(server.list)
		server.runExchange(f, nil)
		next := f.publishEntries(newHostEntries(1000, 1001, true))
		confirmed := server.runExchange(f, next)
		if server.transferredBytes > 1000 || !bytes.Equal(server.list.Signed(), next.Signed()) || next.CountMissing(confirmed) > 0 {
			t.Errorf("the server has version %d after %d bytes, expected %d after at most 1000", server.list.GetVersion(), server.transferredBytes, next.GetVersion())
		}
	}
}

func TestVersionThatIsACounterIdentifiesNoList(t *testing.T) {
	f := newFixture(t)
	signFork := func(index int) *revocation.List {
		list, err := revocation.SignList(revocation.List{Version: 1 << 50, Serials: newHostEntries(index, index+1, true)}, f.authority.Key())
		f.check(err)
		return list
	}
	server := listServer{list: signFork(0)}
	f.publisher.CacheList(signFork(1))
	if count := server.list.CountMissing(server.runExchange(f, nil)); count > 0 {
		t.Errorf("the result lacks %d of the server's entries", count)
	}
}

func TestUnknownListIsDownloadedOnce(t *testing.T) {
	for _, firstDelay := range []time.Duration{pullTimeout / 4, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			list, startedAt := f.publishEntries(newHostEntries(0, 10, true)), time.Now()
			var first, others sync.WaitGroup
			defer first.Wait()
			first.Go(func() { (&listServer{list: list, delay: firstDelay}).runExchange(f, nil) })
			synctest.Wait()
			var transferredBytes atomic.Int64
			for range 5 {
				others.Go(func() {
					server := listServer{list: list}
					if count := list.CountMissing(server.runExchange(f, nil)); count > 0 {
						t.Errorf("the result lacks %d of the server's entries", count)
					}
					transferredBytes.Add(int64(server.transferredBytes))
				})
			}
			others.Wait()
			if elapsed := time.Since(startedAt); elapsed >= pullTimeout || firstDelay < pullTimeout && transferredBytes.Load() > 0 {
				t.Errorf("beside a download of %v, the other exchanges took %v and %d bytes", firstDelay, elapsed, transferredBytes.Load())
			}
		})
	}
}
