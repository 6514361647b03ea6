package byzantine

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/protocol/wire"
)

// All connections together get one batch in each interval. Without that limit, the
// liar's own CPU use would slow down the clients and servers that share its machine.
const (
	keyUpdateBatchCount = 100
	keyUpdateInterval   = time.Millisecond
)

// serveKeyUpdates listens instead of the server, and floods every connection until ctx ends.
// crypto/tls cannot send a KeyUpdate on request, so the records are built here (RFC 8446, 4.6.3 and 7.2).
func serveKeyUpdates(ctx context.Context, configuration config.Server) error {
	credentials, _, err := configuration.Open()
	if err != nil {
		return err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", configuration.Listen)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	tlsConfig, ticks := credentials.NewServerTLSConfig(nil), time.Tick(keyUpdateInterval)
	var floods sync.WaitGroup
	defer floods.Wait()
	for ctx.Err() == nil {
		if conn, err := listener.Accept(); err == nil {
			floods.Go(func() { _ = floodKeyUpdates(ctx, conn, tlsConfig, ticks) }) // Callers are expected to disconnect.
		}
	}
	return nil
}

func floodKeyUpdates(ctx context.Context, conn net.Conn, base *tls.Config, ticks <-chan time.Time) error {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	keys, err := acceptHandshake(conn, base)
	if err != nil {
		return err
	}
	go io.Copy(io.Discard, conn) //nolint:errcheck // It ends when conn is closed.
	for {
		select {
		case <-ticks:
		case <-ctx.Done():
			return nil
		}
		var records []byte
		for range keyUpdateBatchCount {
			if records, err = keys.appendKeyUpdate(records); err != nil {
				return err
			}
		}
		if _, err := conn.Write(records); err != nil {
			return err
		}
	}
}

// trafficKeys is the sending state of a TLS 1.3 session that has sent no record under its current secret.
type trafficKeys struct {
	cipherSuite uint16
	secret      []byte
}

// acceptHandshake sends no session ticket, so that the first KeyUpdate has sequence number 0.
func acceptHandshake(conn net.Conn, base *tls.Config) (*trafficKeys, error) {
	var keyLog bytes.Buffer
	tlsConn := tls.Server(conn, &tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		selected, err := base.GetConfigForClient(hello)
		if err == nil {
			selected = selected.Clone()
			selected.KeyLogWriter, selected.SessionTicketsDisabled, selected.NextProtos = &keyLog, true, wire.ListProtocols()
		}
		return selected, err
	}})
	if err := tlsConn.Handshake(); err != nil {
		return nil, err
	}
	keys := &trafficKeys{cipherSuite: tlsConn.ConnectionState().CipherSuite}
	_, line, _ := bytes.Cut(keyLog.Bytes(), []byte("SERVER_TRAFFIC_SECRET_0 "))
	_, err := fmt.Sscanf(string(line), "%x %x", new([]byte), &keys.secret)
	return keys, err
}

// appendKeyUpdate appends a record that requests a KeyUpdate in return, and moves to the next secret.
func (k *trafficKeys) appendKeyUpdate(records []byte) ([]byte, error) {
	const keyUpdateType, updateRequested, handshakeContent, applicationContent = 24, 1, 22, 23
	aead, cipherErr := k.newCipher()
	nonce, nonceErr := k.expandLabel("iv", chacha20poly1305.NonceSize)
	nextSecret, secretErr := k.expandLabel("traffic upd", sha256.Size)
	if err := errors.Join(cipherErr, nonceErr, secretErr); err != nil {
		return nil, err
	}
	k.secret = nextSecret
	plaintext := []byte{keyUpdateType, 0, 0, 1, updateRequested, handshakeContent}
	header := []byte{applicationContent, 3, 3, 0, byte(len(plaintext) + aead.Overhead())}
	return aead.Seal(append(records, header...), nonce, plaintext, header), nil
}

// newCipher supports the two suites that Go selects between its own clients and servers.
func (k *trafficKeys) newCipher() (cipher.AEAD, error) {
	if k.cipherSuite == tls.TLS_CHACHA20_POLY1305_SHA256 {
		key, err := k.expandLabel("key", chacha20poly1305.KeySize)
		if err != nil {
			return nil, err
		}
		return chacha20poly1305.New(key)
	}
	key, keyErr := k.expandLabel("key", aes.BlockSize)
	block, err := aes.NewCipher(key)
	if err := errors.Join(keyErr, err); err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

func (k *trafficKeys) expandLabel(label string, byteCount int) ([]byte, error) {
	label = "tls13 " + label
	return hkdf.Expand(sha256.New, k.secret, string([]byte{0, byte(byteCount), byte(len(label))})+label+"\x00", byteCount)
}
