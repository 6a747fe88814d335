package wire

import (
	"fmt"
	"slices"

	"github.com/BurntSushi/toml"
)

// Genesis is the genesis file.
type Genesis struct {
	Version    uint32 `toml:"protocol_version" json:"protocol_version"`
	Name       string
	Test       bool
	Private    bool
	Auditors   []Digest
	Openings   []Digest
	Supplies   []uint64
	OpenQuota  uint64 `toml:"open_quota" json:"open_quota"`
	Assets     []any  // each a name, or a table of name, decimals, kind and issuer
	Venues     []Digest
	Protocol   Protocol
	Validators []Validator
	Accounts   []Range
	Council    *Council // or nil
	Names      Names
	Signatures Signatures
}

// Protocol holds the settings that all validators share.
type Protocol struct {
	CollectionDepth        uint64 `toml:"collection_depth" json:"collection_depth"`
	AnchorsPerRound        uint64 `toml:"anchors_per_round" json:"anchors_per_round"`
	AnchorPoolPercent      uint64 `toml:"anchor_pool_percent" json:"anchor_pool_percent"`
	LeaderSetSize          uint64 `toml:"leader_set_size" json:"leader_set_size"`
	ExtraAcksPercent       uint64 `toml:"extra_acks_percent" json:"extra_acks_percent"`
	HeightWeight           uint64 `toml:"height_weight" json:"height_weight"`
	CheckpointHeights      uint64 `toml:"checkpoint_heights" json:"checkpoint_heights"`
	CheckpointTransactions uint64 `toml:"checkpoint_transactions" json:"checkpoint_transactions"`
	Preview                []string
}

// Validator is a member of the committee.
type Validator struct {
	Key     Digest
	Address string
	API     string
}

// Range is a run of accounts that start alike.
type Range struct {
	Count, Asset, Venue, Balance uint64
	Mandates                     any // nil, "all" or a list of venues
	Funder                       *uint64
}

// ReadGenesis reads a genesis file that the validators have accepted. It refuses a key that it does
// not know, since that could be a rule which this check would fail to apply. It also checks
// the members.
func ReadGenesis(text string) (*Genesis, error) {
	g := new(Genesis)
	read, err := toml.Decode(text, g)
	unknown := slices.DeleteFunc(read.Undecoded(), func(key toml.Key) bool {
		return slices.Contains([]string{"assets.name", "assets.decimals", "assets.kind", "assets.issuer"}, key.String())
	})
	if err == nil && len(unknown) > 0 {
		err = fmt.Errorf("the genesis has unknown keys: %v", unknown)
	}
	if err == nil && slices.ContainsFunc(g.Assets, hasNUL) {
		err = fmt.Errorf("an asset has a NUL in its name")
	}
	if err == nil {
		err = g.checkVersion()
	}
	if err == nil {
		err = g.CheckMembers()
	}
	return g, err
}

// MaxFaulty is f.
func (g *Genesis) MaxFaulty() int { return (len(g.Validators) - 1) / 3 }

// Mandated lists the venues that hold a mandate on a range.
func (g *Genesis) Mandated(r Range) (venues []uint64) {
	if r.Mandates == "all" {
		for venue := range g.Venues {
			venues = append(venues, uint64(venue))
		}
	}
	listed, _ := r.Mandates.([]any)
	for _, venue := range listed {
		venues = append(venues, number(venue))
	}
	return venues
}

// number is an integer as TOML or JSON gives it, or zero for none.
func number(value any) uint64 {
	switch n := value.(type) {
	case int64:
		return uint64(n)
	case float64:
		return uint64(n)
	}
	return 0
}

func assetParts(asset any) (name string, decimals byte) {
	if table, isTable := asset.(map[string]any); isTable {
		return fmt.Sprint(table["name"]), byte(number(table["decimals"]))
	}
	return fmt.Sprint(asset), 0
}

// assetIdentity is what the chain id covers of an asset.
func assetIdentity(asset any) []byte {
	name, decimals := assetParts(asset)
	w := Writer(name)
	if decimals > 0 {
		w = w.Byte(0xff).Byte(decimals)
	}
	if kind, issuer := assetNature(asset); kind.Set || issuer.Set {
		w = w.Byte(0xfe).Option(kind).Option(issuer)
	}
	return w
}

func assetNature(asset any) (kind, issuer Option) {
	table, _ := asset.(map[string]any)
	if table["kind"] != nil {
		kind = Some(uint64(slices.Index([]any{"currency", "security"}, table["kind"])))
	}
	if table["issuer"] != nil {
		issuer = Some(number(table["issuer"]))
	}
	return kind, issuer
}

// hasNUL says whether an asset's name has one.
func hasNUL(asset any) bool {
	name, _ := assetParts(asset)
	return slices.Contains([]byte(name), 0)
}

// FunderOption is the range's funder, if it has one.
func (r Range) FunderOption() Option {
	if r.Funder == nil {
		return Option{}
	}
	return Some(*r.Funder)
}

// ChainID is the digest that every signature on this chain covers.
func (g *Genesis) ChainID() Digest {
	w := Writer{}.Bytes([]byte(g.Name)).Bool(g.Test).Uint(g.OpenQuota).Count(len(g.Assets))
	for _, asset := range g.Assets {
		w = w.Bytes(assetIdentity(asset))
	}
	w = w.Count(len(g.Venues))
	for _, key := range g.Venues {
		w = w.Raw(key[:])
	}
	p := g.Protocol
	w = w.Uint(p.CollectionDepth).Uint(p.AnchorsPerRound).Uint(p.AnchorPoolPercent)
	w = w.Uint(p.LeaderSetSize).Uint(p.ExtraAcksPercent).Uint(p.HeightWeight)
	w = w.Uint(p.CheckpointHeights).Uint(p.CheckpointTransactions).Count(len(g.Validators))
	for _, validator := range g.Validators {
		w = w.Raw(validator.Key[:])
	}
	w = w.Count(len(g.Accounts))
	for _, r := range g.Accounts {
		w = w.Uint(r.Count).Uint(r.Asset).Uint(r.Venue).Uint(r.Balance).Bool(r.Mandates != nil)
		if r.Mandates == "all" {
			w = w.Byte(0)
		} else if r.Mandates != nil {
			venues := g.Mandated(r)
			w = w.Byte(1).Count(len(venues))
			for _, venue := range venues {
				w = w.Uint(venue)
			}
		}
		w = w.Option(r.FunderOption())
	}
	return g.previewID(g.coverFounders(Hash("tidewater/chain", w)))
}
