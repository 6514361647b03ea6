package conditional

import (
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// MessageVersion is the version for which a Codec encrypts its messages. No value is encrypted for it,
// so neither can pass for the other.
var MessageVersion = wire.Version{UnixNano: -1}

// listVouched returns the decrypted messages that b+1 of replies contain, in the order in which they get those votes.
// So a client sent each of them, even if the liars have the secrets. getKey says which messages count as equal.
func (c *patchCall) listVouched(replies []*wire.Reply, getItems func(*wire.QueueReply) [][]byte, getKey func([]byte) string) [][]byte {
	var vouched [][]byte
	opened, voters := map[string][]byte{}, map[string]quorum.Set{}
	for index, reply := range replies {
		for _, sealed := range getItems(reply.Queue) {
			message, isOpened := opened[string(sealed)]
			if !isOpened {
				message = c.codec.OpenMessage(sealed)
				opened[string(sealed)] = message
			}
			if len(message) == 0 {
				continue
			}
			key := getKey(message)
			set := voters[key]
			if set.Contains(index) {
				continue
			}
			set.Add(index)
			voters[key] = set
			if set.Len() == c.env.GetThresholds().Vouch {
				vouched = append(vouched, message)
			}
		}
	}
	return vouched
}

func getReceipts(reply *wire.QueueReply) [][]byte { return reply.Receipts }

func getPatches(reply *wire.QueueReply) [][]byte { return reply.Patches }

func getWholeMessage(message []byte) string { return string(message) }

// getContent omits a message's kind, because some members may already have replaced a proposed receipt with the final one.
func getContent(message []byte) string { return string(message[1:]) }

func (c *patchCall) sendCollect(lowest wire.Version) Broadcast {
	return c.env.Broadcast(&wire.Request{Kind: wire.KindCollect, Record: c.record, Version: lowest})
}

// addReceipts keeps the receipts that the replies to a Collect vouch for.
func (c *patchCall) addReceipts(replies []*wire.Reply) {
	for _, message := range c.listVouched(replies, getReceipts, getContent) {
		if batch, isValid := decodeReceipt(message); isValid {
			c.receipts[taggedWinner{getSlot(batch.Version), getProposalID(batch.Version)}] = batch
		}
	}
}

// listAnnouncements returns those that the replies to a Collect vouch for.
func (c *patchCall) listAnnouncements(replies []*wire.Reply) (announcements []announcement) {
	for _, message := range c.listVouched(replies, getPatches, getWholeMessage) {
		if next, isValid := decodeAnnouncement(message); isValid {
			announcements = append(announcements, next)
		}
	}
	return announcements
}

// findFinalResult returns the call's outcome if the replies to a poll vouch for a final receipt, and otherwise nil.
func (c *patchCall) findFinalResult(replies []*wire.Reply) *PatchResult {
	for _, message := range c.listVouched(replies, getReceipts, getWholeMessage) {
		if final, isValid := decodeReceipt(message); isValid && final.Kind == kindFinalReceipt {
			return final.findResult(c.id)
		}
	}
	return nil
}

// storeProposedReceipt reports whether q members hold the receipt, so that any q include b+1 correct holders.
func (c *patchCall) storeProposedReceipt(batch receipt) (isStored bool, err error) {
	batch.Kind = kindProposedReceipt
	sent, err := c.sendReceipt(batch, nil)
	if err != nil {
		return false, err
	}
	quorumSize := c.env.GetThresholds().WriteQuorum
	replies, err := sent.Wait(quorumSize)
	return len(replies) >= quorumSize, err
}

// sendFinalReceipt ends the calls that a decided batch names. Without it, each finds its outcome in the log.
func (c *patchCall) sendFinalReceipt(batch receipt) {
	batch.Kind = kindFinalReceipt
	var finishedIDs []uint64
	for _, next := range batch.outcomes {
		finishedIDs = append(finishedIDs, next.ID)
	}
	_, _ = c.sendReceipt(batch, finishedIDs)
}

func (c *patchCall) sendReceipt(batch receipt, finishedIDs []uint64) (Broadcast, error) {
	sealed, err := c.codec.SealMessage(encodeMessage(batch.receiptHeader, batch.outcomes))
	if err != nil {
		return nil, err
	}
	return c.env.Broadcast(&wire.Request{
		Kind: wire.KindReceipt, Record: c.record, Version: batch.Version, Value: sealed,
		Queue: &wire.QueueRequest{FinishedIDs: finishedIDs},
	}), nil
}
