//! What each behaviour does to the next core, as a choice of a few independent lies.
//!
//! Any liar may win a lot, so each tactic says both how to treat an honest leader and how to lead.

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use tidewater_workload::Behaviour;

/// What a liar's marks say. But for the first, it writes its vertices itself, and hurries them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ballot {
    /// It sends the vertices of its real validator, and so leads as that does.
    Honest,
    /// It claims to hold, lock and commit whatever any leader has just sent.
    Eager,
    /// It does that for a liar. An honest leader gets no vote, and is always wished away.
    Partisan,
    /// It votes for nobody.
    Blank,
    /// It always wishes, and opens each term with its ticket and an empty first anchor.
    Early,
    /// Each vertex is an empty first anchor: of the next term, once anyone wishes for that. It
    /// hurries nobody.
    Ready,
}

/// What a vertex of its own writing acknowledges.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Acks {
    Honest,
    None,
    /// As many parcels as fit, none of which exists.
    Invented,
}

/// Which honest validators get its vertices while one of them leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Show {
    All,
    Nobody,
    /// The leader at once, and the rest when it has pinned them, but before they could be doubted.
    Late,
    /// As few of those near the leader as keep it from being doubted.
    Lure,
    /// The leader alone. The liars take turns, since each is then doubted.
    Mule,
    /// The furthest from the leader alone, late, in every other round.
    Ambush,
    /// All get one twin, and the leader a full one. The liars take turns, since each is then shunned.
    Twins,
    /// All, but for a round now and then in which only the leader gets any liar's.
    Volley,
    /// A few in one region, whoever leads.
    Pioneers,
    /// The same few, too late to hurry their rounds.
    Sleepless,
}

/// What a lying leader's anchors are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Anchors {
    /// It pins all that it has.
    Fair,
    /// It pins as little of the honest as is valid.
    Least,
    /// It pins nothing but its parents, so its anchors are soon invalid.
    Cheating,
    /// Its first anchor follows one whose author is no validator.
    Stranger,
    /// It pins no other liar for as long as a pin can wait, and then all that it has.
    Hoarding,
    /// It keeps its seat with pings for as long as it can, and makes none.
    None,
}

/// Which honest validators get the liars' vertices while a liar leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reach {
    All,
    /// Only as many as a quorum needs. The furthest must fetch everything.
    Starve,
    /// All get the anchors. The rest go only to the two whose holds a proof needs.
    Two,
    /// Those get one chain, with the liars' votes and locks for it, and the furthest get another.
    Split,
}

/// What else it sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Noise {
    None,
    /// A head of a distant round, which counts towards every quorum of rounds.
    Boast,
    /// Light parcels that too few get for any to be ordered, so that all go on acknowledging them.
    Clog,
    /// The same, with a twin for half of the victims.
    Scatter,
    /// As many small requests for vertices as its victims will answer.
    Drain,
    Forge,
    Garble,
    Flood,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Tactic {
    pub ballot: Ballot,
    pub acks: Acks,
    pub show: Show,
    pub anchors: Anchors,
    pub reach: Reach,
    /// Whether a lying leader's anchors come as late as they can without ending its term.
    pub rides: bool,
    /// Whether it answers honest validators, and sends them its signatures on headers.
    pub helps: bool,
    pub noise: Noise,
}

impl Tactic {
    const HONEST: Self = Self {
        ballot: Ballot::Honest,
        acks: Acks::Honest,
        show: Show::All,
        anchors: Anchors::Fair,
        reach: Reach::All,
        rides: false,
        helps: true,
        noise: Noise::None,
    };

    /// What the hardest attacks share.
    const HOSTILE: Self =
        Self { ballot: Ballot::Partisan, acks: Acks::None, helps: false, ..Self::HONEST };

