package tlsconn

import (
	"crypto/tls"
	"fmt"
	"strings"

	"pickett.example/maskstore/internal/protocol/wire"
)

// ErrProtocolMismatch means that the ends have no wire protocol in common.
var ErrProtocolMismatch = fmt.Errorf("the other end does not speak wire protocol %s; upgrade the end that runs the older release",
	strings.Join(wire.ListProtocols(), " or "))

// ConfigureTLS makes config negotiate the wire format and not split records further, and returns it.
func ConfigureTLS(config *tls.Config) *tls.Config {
	config.NextProtos = wire.ListProtocols()
	config.DynamicRecordSizingDisabled = true
	return config
}

// explainHandshakeError wraps ErrProtocolMismatch if that is the cause of err.
// crypto/tls exports no error for a failed ALPN negotiation, at either end.
func explainHandshakeError(err error) error {
	if strings.Contains(err.Error(), "application protocol") {
		return fmt.Errorf("%w (%w)", ErrProtocolMismatch, err)
	}
	return err
}
