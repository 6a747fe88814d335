package ledger

import (
	"slices"
	"strings"

	"tidewater/check/wire"
)

func (s *State) assetOf(id uint64) *wire.Asset { return &s.assets[s.profiles[id].Asset] }

// allowByIssuer checks freezes, and then halts.
func (s *State) allowByIssuer(legs []leg) wire.Outcome {
	for _, l := range legs {
		if l.debit && s.profiles[l.Account].Frozen {
			return naming(wire.Frozen, l.Account)
		}
	}
	for _, l := range legs {
		if l.debit && s.assetOf(l.Account).HaltedSince.Set {
			return naming(wire.Halted, l.Account)
		}
	}
	return wire.Outcome{}
}

func (s *State) freeze(signer, id uint64, frozen bool) wire.Outcome {
	switch {
	case !s.isAccount(id):
		return naming(wire.UnknownAccount, id)
	case s.assetOf(id).Issuer != wire.Some(signer):
		return naming(wire.NotAuthorised, id)
	}
	return s.amend(s.profiles[id].Keeper, id, func(p *wire.Profile) {
		if p.Restriction == wire.Pledged && frozen && s.hasLapsed(p) {
			p.Restriction, p.Pledge = wire.Unrestricted, wire.Pledge{}
		} else if p.Restriction == wire.Pledged && p.Frozen && !frozen && !p.Pledge.Disputed {
			p.Pledge.Until = max(p.Pledge.Until, s.nowMs+mostGraceMs)
		}
		p.Frozen = frozen
	})
}

func (s *State) halt(signer, asset uint64, halts bool) wire.Outcome {
	switch {
	case asset >= uint64(len(s.assets)):
		return wire.Outcome{Tag: wire.UnknownAsset}
	case s.assets[asset].Issuer != wire.Some(signer):
		return wire.Outcome{Tag: wire.NotIssuer}
	case !halts:
		s.assets[asset].HaltedSince = wire.Option{}
	case !s.assets[asset].HaltedSince.Set:
		s.assets[asset].HaltedSince = wire.Some(s.nowMs)
	}
	return wire.Outcome{}
}

func (s *State) listOwn(signer uint64, asset wire.Asset) wire.Outcome {
	leave, number := s.listers[signer], uint64(len(s.assets))
	switch {
	case leave.Count == 0 || !strings.HasPrefix(asset.Name, leave.Prefix):
		return wire.Outcome{Tag: wire.NotAllowedToList}
	case slices.ContainsFunc(s.assets, func(other wire.Asset) bool { return other.Name == asset.Name }):
		return wire.Outcome{Tag: wire.NameTaken}
	case number == maxAssets:
		return wire.Outcome{Tag: wire.QuotaExceeded}
	}
	outcome := s.number(wire.Listed, &wire.Profile{Asset: number, Keeper: signer})
	if outcome.Tag == wire.Listed {
		outcome.Asset, asset.Issuer = number, wire.Some(signer)
		s.assets = append(s.assets, asset)
		s.allowListing(signer, wire.Lister{Prefix: leave.Prefix, Count: leave.Count - 1})
	}
	return outcome
}

func (c *council) allowListing(venue uint64, leave wire.Lister) {
	if delete(c.listers, venue); leave.Count > 0 {
		c.listers[venue] = leave
	}
}

// asDecree is how a view shows a list.
func asDecree(signer uint64, asset wire.Asset) *wire.Decree {
	asset.Issuer = wire.Some(signer)
	return &wire.Decree{Orders: []wire.Order{{Kind: wire.List, Number: signer, Asset: asset}}}
}
