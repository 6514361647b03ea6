package membership

import (
	"fmt"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
)

// CheckNoOutsideCopies returns ErrUnfinishedChange if a server reports records outside its groups. Unlike CheckFinished,
// it finds the copies of a change that another directory has begun, but not those of a server that does not answer.
func CheckNoOutsideCopies(env remote.Environment) error {
	clusterMap := env.Store().Map()
	var holders []cluster.Server
	remote.NewCaller(env).RunFanOut(remote.FanOut{
		Servers: clusterMap.Servers,
		GetRequest: func(int) *wire.Request {
			return &wire.Request{Kind: wire.KindStatus, Map: clusterMap.ID(), AsksOutsideCopies: true}
		},
		HandleReply: func(index int, reply *wire.Reply) {
			// A server with an earlier map deletes its copies when it gets this one.
			if reply != nil && reply.HasOutsideCopies && reply.Map.Epoch >= clusterMap.Epoch {
				holders = append(holders, clusterMap.Servers[index])
			}
		},
	})
	if len(holders) == 0 {
		return env.Err()
	}
	return fmt.Errorf("%w; these servers have records outside their groups, and are faulty if that remains afterwards: %s",
		ErrUnfinishedChange, FormatServers(holders))
}
