package main

import (
	"cmp"
	"context"
	"strconv"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"pickett.example/maskstore/internal/harness/load"
)

// etcdClient is a load.Client with one connection of its own, to one member.
type etcdClient struct{ client *clientv3.Client }

// connectClient returns a connected client. Consecutive indexes use consecutive members.
func (c *etcdCluster) connectClient(ctx context.Context, index int, options ...grpc.DialOption) (etcdClient, error) {
	tlsConfig, err := c.certificate.ClientConfig()
	if err != nil {
		return etcdClient{}, err
	}
	client, err := clientv3.New(clientv3.Config{
		Context:            ctx,
		Endpoints:          []string{"https://" + c.members[index%memberCount].Address},
		TLS:                tlsConfig,
		DialTimeout:        startTimeout,
		MaxCallSendMsgSize: maxRequestBytes,
		DialOptions:        options,
		Logger:             zap.NewNop(),
	})
	return etcdClient{client}, err
}

// Get is a linearizable read, which is etcd's default.
func (c etcdClient) Get(ctx context.Context, key string) ([]byte, load.Trace, error) {
	response, err := c.client.Get(ctx, key)
	if err != nil {
		return nil, load.Trace{}, err
	}
	if len(response.Kvs) == 0 {
		return nil, load.Trace{}, load.ErrNotFound
	}
	return response.Kvs[0].Value, load.Trace{}, nil
}

// GetState implements load.VersionedClient. The version is the revision of the key's latest write.
//
//nolint:unparam // The interface has a Trace, which etcd cannot fill in.
func (c etcdClient) GetState(ctx context.Context, key string) (load.State, load.Trace, error) {
	response, err := c.client.Get(ctx, key)
	if err != nil {
		return load.State{}, load.Trace{}, err
	}
	return convertState(response.Kvs), load.Trace{}, nil
}

func convertState(found []*mvccpb.KeyValue) load.State {
	if len(found) == 0 {
		return load.State{}
	}
	return load.State{Value: found[0].Value, Exists: true, Version: strconv.FormatInt(found[0].ModRevision, 10)}
}

// Write implements load.VersionedClient for conditional writes of a value, as one transaction.
// After a conflict the transaction returns the current value, which the checker needs.
func (c etcdClient) Write(ctx context.Context, key string, expected *load.State, value []byte) (load.WriteReport, error) {
	revision, err := strconv.ParseInt(cmp.Or(expected.Version, "0"), 10, 64)
	if err != nil {
		return load.WriteReport{}, err
	}
	response, err := c.client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(key), "=", revision)).
		Then(clientv3.OpPut(key, string(value))).Else(clientv3.OpGet(key)).Commit()
	if err != nil || response.Succeeded {
		return load.WriteReport{Found: *expected}, err
	}
	return load.WriteReport{Found: convertState(response.Responses[0].GetResponseRange().Kvs)}, load.ErrConflict
}

func (c etcdClient) Put(ctx context.Context, key string, value []byte) (load.Trace, error) {
	_, err := c.client.Put(ctx, key, string(value))
	return load.Trace{}, err
}
