//! One epoch of a chain: the checked genesis, the epoch's charter, and the thresholds that follow.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use crate::protocol::{FIRST_VERSION, REHEARSAL_VERSION, VERSION};
use crate::{
    Accelerator, Charter, Decree, Digest, Epoch, Flaw, Genesis, Order, Protocol, PublicKey, Role,
    ValidatorEntry, ValidatorId, ValidatorSet, VenueId,
};

/// The validators' numbers, and the thresholds that follow from how many they are.
///
/// The numbers may have gaps. So a table with a row for each validator has [`Committee::span`] rows,
/// and not [`Committee::size`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Committee {
    members: ValidatorSet,
    size: usize,
    span: usize,
}

impl Committee {
    /// A committee of these validators, of whom there must be at least one.
    pub fn new(members: ValidatorSet) -> Self {
        let highest = members.iter().last().expect("a committee has a member");
        Self { members, size: members.len(), span: highest.index() + 1 }
    }

    /// A committee of 1 to [`crate::MAX_VALIDATORS`] validators, numbered from 0 without a gap.
    pub fn of(size: usize) -> Self {
        assert!((1..=crate::MAX_VALIDATORS).contains(&size));
        Self::new((0..size as u16).map(ValidatorId).collect())
    }

    /// `n`.
    pub fn size(&self) -> usize {
        self.size
    }

    /// One more than the highest number.
    pub fn span(&self) -> usize {
        self.span
    }

    /// `f`: how many validators may crash or lie.
    pub fn max_faulty(&self) -> usize {
        (self.size - 1) / 3
    }

    /// Any two quorums share an honest validator. `2f + 1` gives that only when `n = 3f + 1`.
    pub fn quorum(&self) -> usize {
        self.size - self.max_faulty()
    }

    /// `f + 1`: the fewest validators that must include an honest one.
    pub fn one_honest(&self) -> usize {
        self.max_faulty() + 1
    }

    /// Whether `set` is a quorum.
    pub fn is_quorum(&self, set: ValidatorSet) -> bool {
        set.len() >= self.quorum()
    }

    /// Whether `id` names a validator.
    pub fn contains(&self, id: ValidatorId) -> bool {
        self.members.contains(id)
    }

    /// Every validator, in order.
    pub fn members(&self) -> impl Iterator<Item = ValidatorId> + use<> {
        self.members.iter()
    }

    /// Every validator, as a set.
    pub fn set(&self) -> ValidatorSet {
        self.members
    }
}

/// Something that only a test chain may do was asked of a real one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this works on a test chain only")]
pub struct NotATestChain;

/// Why this program cannot be a validator under some charter.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unrunnable {
    /// The charter has this version of the protocol.
    #[error("it needs version {0} of the protocol, which this program lacks; upgrade it")]
    Version(u32),
    /// A parameter is unknown, or out of its range.
    #[error("the parameter {0}")]
    Parameter(Flaw),
}

/// Everything that is fixed during one epoch of one chain: all that is needed to check a batch, a
/// vertex or a certificate of that epoch. [`crate::Epochs`] has one for each.
#[derive(Clone, Debug)]
pub struct Chain {
    id: Digest,
    genesis: Arc<Genesis>,
    charter: Charter,
    committee: Committee,
    protocol: Protocol,
    validators: BTreeMap<ValidatorId, ValidatorEntry>,
    accelerator: OnceLock<Arc<dyn Accelerator>>,
    /// That of the epoch before, which knows every key but the new ones.
    inherited_accelerator: Option<Arc<dyn Accelerator>>,
}

impl Chain {
    /// Checks a genesis, and gives epoch 0 of its chain.
    ///
    /// Whoever reads a test chain's genesis from a file also calls [`Genesis::check_members`].
    pub fn new(genesis: Genesis) -> Result<Self, Flaw> {
        genesis.check()?;
        Ok(Self {
            id: genesis.chain_id(),
            charter: Charter::first(&genesis),
            committee: Committee::of(genesis.validators.len()),
            protocol: genesis.protocol,
            validators: (0..).map(ValidatorId).zip(genesis.validators.iter().cloned()).collect(),
            genesis: Arc::new(genesis),
            accelerator: OnceLock::new(),
            inherited_accelerator: None,
        })
    }

