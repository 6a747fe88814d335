//! Views: what one venue may see of one height of a private chain. See `docs/design/privacy.md`.
//!
//! Invariant: a height with transactions has exactly one salted leaf for each venue under its
//! `results`, even for a venue that has no part in it. So a view that verifies is all that there
//! is, and a path does not show who else was busy.

mod keepers;
mod lines;
mod making;
mod net_references;

use std::sync::Arc;

use bytes::Bytes;

pub use self::keepers::{Keepers, MoreKeepers};
pub use self::lines::Line;
pub use self::making::{Stretches, Wanted, committed, view_digests};
pub use self::net_references::NetReference;
use crate::{
    Batch, BatchResult, CertifiedHeader, Chain, DecodeError, Decree, Digest, Domain, Header,
    Height, HeightRecord, MerklePath, Outcome, Position, Proof, ProofError, Reader, Salt, Salted,
    Seed, VenueId, Wire, wire, wire_struct,
};

const CONTENTS: Domain = Domain::new("tidewater/view");
const LEAF: Domain = Domain::new("tidewater/view-leaf");

/// One venue's part of a certified height, with the proof that it is the whole part.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct View {
    /// The header and its certificate.
    pub certified: Arc<CertifiedHeader>,
    /// Whose view it is.
    pub venue: VenueId,
    /// The salt of its leaf.
    pub salt: Salt,
    /// Where that leaf lies under the header's `results`.
    pub path: MerklePath,
    /// The batches that the venue signed or co-signed, and that committed.
    pub batches: Vec<Batch>,
    /// The result of each.
    pub results: Vec<BatchResult>,
    /// The decrees that passed, which every venue is told of.
    pub decrees: Vec<Passed>,
    /// The encoding of [`View::lines`].
    pub lines: Bytes,
    /// Those that its lines hide, in order. A client of protocol 12 gets and exports none.
    pub net_references: Vec<NetReference>,
}

impl Wire for View {
    fn put(&self, out: &mut Vec<u8>) {
        self.certified.put(out);
        (self.venue, self.salt).put(out);
        self.path.put(out);
        self.batches.put(out);
        self.results.put(out);
        self.decrees.put(out);
        self.lines.put(out);
        self.put_tail(out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let mut view = Self {
            certified: reader.take()?,
            venue: reader.take()?,
            salt: reader.take()?,
            path: reader.take()?,
            batches: reader.take()?,
            results: reader.take()?,
            decrees: reader.take()?,
            lines: reader.take()?,
            net_references: Vec::new(),
        };
        // A view ends its frame.
        while !reader.is_empty() {
            view.net_references.push(reader.take()?);
        }
        Ok(view)
    }
}

/// A decree that passed, or a `list` [as one](crate::OwnAsset::as_decree), and its outcome.
type Passed = (Arc<Decree>, Outcome);

impl View {
    /// The most that a view takes encoded, less its proof, if its height weighs this much. The
    /// worst case is a posting of weight 6 that draws on a funder, and so makes three lines.
    pub const fn max_body_bytes(height_weight: u64) -> u64 {
        HeightRecord::max_body_bytes(height_weight) + 12 * height_weight
    }

    /// Writes the beginning of its encoding as a [`Seen`], up to the end of its certificate.
    pub fn put_head(&self, out: &mut Vec<u8>) {
        PART.put(out);
        self.certified.put(out);
    }

    /// Writes the end of its encoding, which follows the lines.
    pub fn put_tail(&self, out: &mut Vec<u8>) {
        self.net_references.iter().for_each(|net| net.put(out));
    }

    fn empty(certified: Arc<CertifiedHeader>, venue: VenueId) -> Self {
        let (salt, path, lines) = (Salt::default(), MerklePath::default(), Bytes::new());
        Self {
            certified,
            venue,
            salt,
            path,
            batches: vec![],
            results: vec![],
            decrees: vec![],
            lines,
            net_references: vec![],
        }
    }

    /// Every movement on the venue's accounts, whoever signed for it. The view has been verified.
    pub fn lines(&self) -> impl Iterator<Item = Line> {
        self.lines_in(&self.lines)
    }

    /// The lines of one of its [`Stretches`] that stands alone.
    pub fn lines_in(&self, stretch: &Bytes) -> impl Iterator<Item = Line> {
        let lines = lines::decode(stretch, self.certified.header.first_position);
        lines.map(|line| {
            let (line, hides) = line.expect("a verified view's lines decode");
            let net = hides.then(|| self.net_at(line.position)).flatten();
            Line { net_reference: net.map(|it| it.reference.clone()), ..line }
        })
    }

