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

// room is an actor's meter, and what it held before a transaction.
type room struct{ meter, before uint64 }

// rooms has one for each account with a posting, if its actor has a meter on it.
func (s *State) rooms(signers []uint64, trades []wire.Tx) map[uint64]room {
	rooms := map[uint64]room{}
	for _, trade := range trades {
		for _, p := range trade.Postings {
			if s.charter.Version < 13 || !s.isAccount(p.Account) {
				continue
			}
			if meter := s.movedMeter(signers, p.Account, true); meter.Set {
				rooms[p.Account] = room{meter.Value, s.balances[meter.Value]}
			}
		}
	}
	return rooms
}

// takeBackRoom lowers each room that has risen by the draws on its account that did not move it.
func (s *State) takeBackRoom(rooms map[uint64]room, outcome wire.Outcome) wire.Outcome {
	for _, each := range append([]wire.Outcome{outcome}, outcome.Trades...) {
		for _, draw := range each.Draws {
			r, has := rooms[draw.Funder]
			if now := s.balances[r.meter]; has && now > r.before && !slices.Contains(s.sources(draw.Account), r.meter) {
				s.setBalance(r.meter, now-min(draw.Amount, now-r.before))
			}
		}
	}
	return outcome
}
