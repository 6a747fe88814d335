//! Where a reader of the log has got to, across hand-overs.
//!
//! An offline hand-over drops the heights above its base, and the next epoch makes others with the
//! same numbers. So a height says where to go on only together with an epoch.
//!
//! Invariant: a reader that goes on from a cursor misses no transaction, or gets an error.

use tidewater_types::{Chain, Epoch, Height, Plan, Position};

use crate::{Client, Error};

/// A hand-over that gives nothing up drops fewer heights than this. No signer has logged one above
/// the base, and validators that run together stop within 64 heights of each other.
const MOST_DROPPED: u64 = 256;

/// A reader's place in the log. Store both fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor {
    /// The newest epoch that was known when the earlier heights were read.
    pub epoch: Epoch,
    /// The next height to read.
    pub next: Height,
}

impl Cursor {
    /// The height `next` of the history that `chain` knows now, for a reader that has read nothing.
    pub fn at(chain: &Chain, next: Height) -> Self {
        Self { epoch: chain.latest().epoch(), next }
    }

    /// The same place after every hand-over that `chain` knows.
    ///
    /// It fails if one of them gave heights up, since a cursor does not say what was read, nor from
    /// which side of a fork.
    pub fn cross_hand_overs(mut self, chain: &Chain) -> Result<Self, Error> {
        for hand_over in chain.hand_overs().iter().skip(self.epoch.0 as usize) {
            let (plan, base) = (&hand_over.plan, hand_over.plan.base.height);
            if plan.gives_up && self.next > Height(1) {
                return Err(Error::CursorGivenUp(last_kept(chain, plan)));
            }
            self = Self { epoch: plan.epoch(), next: self.next.min(base + 1) };
        }
        Ok(self)
    }
}

/// The base of a known plan, or the lower one to which a later plan has gone back.
fn last_kept(chain: &Chain, plan: &Plan) -> Height {
    chain.end_of(plan.epoch() - 1).expect("the plan has ended it").height
}

impl Client {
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