    /// # Panics
    /// If the behaviour has no tactic of its own on the next core.
    pub fn of(behaviour: Behaviour) -> Self {
        let (honest, hostile) = (Self::HONEST, Self::HOSTILE);
        let heavy = Self { acks: Acks::Invented, ..hostile };
        match behaviour {
            Behaviour::SilentAnchor => {
                Self { ballot: Ballot::Blank, anchors: Anchors::None, ..honest }
            }
            Behaviour::Slow => Self { show: Show::Late, rides: true, ..honest },
            Behaviour::Equivocate => Self { show: Show::Twins, reach: Reach::Split, ..hostile },
            Behaviour::Withhold => {
                Self { show: Show::Lure, reach: Reach::Starve, helps: false, ..honest }
            }
            Behaviour::Censor => {
                Self { ballot: Ballot::Eager, acks: Acks::None, anchors: Anchors::Least, ..honest }
            }
            Behaviour::Forge => Self { noise: Noise::Forge, ..honest },
            Behaviour::Flood => Self { noise: Noise::Flood, ..honest },
            Behaviour::OldKeys => honest,
            Behaviour::Abstain | Behaviour::FalseReady => hostile,
            Behaviour::Hide => Self { show: Show::Lure, reach: Reach::Starve, ..heavy },
            Behaviour::Mule => Self { show: Show::Mule, ..heavy },
            Behaviour::Ambush => Self { show: Show::Ambush, ..heavy },
            Behaviour::Hurry => Self { noise: Noise::Boast, show: Show::Nobody, ..hostile },
            Behaviour::Clog => Self { noise: Noise::Clog, ..Self::of(Behaviour::LeadCensor) },
            Behaviour::Drain => Self { noise: Noise::Drain, ..hostile },
            Behaviour::LeadRide => Self { rides: true, ..hostile },
            Behaviour::LeadCensor => Self { anchors: Anchors::Least, rides: true, ..hostile },
            Behaviour::LeadStarve => {
                Self { anchors: Anchors::Least, reach: Reach::Starve, rides: true, ..heavy }
            }
            Behaviour::LeadTwins => Self { reach: Reach::Split, ..heavy },
            Behaviour::LeadCheat => Self { anchors: Anchors::Cheating, ..hostile },
            Behaviour::LeadStall => Self { anchors: Anchors::None, ..hostile },
            Behaviour::Stranger => Self { anchors: Anchors::Stranger, ..hostile },
            Behaviour::Volley => Self { show: Show::Volley, ..hostile },
            Behaviour::Forestall => {
                let (ballot, show) = (Ballot::Early, Show::Pioneers);
                Self { ballot, show, anchors: Anchors::None, ..hostile }
            }
            Behaviour::Scatter => Self { noise: Noise::Scatter, ..Self::of(Behaviour::LeadCensor) },
            Behaviour::LeadHoard => {
                let noise = Noise::Boast;
                Self {
                    anchors: Anchors::Hoarding,
                    reach: Reach::Two,
                    show: Show::Nobody,
                    noise,
                    ..heavy
                }
            }
            Behaviour::Rouse => Self { show: Show::Sleepless, ..heavy },
            Behaviour::Garble => Self { noise: Noise::Garble, helps: true, ..hostile },
            Behaviour::Waylay => Self { ballot: Ballot::Ready, anchors: Anchors::None, ..hostile },
            other => panic!("`{other}` has no tactic on the next core"),
        }
    }

    /// Any mixture, for `medley`.
    pub fn draw(random: &mut impl Rng) -> Self {
        fn pick<T: Copy>(random: &mut impl Rng, options: &[T]) -> T {
            *options.choose(random).expect("there are options")
        }
        use Show::{All, Ambush, Late, Lure, Mule, Nobody, Twins};
        let anchors = [Anchors::Fair, Anchors::Least, Anchors::Cheating, Anchors::None];
        Self {
            ballot: pick(random, &[Ballot::Eager, Ballot::Partisan, Ballot::Partisan]),
            acks: pick(random, &[Acks::Honest, Acks::None, Acks::Invented]),
            show: pick(random, &[All, Nobody, Late, Lure, Mule, Ambush, Twins]),
            anchors: anchors[pick(random, &[0, 0, 1, 1, 1, 2, 3])],
            reach: pick(random, &[Reach::All, Reach::Starve, Reach::Split]),
            rides: random.random(),
            helps: random.random_ratio(1, 4),
            noise: pick(
                random,
                &[Noise::None, Noise::None, Noise::Boast, Noise::Clog, Noise::Flood],
            ),
        }
    }
}
