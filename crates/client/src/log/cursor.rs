//! Where a reader of the log has got to, across hand-overs.
//!
//! An offline hand-over drops the heights above its base, and the next epoch makes others with the
//! same numbers. So a cursor keeps [marks](Mark) of what was read, and asks for their
//! [fate](Chain::fate).
//!
//! Invariant: a reader that goes on from a cursor misses no transaction, and has read none that is
//! not of the chain's history, or gets an error.

use std::fmt;
use std::str::FromStr;

use tidewater_types::{
    Chain, Epoch, Fate, Header, Height, Mark, Plan, Position, Wire, wire_struct,
};

use crate::{Client, Error};

/// A hand-over that gives nothing up drops fewer heights than this. No signer has logged one above
/// the base, and validators that run together stop within 64 heights of each other.
pub const MOST_DROPPED: u64 = 256;

/// A reader's place in the log. Store it whole, as the text that it displays and parses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor {
    /// The newest epoch that was known when the earlier heights were read.
    pub epoch: Epoch,
    /// The next height to read.
    pub next: Height,
    /// Which history was read. A cursor without it cannot tell the two sides of a fork apart.
    pub trail: Option<Trail>,
}

/// The two headers that show which history a reader has read. Its text is hexadecimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trail {
    /// The start of the chain's id.
    chain: [u8; 8],
    last: Mark,
    /// The last that had transactions, or else the first. All that were read after it are empty.
    binding: Mark,
}
wire_struct!(Trail { chain, last, binding });

impl Cursor {
    /// The place of a reader that knows only its next height, and in which epoch it saved that.
    pub fn bare(epoch: Epoch, next: Height) -> Self {
        Self { epoch, next, trail: None }
    }

    /// The height `next` of the history that `chain` knows now, for a reader that has read nothing.
    pub fn at(chain: &Chain, next: Height) -> Self {
        Self::bare(chain.latest().epoch(), next)
    }

    /// The place after a verified header, for a reader that begins there, when `epoch` is the newest.
    pub fn after(chain: &Chain, epoch: Epoch, last: Mark) -> Self {
        Self::bare(epoch, last.height).ending_at(chain, last)
    }

    pub(super) fn check_chain(&self, chain: &Chain) -> Result<(), Error> {
        let is_its_own = self.trail.is_none_or(|trail| chain.id().0.starts_with(&trail.chain));
        is_its_own.then_some(()).ok_or(Error::ForeignCursor)
    }

    /// The place after the next header. It fails if that is of another history than the last.
    pub(super) fn past(self, chain: &Chain, header: &Header) -> Result<Self, Error> {
        if self.trail.is_some_and(|trail| trail.last.digest != header.previous) {
            return Err(Error::OtherHistory(self.next - 1));
        }
        Ok(self.ending_at(chain, header.into()))
    }

    fn ending_at(self, chain: &Chain, last: Mark) -> Self {
        let binding = self.trail.map(|trail| trail.binding);
        let binding = binding.filter(|it| last.transactions == 0 && it.height < last.height);
        let chain = *chain.id().0.first_chunk().expect("a digest is longer");
        let trail = Some(Trail { chain, last, binding: binding.unwrap_or(last) });
        Self { epoch: self.epoch, next: last.height + 1, trail }
    }

    /// Where a cursor with no trail goes on. It has only the hand-overs' word for what they dropped.
    fn next_by_plans(self, chain: &Chain) -> Result<Height, Error> {
        let Some(base) = chain.end_of(self.epoch) else { return Ok(self.next) };
        if chain.fate_of_lost(self.epoch) == Fate::GivenUp && self.next > Height(1) {
            return Err(self.in_doubt(chain, base.height));
        }
        Ok(self.next.min(base.height + 1))
    }

    fn in_doubt(self, chain: &Chain, base: Height) -> Error {
        Error::CursorGivenUp { base, next: self.next.min(base + 1), epoch: chain.latest().epoch() }
    }
}

/// `EPOCH-HEIGHT` with the last height that was read, and then any trail after another dash.
impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.epoch, self.next.0.saturating_sub(1))?;
        self.trail.iter().try_for_each(|trail| write!(f, "-{trail}"))
    }
}

impl FromStr for Cursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let mut parts = text.splitn(3, '-');
        let mut number = || parts.next()?.parse().ok().filter(|&number| number < u64::MAX);
        let (epoch, last) = number().zip(number()).ok_or(Error::BadCursor)?;
        let trail = parts.next().map(Trail::from_str).transpose()?;
        if trail.is_some_and(|it| it.last.height != Height(last) || it.last.epoch > Epoch(epoch)) {
            return Err(Error::BadCursor);
        }
        Ok(Self { epoch: Epoch(epoch), next: Height(last + 1), trail })
    }
}

