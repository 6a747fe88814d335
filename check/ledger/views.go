package ledger

import (
	"cmp"
	"encoding/binary"

	"tidewater/check/wire"
)

// What moves a balance.
const (
	byPosting byte = iota
	byDraw
	bySweep
	byListing
	byIssue
	byRedeem
)

const noTrade = -1

func (s *State) isPrivate() bool { return s.charter.Parameters["private"] == 1 }

func (s *State) blind(kind byte, number uint64, d wire.Digest) wire.Digest {
	if !s.isPrivate() {
		return d
	}
	return wire.Blind(s.Secrets.Seed.Salt(kind, number), d)
}

// hide salts the results of a private height that has just run, and makes every venue's view.
func (s *State) hide(ordered, committed []*wire.Batch, results []wire.Result) {
	s.Secrets = wire.Secrets{Seed: s.Secrets.Seed.After(ordered)}
	if len(results) == 0 {
		return
	}
	views, decrees, passed, net := make([]view, len(s.Venues)), wire.Writer{}, 0, 0
	for i, b := range committed {
		result := &results[i]
		result.Salt = s.Secrets.Seed.Salt(wire.ResultSalt, uint64(i))[:16]
		for _, signer := range b.Signers() {
			v := &views[signer]
			v.Batches, v.Committed = append(v.Batches, b.Encode()), append(v.Committed, *result)
		}
		if i == 0 || !joins(committed[i-1], b) || s.charter.Version >= 13 && !isLaterSlice(b) {
			net++
		}
		for at, tx := range b.Txs {
			outcome, offset := result.Outcomes[at], result.FirstPosition+uint64(at)-results[0].FirstPosition
			if tx.Kind == wire.Decreed && (outcome.Tag == wire.OK || outcome.Tag == wire.Listed) {
				decrees, passed = decrees.Decree(tx.Decree).Outcome(outcome), passed+1
			} else if outcome.Tag == wire.Listed {
				decrees, passed = decrees.Decree(asDecree(b.Venue, tx.Listed)).Outcome(outcome), passed+1
			}
			hasLeaf := tx.Kind == wire.Net && tx.Ref != "" && s.charter.Version >= 13
			if hasLeaf {
				salt := s.Secrets.Seed.Salt(wire.NetReferenceSalt, offset)[:16]
				s.Secrets.Answers = append(s.Secrets.Answers, wire.NetReferenceLeaf(salt, offset, tx.Ref))
			}
			for _, m := range movements(tx, outcome, noTrade) {
				profile := s.profiles[m.account]
				views[profile.Keeper].add(m, tx, offset, profile.Asset, b.Venue, net, hasLeaf)
			}
		}
	}
	for _, v := range views {
		v.Decrees = wire.Writer{}.Count(passed).Raw(decrees)
		s.Secrets.Views = append(s.Secrets.Views, v.Contents())
	}
}

type movement struct {
	trade   int
	account uint64
	delta   int64
	cause   byte
}

// movements are the changes to balances that a transaction has made, or one trade of a net.
func movements(tx wire.Tx, o wire.Outcome, trade int) (all []movement) {
	move := func(account uint64, delta int64, cause byte) {
		all = append(all, movement{trade, account, delta, cause})
	}
	switch {
	case tx.Kind == wire.Settle && (o.Tag == wire.OK || o.Tag == wire.Drew):
		for _, p := range tx.Postings {
			move(p.Account, p.Delta, byPosting)
		}
	case o.Tag == wire.Netted:
		for i, trade := range tx.Trades {
			all = append(all, movements(trade, o.Trades[i], i)...)
		}
	case o.Tag == wire.Swept && o.Value > 0:
		move(tx.Account, -int64(o.Value), bySweep)
		move(tx.To, int64(o.Value), bySweep)
	case tx.Kind == wire.Issue && o.Tag == wire.OK:
		move(tx.Account, tx.Amount, byIssue)
	case tx.Kind == wire.Redeem && o.Tag == wire.OK:
		move(tx.Account, -tx.Amount, byRedeem)
	case tx.Kind == wire.Decreed && o.Tag == wire.Listed:
		account := o.Value
		for _, order := range tx.Decree.Orders {
			if order.Kind != wire.List {
				continue
			}
			if order.Asset.Outstanding > 0 {
				move(account, int64(order.Asset.Outstanding), byListing)
			}
			account++
		}
	}
	for _, draw := range o.Draws {
		move(draw.Funder, -int64(draw.Amount), byDraw)
		move(draw.Account, int64(draw.Amount), byDraw)
	}
	return all
}

// view is one that is being made.
type view struct {
	wire.View
	lastNet    int
	referenced *[2]int // the offset and trade whose reference was written last
}

// add writes one line. Nets that are joined have the same number. hasLeaf is of a net's reference.
func (v *view) add(m movement, tx wire.Tx, offset, asset, signer uint64, net int, hasLeaf bool) {
	flags, ref, rest := m.cause, tx.Ref, wire.Writer{}
	if tx.Kind == wire.Net {
		if v.lastNet == net {
			flags |= wire.IsJoined
		}
		v.lastNet = net
	}
	if m.trade != noTrade {
		flags, ref, rest = flags|wire.HasTrade, cmp.Or(tx.Trades[m.trade].Ref, ref), rest.Count(m.trade)
	}
	if place := [2]int{int(offset), m.trade}; ref != "" && v.referenced != nil && *v.referenced == place {
		flags |= wire.SameRef
	} else if ref != "" {
		flags, v.referenced, rest = flags|wire.HasRef, &place, rest.Byte(0x80|byte(len(ref))).Raw([]byte(ref))
		if hasLeaf && m.trade != noTrade && tx.Trades[m.trade].Ref != "" {
			flags |= wire.SameRef
		}
	}
	le := binary.LittleEndian
	line := le.AppendUint64(le.AppendUint32(le.AppendUint32(v.Lines, uint32(offset)), uint32(m.account)), uint64(m.delta))
	v.Lines = wire.Writer(le.AppendUint16(le.AppendUint16(line, uint16(asset)), uint16(signer))).Byte(flags).Raw(rest)
}
