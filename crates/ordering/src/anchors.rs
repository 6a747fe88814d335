//! The anchors that this validator needs, with the vertices that they pin and their verdicts.
//!
//! Anyone can sign an anchor, so an arrival is only an *offer*, of which each author has a bounded
//! stock. An anchor is admitted once this validator votes for it or signs it, or it is an ancestor
//! of such an anchor or of a proved one.
//!
//! Invariant: an anchor is valid only if it is whole, and follows a commit or a valid anchor.

use std::collections::{BTreeMap, VecDeque};

use tidewater_types::{Round, Wire};

use crate::graph::Graph;
use crate::tuning::PEER_BYTES;
use crate::{Anchor, Commit, EDGES, Epoch, Fault, Name, Pin, Rank, Record, Resume, Vertex};

pub(crate) struct Entry {
    pub(crate) vertex: Vertex,
    pub(crate) verdict: Verdict,
    /// True once it is in the log with its pins.
    pub(crate) is_logged: bool,
}

pub(crate) enum Verdict {
    /// It waits for these pins, or for the anchor before it.
    Open(Vec<Pin>),
    Valid(Commit),
    Invalid,
}

impl Entry {
    pub(crate) fn previous(&self) -> Name {
        self.vertex.head.previous().expect("only anchors are admitted")
    }

    pub(crate) fn anchor(&self) -> &Anchor {
        self.vertex.anchor.as_deref().expect("only anchors are admitted")
    }

    pub(crate) fn commit(&self) -> Option<&Commit> {
        if let Verdict::Valid(commit) = &self.verdict { Some(commit) } else { None }
    }
}

/// The way from the last commit up to an anchor.
pub(crate) enum Path {
    /// The anchors after the commit, oldest first.
    Whole(Vec<Name>),
    /// This one is missing.
    Broken(Name),
    /// The anchor does not extend the commit.
    Dead,
}

pub(crate) struct Anchors {
    pub(crate) entries: BTreeMap<Name, Entry>,
    /// The vertices that entries pin. They outlive the graph's window, and may be twins of its own.
    pub(crate) pinned: BTreeMap<Pin, Vertex>,
    /// Each author's last few anchors, with their sizes.
    offers: Vec<VecDeque<(Vertex, usize)>>,
}

impl Anchors {
    pub(crate) fn new(epoch: &Epoch) -> Self {
        let offers = vec![VecDeque::new(); epoch.committee().size()];
        Self { entries: BTreeMap::new(), pinned: BTreeMap::new(), offers }
    }

    /// The rank of the highest entry below `name`.
    pub(crate) fn rank_below(&self, name: Name) -> Rank {
        self.entries.range(..name).next_back().map(|(name, _)| name.rank()).unwrap_or_default()
    }

    /// Keeps an anchor for a while, in case it is needed.
    pub(crate) fn offer(&mut self, vertex: &Vertex) {
        let (name, offers) = (vertex.head.name(), &mut self.offers[vertex.head.author.index()]);
        let is_known = self.entries.contains_key(&name)
            || offers.iter().any(|(offered, _)| offered.head.name() == name);
        if vertex.anchor.is_none() || is_known {
            return;
        }
        offers.push_back((vertex.clone(), vertex.encode().len()));
        while offers.len() > EDGES as usize
            || offers.iter().map(|(_, bytes)| bytes).sum::<usize>() > PEER_BYTES
        {
            offers.pop_front();
        }
    }

    /// Admits an anchor that is needed.
    pub(crate) fn admit(&mut self, epoch: &Epoch, vertex: Vertex) -> &mut Entry {
        self.entries.entry(vertex.head.name()).or_insert_with(|| {
            let anchor = vertex.anchor.as_deref().expect("only anchors are admitted");
            let checked = epoch.check_pins(vertex.head.round, anchor);
            let verdict = checked.map_or(Verdict::Invalid, |()| Verdict::Open(anchor.pins.clone()));
            Entry { vertex, verdict, is_logged: false }
        })
    }

    /// Admits an anchor that is needed, if it is on offer. Says whether it is now here.
    pub(crate) fn take_offer(&mut self, epoch: &Epoch, name: Name) -> bool {
        if let Some(offers) = self.offers.get_mut(name.author.index())
            && let Some(at) = offers.iter().position(|(vertex, _)| vertex.head.name() == name)
            && let Some((vertex, _)) = offers.remove(at)
        {
            self.admit(epoch, vertex);
        }
        self.entries.contains_key(&name)
    }

    /// Keeps a vertex that an entry pins.
    pub(crate) fn keep(&mut self, vertex: &Vertex) {
        self.pinned.entry(vertex.head.pin()).or_insert_with(|| vertex.plain());
    }

    /// Walks from an anchor that is needed down to `committed`, admitting what is on offer.
    pub(crate) fn path(&mut self, epoch: &Epoch, committed: Name, mut name: Name) -> Path {
        let mut names = Vec::new();
        while name != committed {
            if name.rank() <= committed.rank() || name.round <= committed.round {
                return Path::Dead;
            }
            if !self.take_offer(epoch, name) {
                return Path::Broken(name);
            }
            names.push(name);
            name = self.entries[&name].previous();
        }
        names.reverse();
        Path::Whole(names)
    }

    /// Gathers an entry's pins from the graph. If it is then whole, and `before` is the state that
    /// it follows, judges it. Returns an error once, when it finds the entry invalid.
    pub(crate) fn judge(
        &mut self,
        epoch: &Epoch,
        graph: &Graph,
        name: Name,
        before: Option<&Resume>,
    ) -> Result<(), Fault> {
        let Self { entries, pinned, .. } = self;
        let entry = entries.get_mut(&name).expect("a path has only entries");
        let Verdict::Open(lacking) = &mut entry.verdict else { return Ok(()) };
        lacking.retain(|pin| match graph.find(pin) {
            Some(vertex) => {
                pinned.insert(*pin, vertex.clone());
                false
            }
            None => !pinned.contains_key(pin),
        });
        let Some(before) = before.filter(|_| lacking.is_empty()) else { return Ok(()) };
        let vertices = Vec::from_iter(entry.anchor().pins.iter().map(|pin| pinned[pin].clone()));
        entry.verdict = Verdict::Invalid;
        entry.verdict = Verdict::Valid(before.extend(epoch, &entry.vertex, &vertices)?);
        Ok(())
    }

    /// The record of a valid entry, unless it is in the log already.
    pub(crate) fn record(&mut self, name: Name) -> Option<Record> {
        let entry = self.entries.get_mut(&name).filter(|entry| !entry.is_logged)?;
        entry.commit()?;
        entry.is_logged = true;
        let pinned = entry.anchor().pins.iter().map(|pin| self.pinned[pin].clone()).collect();
        Some(Record::Held { anchor: entry.vertex.clone(), pinned })
    }

    /// Drops the anchors up to `collected`, and the vertices that only they can pin.
    pub(crate) fn collect(&mut self, epoch: &Epoch, collected: Round) {
        self.entries.retain(|name, _| name.round > collected);
        let oldest = Pin { round: collected + 1 - epoch.pin_rounds(), ..Pin::default() };
        self.pinned = self.pinned.split_off(&oldest);
    }

    /// How many vertices it holds.
    pub(crate) fn len(&self) -> usize {
        self.entries.len()
            + self.pinned.len()
            + self.offers.iter().map(VecDeque::len).sum::<usize>()
    }
}
