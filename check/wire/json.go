package wire

import (
	"encoding/hex"
	"encoding/json"
	"strconv"
)

type object = map[string]any

// JSONRequest is the JSON body of POST /v1/batches. It writes amounts and nonces in both allowed ways.
func JSONRequest(batches ...*Batch) []byte {
	var all []object
	for _, b := range batches {
		signatures := []string{}
		for _, signature := range b.Signatures {
			signatures = append(signatures, hex.EncodeToString(signature[:]))
		}
		all = append(all, object{
			"chain": b.Chain.String(), "venue": b.Venue, "first_nonce": strconv.FormatUint(b.FirstNonce, 10),
			"after": b.After.json(), "txs": txsJSON(b.Txs),
			"cosigners": b.Signers()[1:], "signature": signatures[0], "cosignatures": signatures[1:],
		})
		if b.IsProtocol9 {
			all[len(all)-1]["valid_until"] = b.Deadline.Ms
		} else if all[len(all)-1]["signing"] = b.Signing; b.Deadline.Set {
			all[len(all)-1]["deadline"] = []uint64{b.Deadline.Setbacks, b.Deadline.Ms}
		}
		if s := b.Slice; s != nil {
			all[len(all)-1]["slice"] = object{"index": s.Index, "count": s.Count}
		}
		if p := b.Part; p != nil {
			all[len(all)-1]["part"] = object{"cycle": p.Cycle.String(), "spare": p.Spare, "numbers": append([]uint64{}, p.Numbers...)}
		}
	}
	body, _ := json.Marshal(object{"batches": all})
	return body
}

func txsJSON(txs []Tx) (all []object) {
	for _, tx := range txs {
		one := object{tx.Kind.String(): tx.json()}
		if tx.Ref != "" {
			one["ref"] = tx.Ref
		}
		all = append(all, one)
	}
	return all
}

func (tx Tx) json() any {
	switch tx.Kind {
	case Settle:
		var postings [][2]any
		for _, p := range tx.Postings {
			postings = append(postings, [2]any{p.Account, strconv.FormatInt(p.Delta, 10)})
		}
		return postings
	case Sweep:
		return object{"from": tx.Account, "to": tx.To, "keep": tx.Keep}
	case Freeze, Unfreeze:
		return object{"account": tx.Account}
	case ListOwn:
		return object{"name": tx.Listed.Name, "decimals": tx.Listed.Decimals, "kind": []string{"currency", "security"}[tx.Listed.Kind.Value]}
	case Open, Halt, EndHalt:
		return object{"asset": tx.Asset}
	case Mandate:
		return object{"account": tx.Account, "venue": tx.Venue, "allow": tx.Allow}
	case Funder:
		return object{"account": tx.Account, "from": tx.From.json()}
	case Cap:
		return object{"account": tx.Account, "venue": tx.Venue}
	case Room:
		return object{"meter": tx.Account, map[bool]string{false: "set", true: "add"}[tx.Adds]: tx.Amount}
	case Issue, Redeem:
		return object{"account": tx.Account, "amount": tx.Amount}
	case Restrict:
		if tx.Restriction == Pledged {
			return object{"account": tx.Account, "to": object{"pledged": object{"venue": tx.Pledge.Venue, "until": tx.Pledge.Until}}}
		}
		return object{"account": tx.Account, "to": Restrictions[tx.Restriction]}
	case Net:
		return txsJSON(tx.Trades)
	}
	return object{}
}

func (o Option) json() any {
	if !o.Set {
		return nil
	}
	return o.Value
}