    fn net_at(&self, position: Position) -> Option<&NetReference> {
        let offset = position.since(self.certified.header.first_position);
        let at = self.net_references.binary_search_by_key(&offset, |net| net.offset.into());
        at.ok().map(|at| &self.net_references[at])
    }

    /// Whether a line hides a net's reference that the view lacks. The view has been verified.
    pub fn lacks_net_references(&self) -> bool {
        let mut lines = lines::decode(&self.lines, self.certified.header.first_position).flatten();
        lines.any(|(line, hides)| hides && self.net_at(line.position).is_none())
    }

    /// Checks every part against the header, for one who has already verified that header.
    pub fn verify_parts(&self, chain: &Chain) -> Result<(), ProofError> {
        const FALSE: ProofError = ProofError::Mismatch("venue's view");
        let header = &self.certified.header;
        let epoch =
            chain.in_epoch(header.epoch()).ok_or(ProofError::UnknownEpoch(header.epoch()))?;
        if header.transactions == 0 || self.venue.index() >= epoch.charter().venues.len() {
            let is_empty = *self == Self::empty(self.certified.clone(), self.venue);
            return is_empty.then_some(()).ok_or(FALSE);
        }
        let digests = self.batches.iter().map(Batch::digest);
        let holds = digests.eq(self.results.iter().map(|result| result.batch))
            && self.path.root(leaf(self.salt, self.venue, self.digest())) == Some(header.results)
            && self.net_references.is_sorted_by(|one, next| one.offset < next.offset)
            && self
                .net_references
                .iter()
                .all(|net| net.path.root(net.leaf()) == Some(header.results))
            && lines::decode(&self.lines, header.first_position).all(|line| line.is_ok());
        holds.then_some(()).ok_or(FALSE)
    }

    /// The digest of its contents, which is all zeros if it has none.
    pub fn digest(&self) -> Digest {
        if self.results.is_empty() && self.decrees.is_empty() && self.lines.is_empty() {
            return Digest::default();
        }
        let (mut contents, mut signed) = (Contents::default(), Vec::new());
        contents.add_lines(&self.lines);
        for (batch, result) in self.batches.iter().zip(&self.results) {
            put_signed(batch, result, &mut signed);
        }
        contents.finish(&signed, &self.decrees)
    }
}

/// The hash of a view's contents: its lines, and then the rest, and then the length of the rest.
#[derive(Clone)]
struct Contents(blake3::Hasher);

impl Default for Contents {
    fn default() -> Self {
        Self(blake3::Hasher::new_keyed(CONTENTS.key()))
    }
}

impl Contents {
    fn add_lines(&mut self, lines: &[u8]) {
        self.0.update(lines);
    }

    fn finish(&mut self, signed: &[u8], decrees: &[Passed]) -> Digest {
        let mut rest = Vec::with_capacity(signed.len() + 16);
        signed.len().put(&mut rest);
        rest.extend_from_slice(signed);
        wire::put_list(decrees, &mut rest);
        rest.extend((rest.len() as u64).to_le_bytes());
        Digest(self.0.update(&rest).finalize().into())
    }
}

/// A result covers all of its batch but the signatures.
fn put_signed(batch: &Batch, result: &BatchResult, out: &mut Vec<u8>) {
    result.digest().put(out);
    out.extend_from_slice(batch.signature_bytes());
}

/// The leaf of a venue's view, whose contents have this digest.
pub fn leaf(salt: Salt, venue: VenueId, contents: Digest) -> Digest {
    let mut bytes = [0; 50];
    bytes[..16].copy_from_slice(&salt.0);
    bytes[16..18].copy_from_slice(&venue.0.to_le_bytes());
    bytes[18..].copy_from_slice(&contents.0);
    LEAF.hash(&bytes)
}

/// What a private height has under its `results` beside the results. No venue may see it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Secrets {
    /// The height's seed.
    pub seed: Seed,
    /// How many venues have a leaf: all of them, or none if the height has no transactions.
    pub venues: usize,
    /// The [digest](View::digest) of each view that is not empty, in rising order of venue.
    pub views: Vec<(VenueId, Digest)>,
    /// The leaf of each answer to a question, in the order of the notes, and then that of each
    /// [`NetReference`].
    pub answers: Vec<Digest>,
}
wire_struct!(Secrets { seed, venues, views, answers });

