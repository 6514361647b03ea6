package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"strings"

	"pickett.example/maskstore/internal/protocol/wire"
)

var errProtocolMismatch = errors.New("the other end does not speak wire protocol " + wire.Protocol + "; upgrade the end that runs the older release")

// configureTLS makes config negotiate the wire format and not split records further, and returns it.
func configureTLS(config *tls.Config) *tls.Config {
	config.NextProtos = []string{wire.Protocol}
	config.DynamicRecordSizingDisabled = true
	return config
}

// explainHandshakeError wraps errProtocolMismatch if that is the cause of err.
// crypto/tls exports no error for a failed ALPN negotiation, at either end.
func explainHandshakeError(err error) error {
	if strings.Contains(err.Error(), "application protocol") {
		return fmt.Errorf("%w (%w)", errProtocolMismatch, err)
	}
	return err
}
