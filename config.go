package maskstore

import (
	"context"
	"log/slog"
	"net"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/config"
)

// Config names the files of a client's bundle. LoadConfig reads it from client.toml.
type Config struct {
	CAFile          string // the cluster's certificate authority
	CertificateFile string
	KeyFile         string
	MapFile         string // the signed cluster map with which the client starts
	// StateDirectory receives newer maps and revocation lists, and the keys with which a restarted
	// client needs no handshake. If it is empty or read-only, they are kept in memory.
	StateDirectory string
	SecretsFile    string // the record ID secret and the value encryption keys
	// RepairAgents confirm the map after a reboot or a day without contact. If none answers, that takes a write quorum of servers.
	RepairAgents []RepairAgent

	// Dialer opens the connections over which the client runs TLS. If it is nil, the client dials TCP.
	Dialer func(ctx context.Context, network, address string) (net.Conn, error)
	// ListenPacket supplies the socket for the client's datagrams, which the client closes. If it is nil, the client
	// opens a UDP socket, unless it has a Dialer, whose proxy must not be bypassed. Without a socket it uses only TLS.
	ListenPacket func(ctx context.Context) (net.PacketConn, error)
	// Logger receives warnings, such as a forged reply or a certificate that expires soon.
	// It never receives a key or a value. If it is nil, the client uses slog.Default.
	Logger *slog.Logger
}

// RepairAgent has the string fields ID, Address (host:port) and Site, which is optional.
type RepairAgent = cluster.Server

// LoadConfig reads a client.toml or admin.toml file. Paths in the file are relative to it.
func LoadConfig(path string) (Config, error) {
	file, err := config.LoadClient(path)
	if err != nil {
		return Config{}, err
	}
	return Config{
		CAFile: file.CAFile, CertificateFile: file.CertificateFile, KeyFile: file.KeyFile,
		MapFile: file.MapFile, StateDirectory: file.StateDirectory, SecretsFile: file.SecretsFile, RepairAgents: file.RepairAgents,
	}, nil
}

func (c Config) getFiles() config.Client {
	host := config.Host{CAFile: c.CAFile, CertificateFile: c.CertificateFile, KeyFile: c.KeyFile, MapFile: c.MapFile, StateDirectory: c.StateDirectory}
	return config.Client{Host: host, SecretsFile: c.SecretsFile}
}
