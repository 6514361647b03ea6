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
		// Nobody has vouched for the kind, and this copy may be a liar's.
		message = append([]byte{byte(kindProposedReceipt)}, message[1:]...)
		if r, isValid := decodeReceipt(message); isValid {
			c.receipts[taggedWinner{getSlot(r.Version), getProposalID(r.Version)}] = r
		}
	}
}

// receiveCollection keeps the receipts, and returns the announcements, for which the replies
// to a Collect vouch. collection may be nil.
func (c *patchCall) receiveCollection(collection Broadcast) (announcements []announcement, err error) {
	if collection == nil {
		return nil, nil
	}
	replies, err := collection.Wait(c.env.GetThresholds().Exclusion)
	c.addReceipts(replies)
	for _, message := range c.listVouched(replies, getPatches, getWholeMessage) {
		if next, isValid := decodeAnnouncement(message); isValid {
			announcements = append(announcements, next)
		}
	}
	return announcements, err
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

// storeProposedReceipt reports whether x members hold the receipt, and so b+1 correct ones, who can vouch for it.
func (c *patchCall) storeProposedReceipt(r receipt) (isStored bool, err error) {
	r.Kind = kindProposedReceipt
	sent, err := c.sendReceipt(r, nil)
	if err != nil {
		return false, err
	}
	replies, err := sent.Wait(c.env.GetThresholds().Exclusion)
	return c.isAvailable(replies), err
}

// sendFinalReceipt ends the calls that a decided batch names. Without it, each finds its outcome in the log.
func (c *patchCall) sendFinalReceipt(r receipt) {
	r.Kind = kindFinalReceipt
	var finishedIDs []uint64
	for _, next := range r.outcomes {
		finishedIDs = append(finishedIDs, next.ID)
	}
	_, _ = c.sendReceipt(r, finishedIDs)
}

func (c *patchCall) sendReceipt(r receipt, finishedIDs []uint64) (Broadcast, error) {
	sealed, err := c.codec.SealMessage(r.encode())
	if err != nil {
		return nil, err
	}
	return c.env.Broadcast(&wire.Request{
		Kind: wire.KindReceipt, Record: c.record, Version: r.Version, Value: sealed,
		Queue: &wire.QueueRequest{FinishedIDs: finishedIDs},
	}), nil
}