    /// The next epoch, as it will be if `decree` takes effect. This does not say that the decree
    /// has passed, nor that this program [can run](Self::check_runnable) that epoch.
    pub fn next(&self, decree: &Decree) -> Result<Self, Flaw> {
        let (charter, mut validators) = (self.charter.after(decree)?, self.validators.clone());
        for (order, joining) in decree.orders_with_keys()? {
            match (order, joining.first().map(|one| (one.key.clone(), one.role.clone()))) {
                (&Order::Seat(id), Some((key, Role::Validator { address, api }))) => {
                    validators.insert(id, ValidatorEntry { key, address, api });
                }
                (Order::Unseat(id), _) => drop(validators.remove(id)),
                _ => {}
            }
        }
        Ok(Self {
            id: self.id,
            genesis: self.genesis.clone(),
            committee: Committee::new(charter.validator_set()),
            protocol: Protocol::reading(&charter.parameters),
            charter,
            validators,
            accelerator: OnceLock::new(),
            inherited_accelerator: self.any_accelerator().cloned(),
        })
    }

    /// Whether this program can be a validator in this epoch. `may_rehearse` says whether its
    /// operator has allowed [`REHEARSAL_VERSION`], which only a test chain heeds.
    pub fn check_runnable(&self, may_rehearse: bool) -> Result<(), Unrunnable> {
        let version = self.version();
        let is_rehearsal = version == REHEARSAL_VERSION && may_rehearse && self.genesis.test;
        if !(FIRST_VERSION..=VERSION).contains(&version) && !is_rehearsal {
            return Err(Unrunnable::Version(version));
        }
        Protocol::of(&self.charter.parameters).map(drop).map_err(Unrunnable::Parameter)
    }

    /// From now on, takes `accelerator`'s word that a signature is good. Only a test chain may: a
    /// real one checks every signature with ed25519-zebra. A second call changes nothing. A later
    /// epoch goes on with the same one until it is given its own.
    pub fn accelerate(&self, accelerator: Box<dyn Accelerator>) -> Result<(), NotATestChain> {
        if !self.genesis.test {
            return Err(NotATestChain);
        }
        self.accelerator.get_or_init(|| accelerator.into());
        Ok(())
    }

    pub(crate) fn accelerator(&self) -> Option<&dyn Accelerator> {
        self.any_accelerator().map(Arc::as_ref)
    }

    fn any_accelerator(&self) -> Option<&Arc<dyn Accelerator>> {
        self.accelerator.get().or(self.inherited_accelerator.as_ref())
    }

    /// The digest of the genesis. It is the same in every epoch.
    pub fn id(&self) -> Digest {
        self.id
    }

    /// The genesis. Its members and its protocol are those of epoch 0, and may be long gone.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// Which epoch this is.
    pub fn epoch(&self) -> Epoch {
        self.charter.epoch
    }

    /// This epoch's members and parameters.
    pub fn charter(&self) -> &Charter {
        &self.charter
    }

    /// The version of the protocol that this epoch runs.
    pub fn version(&self) -> u32 {
        self.charter.version
    }

    /// The protocol's parameters. They are within their ranges if the epoch is runnable.
    pub fn protocol(&self) -> &Protocol {
        &self.protocol
    }

    /// The committee.
    pub fn committee(&self) -> Committee {
        self.committee
    }

    /// A validator's key and addresses, if it sits in this epoch.
    pub fn validator(&self, id: ValidatorId) -> Option<&ValidatorEntry> {
        self.validators.get(&id)
    }

    /// Every validator's key and addresses, in rising order of number.
    pub fn validators(&self) -> impl ExactSizeIterator<Item = (ValidatorId, &ValidatorEntry)> {
        self.validators.iter().map(|(&id, entry)| (id, entry))
    }

    /// A validator's key, if it sits in this epoch.
    pub fn validator_key(&self, id: ValidatorId) -> Option<&PublicKey> {
        self.validator(id).map(|entry| &entry.key)
    }

    /// A venue's key, if it has one in this epoch.
    pub fn venue_key(&self, id: VenueId) -> Option<&PublicKey> {
        self.charter.venue_key(id)
    }

    /// How many venues have numbers, the removed ones among them.
    pub fn venue_count(&self) -> usize {
        self.charter.venues.len()
    }
}