impl fmt::Display for Trail {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.encode()))
    }
}

impl FromStr for Trail {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let bytes = hex::decode(text).or(Err(Error::BadCursor))?;
        Self::decode(&bytes.into()).or(Err(Error::BadCursor))
    }
}

/// The base of a known plan, or the lower one to which a later plan has gone back.
fn last_kept(chain: &Chain, plan: &Plan) -> Height {
    chain.end_of(plan.epoch() - 1).expect("the plan has ended it").height
}

impl Client {
    /// The same place after every known hand-over. It goes back over empty heights that were
    /// dropped, and fails if a transaction that was read may have been. A log does this by itself.
    pub async fn carry_over(&self, cursor: Cursor) -> Result<Cursor, Error> {
        let (chain, epoch) = (self.chain(), self.chain().latest().epoch());
        cursor.check_chain(chain)?;
        let Some(base) = chain.end_of(cursor.epoch).filter(|_| cursor.epoch < epoch) else {
            return Ok(cursor);
        };
        let Some(Trail { last, binding, .. }) = cursor.trail else {
            return Ok(Cursor::bare(epoch, cursor.next_by_plans(chain)?));
        };
        let carried = Cursor { epoch, ..cursor };
        // The next header must name `last`, so it will settle any doubt that is left.
        let fate = match chain.fate(last) {
            Fate::Unknown => self.fate(last).await?,
            fate => fate,
        };
        match fate {
            Fate::Stands | Fate::Unknown => return Ok(carried),
            Fate::Forked => return Err(Error::OtherHistory(last.height)),
            Fate::DroppedEmpty | Fate::GivenUp => {}
        }
        let is_idle_since_base =
            base.height < last.height && base.next_position() == last.next_position();
        match self.fate(binding).await? {
            Fate::Stands if !is_idle_since_base => Ok(carried.ending_at(chain, binding)),
            Fate::Stands | Fate::DroppedEmpty => Ok(carried.ending_at(chain, (&base).into())),
            Fate::Forked => Err(Error::OtherHistory(binding.height)),
            Fate::GivenUp if binding.transactions > 0 => Err(Error::GivenUp(binding.height)),
            _ if last.next_position() == Position(0) => Ok(Cursor::bare(epoch, Height(1))),
            Fate::GivenUp | Fate::Unknown => Err(cursor.in_doubt(chain, base.height)),
        }
    }

    /// [`Chain::fate`], made sure of by the chain's own header at that height, unless it is pruned.
    async fn fate(&self, mark: Mark) -> Result<Fate, Error> {
        let fate = self.chain().fate(mark);
        if !matches!(fate, Fate::Stands | Fate::Unknown) {
            return Ok(fate);
        }
        match self.header(mark.height).await {
            Ok(kept) if kept.header.digest() == mark.digest => Ok(Fate::Stands),
            Ok(_) => Ok(self.chain().fate_of_lost(mark.epoch)),
            Err(Error::NotHeld) => Ok(fate),
            Err(error) => Err(error),
        }
    }

    /// The cursor for a reader that knows only its next height. It is [`Error::AmbiguousHeight`] if
    /// that would miss transactions, had it been saved before a hand-over.
    pub async fn cursor_at(&self, next: Height) -> Result<Cursor, Error> {
        self.follow_epochs().await?;
        let cursor = Cursor::at(self.chain(), next);
        self.refuse_ambiguous(next).await.map(|()| cursor)
    }

    /// The same refusal for a position. Only a hand-over that gives heights up uses any again.
    pub(super) fn refuse_ambiguous_position(&self, first: Position) -> Result<(), Error> {
        match self.chain().hand_overs().iter().find(|it| it.plan.gives_up) {
            Some(it) if first > Position(0) => {
                Err(Error::AmbiguousHeight(last_kept(self.chain(), &it.plan)))
            }
            _ => Ok(()),
        }
    }

    /// Refuses to start from a bare height if that would miss transactions, had it been saved
    /// before a known hand-over.
    pub(super) async fn refuse_ambiguous(&self, first: Height) -> Result<(), Error> {
        for hand_over in self.chain().hand_overs() {
            let (plan, base) = (&hand_over.plan, &hand_over.plan.base);
            let is_ambiguous = if plan.gives_up {
                first > Height(1)
            } else if plan.online.is_none()
                && (1..=MOST_DROPPED).contains(&first.since(base.height + 1))
            {
                match self.header(first - 1).await {
                    Err(Error::NotHeld) => true,
                    last => last?.header.next_position() > base.next_position(),
                }
            } else {
                false
            };
            if is_ambiguous {
                return Err(Error::AmbiguousHeight(last_kept(self.chain(), plan)));
            }
        }
        Ok(())
    }
}
