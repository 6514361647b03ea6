package datagram

import (
	"sync"

	"pickett.example/maskstore/internal/transport/udp"
)

// Output is the scratch space of one batch of outgoing datagrams.
type Output struct {
	udp.Batch
	sealer Sealer
}

var outputPool = sync.Pool{New: func() any { return new(Output) }}

// GetOutput returns an empty Output, which SendAndRelease returns to its pool.
func GetOutput() *Output { return outputPool.Get().(*Output) }

// AddMessage adds the datagrams of one transmission of a message.
func (o *Output) AddMessage(path udp.Path, ciphers Ciphers, envelope Envelope, header Header, payload []byte) {
	o.sealer.SealMessage(ciphers, envelope, header, payload, func(data []byte) { o.Add(data, path) })
}

// SendAndRelease transmits the datagrams. The caller must not use o afterwards.
func (o *Output) SendAndRelease(sender udp.Sender) {
	sender.Send(&o.Batch)
	o.Release()
}

// Release returns an empty Output to its pool.
func (o *Output) Release() { outputPool.Put(o) }
