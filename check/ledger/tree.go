package ledger

import (
	"runtime"
	"slices"
	"sync"

	"tidewater/check/wire"
)

// tree is a tree of arity 4 that hashes again only what lies above a touched leaf.
type tree struct {
	levels  [][]wire.Digest // leaves first
	touched []uint64
}

func (t *tree) touch(leaf uint64) {
	if n := len(t.touched); n == 0 || t.touched[n-1] != leaf {
		t.touched = append(t.touched, leaf)
	}
}

func (t *tree) root(depth int, leaf func(uint64) wire.Digest) wire.Digest {
	if t.levels == nil {
		t.levels = make([][]wire.Digest, depth+1)
		t.levels[depth] = []wire.Digest{{}}
	}
	stale, digest := t.touched, leaf
	t.touched = nil
	slices.Sort(stale)
	for level := 0; level <= depth && len(stale) > 0; level++ {
		stale = slices.Compact(stale)
		nodes := t.levels[level]
		for uint64(len(nodes)) <= stale[len(stale)-1] {
			nodes = append(nodes, wire.Digest{})
		}
		t.levels[level] = nodes
		var workers sync.WaitGroup
		for part := range slices.Chunk(stale, max(256, len(stale)/runtime.NumCPU())) {
			workers.Go(func() {
				for _, i := range part {
					nodes[i] = digest(i)
				}
			})
		}
		workers.Wait()
		for i := range stale {
			stale[i] /= 4
		}
		digest = func(i uint64) wire.Digest {
			var children [4]wire.Digest
			copy(children[:], window(nodes, i, 4))
			return wire.NodeDigest(children)
		}
	}
	return t.levels[depth][0]
}
