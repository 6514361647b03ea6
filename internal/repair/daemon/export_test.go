package daemon

import "pickett.example/maskstore/internal/repair/positions"

// NewPositionSigner returns the signer of an agent that runs on connection.
func NewPositionSigner(connection *Connection) positions.Signer { return positionSigner{connection} }
