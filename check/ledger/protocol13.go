package ledger

import (
	"slices"

	"tidewater/check/wire"
)

// areMandatesInDoubt says whether the account's keeper is due to reopen.
func (s *State) areMandatesInDoubt(id uint64) bool {
	return s.charter.Version >= 13 && s.Venues[s.profiles[id].Keeper].Reopening == wire.Reopening{Set: true}
}

// isSuspendedFunder says whether the funder of this account counts as suspended.
func (s *State) isSuspendedFunder(id uint64) bool {
	funder := s.profiles[id].Funder.Value
	return s.isSuspended(funder) || s.profiles[funder].Keeper != s.profiles[id].Keeper && s.areMandatesInDoubt(funder)
}

// spendRooms takes each of an outcome's draws off the meter that its account's actor has on the funder,
// unless that actor is the account's keeper.
func (s *State) spendRooms(signers []uint64, outcome wire.Outcome) wire.Outcome {
	for _, draw := range outcome.Draws {
		actor := s.actor(signers, draw.Account).Value
		meter := s.profiles[draw.Funder].Meter(actor)
		if s.charter.Version >= 13 && meter.Set && actor != s.profiles[draw.Account].Keeper {
			room := s.balances[meter.Value]
			s.setBalance(meter.Value, room-min(room, draw.Amount))
		}
	}
	return outcome
}

// DebitsAPledge says whether a batch debits an account that is pledged to one of its signers.
// Validators let such a batch go, if the one that it waited for may have come too late.
func (s *State) DebitsAPledge(b *wire.Batch) bool {
	isPledged := func(id uint64) bool {
		return s.isAccount(id) && s.isPledged(id) && slices.Contains(b.Signers(), s.profiles[id].Pledge.Venue)
	}
	var debits func(wire.Tx) bool
	debits = func(tx wire.Tx) bool {
		return (tx.Kind == wire.Sweep || tx.Kind == wire.Redeem) && isPledged(tx.Account) ||
			slices.ContainsFunc(tx.Postings, func(p wire.Posting) bool { return p.Delta < 0 && isPledged(p.Account) }) ||
			slices.ContainsFunc(tx.Trades, debits)
	}
	return s.charter.Version >= 13 && slices.ContainsFunc(b.Txs, debits)
}