/// Begins a height's secrets. It is a padded integer, with which no ordering state begins.
const SECRETS: [u8; 2] = [0x81, 0x00];

impl HeightRecord {
    /// Its secrets, if it is private and has transactions or questions.
    pub fn secrets(&self) -> Option<Secrets> {
        Secrets::decode(&Secrets::split_resume(&self.resume).0?).ok()
    }
}

impl Secrets {
    /// A height's ordering state with these at its head, which is where a record keeps them.
    pub fn add_to_resume(&self, resume: &Bytes) -> Bytes {
        [&SECRETS[..], &self.encode().encode(), resume].concat().into()
    }

    /// The encoded secrets of a height, and what follows them.
    pub fn split_resume(resume: &Bytes) -> (Option<Bytes>, Bytes) {
        let mut reader = Reader::new(resume);
        let secrets = reader.skip_mark(&SECRETS).then(|| reader.take().ok()).flatten();
        (secrets, resume.slice(reader.offset()..))
    }

    /// The leaves that follow the results'.
    pub fn leaves(&self) -> impl Iterator<Item = Digest> {
        let mut views = self.views.iter().peekable();
        let of_venue = move |venue| {
            let contents = views.next_if(|view| view.0 == venue).map(|view| view.1);
            leaf(self.seed.salt(Salted::View(venue)), venue, contents.unwrap_or_default())
        };
        let venues = (0..=u16::MAX).take(self.venues).map(VenueId);
        venues.map(of_venue).chain(self.answers.iter().copied())
    }
}

/// What a caller is given: the whole, or on a private chain one venue's part.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Seen<W = HeightRecord, P = View> {
    /// What an auditor gets, and anyone on an open chain.
    Whole(W),
    /// What a venue gets on a private chain.
    Part(P),
}

/// Begins a part. A whole begins with a header, and no header is of version 0.
const PART: [u8; 2] = [0, 0];

/// A whole has the bytes that it has by itself.
impl<W: Wire, P: Wire> Wire for Seen<W, P> {
    fn put(&self, out: &mut Vec<u8>) {
        match self {
            Self::Whole(whole) => whole.put(out),
            Self::Part(part) => {
                PART.put(out);
                part.put(out);
            }
        }
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(if reader.skip_mark(&PART) {
            Self::Part(reader.take()?)
        } else {
            Self::Whole(reader.take()?)
        })
    }
}

impl Seen {
    /// The header and its certificate.
    pub fn certified(&self) -> &Arc<CertifiedHeader> {
        let (Self::Whole(HeightRecord { certified, .. }) | Self::Part(View { certified, .. })) =
            self;
        certified
    }

    /// The same, so that a certificate that has been checked can replace one that has not.
    pub fn certified_mut(&mut self) -> &mut Arc<CertifiedHeader> {
        let (Self::Whole(HeightRecord { certified, .. }) | Self::Part(View { certified, .. })) =
            self;
        certified
    }

    /// The header.
    pub fn header(&self) -> &Header {
        &self.certified().header
    }

    /// The height.
    pub fn height(&self) -> Height {
        self.header().height
    }

    /// The batches that it shows.
    pub fn batches(&self) -> &[Batch] {
        let (Self::Whole(HeightRecord { batches, .. }) | Self::Part(View { batches, .. })) = self;
        batches
    }

    /// The results of those that committed.
    pub fn results(&self) -> &[BatchResult] {
        let (Self::Whole(HeightRecord { results, .. }) | Self::Part(View { results, .. })) = self;
        results
    }

    /// The decrees that passed at this height, each with its outcome.
    pub fn decrees(&self) -> Vec<Passed> {
        match self {
            Self::Whole(record) => making::decrees(&record.batches, &record.results),
            Self::Part(view) => view.decrees.clone(),
        }
    }

    /// Whose view it is, unless it is a whole height.
    pub fn venue(&self) -> Option<VenueId> {
        match self {
            Self::Whole(_) => None,
            Self::Part(view) => Some(view.venue),
        }
    }

    /// Checks all but the certificate.
    pub fn verify_parts(&self, chain: &Chain) -> Result<(), ProofError> {
        match self {
            Self::Whole(record) => {
                record.check_formats(chain)?;
                record.verify_parts()?;
                record.verify_results()
            }
            Self::Part(view) => view.verify_parts(chain),
        }
    }
}
