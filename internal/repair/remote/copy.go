package remote

import (
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Copy is a version with the bytes that its digests name.
type Copy struct {
	Version      wire.Version
	Value, Table []byte
}

// NewCopy returns the Copy in the result of a read.
func NewCopy(result register.ReadResult) Copy {
	return Copy{Version: result.Version, Value: result.Value, Table: result.Table}
}

// NewStoreRequest returns a Store under clusterMap.
func NewStoreRequest(clusterMap *cluster.Map, record wire.RecordID, stored Copy) *wire.Request {
	return &wire.Request{
		Kind: wire.KindStore, Map: clusterMap.ID(), Record: record,
		Version: stored.Version, Value: stored.Value, Table: stored.Table,
	}
}

// NewInstallRequest returns the request that copies a stable version to a server, whatever the server has promised.
func NewInstallRequest(clusterMap *cluster.Map, record wire.RecordID, stable Copy) *wire.Request {
	request := NewStoreRequest(clusterMap, record, stable)
	request.Kind = wire.KindInstall
	return request
}

// FetchCopy returns the verified bytes of version, from the first of servers that supplies them.
func (c *Caller) FetchCopy(
	clusterMap *cluster.Map, servers []cluster.Server, record wire.RecordID, version wire.Version,
) (fetched Copy, isFound bool) {
	request := wire.Request{
		Kind: wire.KindFetch, Map: clusterMap.ID(), Record: record,
		Versions: []wire.Version{version}, ValueChoice: wire.ValueHighest,
	}
	if version.HasTable() {
		request.TableChoice = wire.TableAny
	}
	c.RunFanOut(FanOut{
		Servers:    servers,
		GetRequest: func(int) *wire.Request { return new(request) },
		HandleReply: func(_ int, reply *wire.Reply) {
			if isFound || reply == nil || reply.ValueVersion != version {
				return
			}
			if isFound = version.MatchesValue(reply.Value) && version.MatchesTable(reply.Table); isFound {
				fetched = Copy{Version: version, Value: reply.Value, Table: reply.Table}
			}
		},
		IsComplete: func() bool { return isFound },
	})
	return fetched, isFound
}
