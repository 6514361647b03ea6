package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"

	"pickett.example/maskstore/internal/devcluster"
)

const (
	memberCount     = 5       // tolerates two failures, like maskstore's default
	maxRequestBytes = 5 << 20 // fits maskstore's largest value
	startTimeout    = time.Minute
)

const (
	clientPortOffset = iota
	peerPortOffset
	httpPortOffset
	metricsPortOffset
	proxyPortOffset
	portsPerMember
)

// tuningFlags are the only flags that differ from etcd's defaults, besides addresses and TLS.
// fsync stays on. README.md gives the reason for each.
var tuningFlags = []string{
	"--quota-backend-bytes=8589934592",
	"--auto-compaction-mode=periodic",
	"--auto-compaction-retention=5m",
	fmt.Sprint("--max-request-bytes=", maxRequestBytes),
	"--log-level=error",
}

// getTunedEnvironment returns the Go runtime settings with which etcd was fastest: a larger heap,
// and an equal share of the cores, as maskstore's servers get. See journal/etcd-tuning.md.
func getTunedEnvironment() map[string]string {
	return map[string]string{"GOGC": "400", "GOMAXPROCS": strconv.Itoa(max(2, (runtime.NumCPU()+memberCount-1)/memberCount))}
}

// etcdCluster is memberCount processes on the loopback interface.
type etcdCluster struct {
	members     []*devcluster.Process
	ports       *devcluster.PortRange
	certificate transport.TLSInfo

	hasDelayedPeers bool
	proxies         []net.Listener
}

// start starts a new cluster in directory. The caller must close it, also after an error.
func (c *etcdCluster) start(ctx context.Context, directory string, extraFlags []string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	if c.certificate, err = writeCertificate(directory); err != nil {
		return err
	}
	if c.ports, err = devcluster.ReservePorts(memberCount * portsPerMember); err != nil {
		return err
	}
	if c.hasDelayedPeers {
		if err := c.startPeerProxies(); err != nil {
			return err
		}
	}
	for index := range memberCount {
		memberDirectory := filepath.Join(directory, formatMemberName(index))
		if err := os.Mkdir(memberDirectory, 0o700); err != nil {
			return err
		}
		member := &devcluster.Process{
			ID: formatMemberName(index), Address: c.formatAddress(index, clientPortOffset), MonitorAddress: c.formatAddress(index, metricsPortOffset),
			DataDirectory: filepath.Join(memberDirectory, "data"), LogPath: filepath.Join(memberDirectory, "log"),
		}
		c.members = append(c.members, member)
		if err := member.StartCommand(executable, append(c.listMemberArguments(index), extraFlags...)...); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for _, member := range c.members {
		if err := member.WaitUntilReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

func formatMemberName(index int) string { return fmt.Sprint("member-", index) }

func (c *etcdCluster) formatAddress(index, portOffset int) string {
	return fmt.Sprint("127.0.0.1:", c.ports.First+index*portsPerMember+portOffset)
}

func (c *etcdCluster) listAddresses(portOffset int) (addresses []string) {
	for index := range memberCount {
		addresses = append(addresses, c.formatAddress(index, portOffset))
	}
	return addresses
}

// formatPeerURL returns the URL at which the other members reach a member.
func (c *etcdCluster) formatPeerURL(index int) string {
	if c.hasDelayedPeers {
		return "https://" + c.formatAddress(index, proxyPortOffset)
	}
	return "https://" + c.formatAddress(index, peerPortOffset)
}

func (c *etcdCluster) listMemberArguments(index int) []string {
	var peers []string
	for peer := range memberCount {
		peers = append(peers, formatMemberName(peer)+"="+c.formatPeerURL(peer))
	}
	member := c.members[index]
	arguments := []string{
		memberCommandName,
		"--name=" + member.ID,
		"--data-dir=" + member.DataDirectory,
		"--initial-cluster=" + strings.Join(peers, ","),
		"--listen-peer-urls=https://" + c.formatAddress(index, peerPortOffset),
		"--initial-advertise-peer-urls=" + c.formatPeerURL(index),
		"--listen-client-urls=https://" + member.Address,
		"--advertise-client-urls=https://" + member.Address,
		// With HTTP on its own port, gRPC uses its own HTTP/2 server instead of the slower one of net/http.
		"--listen-client-http-urls=https://" + c.formatAddress(index, httpPortOffset),
		"--listen-metrics-urls=http://" + member.MonitorAddress,
		"--tls-min-version=TLS1.3",
	}
	for _, prefix := range []string{"--", "--peer-"} {
		arguments = append(arguments, prefix+"client-cert-auth", prefix+"cert-file="+c.certificate.CertFile,
			prefix+"key-file="+c.certificate.KeyFile, prefix+"trusted-ca-file="+c.certificate.TrustedCAFile)
	}
	return append(arguments, tuningFlags...)
}

func (c *etcdCluster) listProcesses() map[string][]int {
	var processIDs []int
	for _, member := range c.members {
		processIDs = append(processIDs, member.PID())
	}
	return map[string][]int{"servers": processIDs}
}

// checkMembers fails if a member has exited, because the run then measured a smaller cluster.
func (c *etcdCluster) checkMembers() error {
	for _, member := range c.members {
		if !member.IsRunning() {
			return fmt.Errorf("%s exited; its log ends with:\n%s", member.ID, member.ReadLogTail())
		}
	}
	return nil
}

func (c *etcdCluster) close() error {
	var err error
	for _, member := range c.members {
		err = errors.Join(err, member.Kill())
	}
	for _, proxy := range c.proxies {
		err = errors.Join(err, proxy.Close())
	}
	c.ports.Release()
	return err
}
