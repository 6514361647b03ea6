package main

import (
	"context"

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

func (c etcdClient) Put(ctx context.Context, key string, value []byte) (load.Trace, error) {
	_, err := c.client.Put(ctx, key, string(value))
	return load.Trace{}, err
}
