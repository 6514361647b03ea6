package main

import (
	"context"
	"io"
	"net"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/harness/network"
)

// newLinks returns the emulated network of maskstore's wide-area benchmarks, with a site for each address.
func newLinks(addresses []string) *network.Network {
	var servers []cluster.Server
	for index, address := range addresses {
		servers = append(servers, cluster.Server{ID: formatMemberName(index), Site: formatMemberName(index), Address: address})
	}
	return network.New(servers, network.Options{MinRoundTrip: 2 * time.Millisecond, MaxRoundTrip: 30 * time.Millisecond})
}

// startPeerProxies puts a delayed link in front of each member's peer port, because the members are at different
// sites too. A proxy cannot tell the members apart, so all links to one member have the same round trip.
func (c *etcdCluster) startPeerProxies() error {
	targets := c.listAddresses(peerPortOffset)
	dial := newLinks(targets).NewDialer(0)
	for index, address := range c.listAddresses(proxyPortOffset) {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		c.proxies = append(c.proxies, listener)
		go func() {
			for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
				go forwardConnection(accepted, dial, targets[index])
			}
		}()
	}
	return nil
}

// forwardConnection returns when either end closes, which it does at the latest when the members are killed.
func forwardConnection(accepted net.Conn, dial network.Dialer, target string) {
	defer accepted.Close()
	dialed, err := dial(context.Background(), "tcp", target)
	if err != nil {
		return
	}
	go func() {
		defer dialed.Close()
		_, _ = io.Copy(dialed, accepted)
	}()
	_, _ = io.Copy(accepted, dialed)
}
