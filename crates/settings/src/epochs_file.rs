//! The file of a chain's hand-overs, which holds the same JSON as `GET /v1/epochs` answers.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidewater_types::api::Epochs;
use tidewater_types::{
    Ancestry, Chain, Digest, Epoch, HandOver, MAX_VALIDATORS, ProofError, PublicKey, ValidatorId,
};

use crate::{FileError, FileKind, NodeConfig, load_chain, publish, sync_name};

const EPOCHS: FileKind = FileKind::new("epochs file", "bad_epochs");
const RIVAL_EPOCHS: FileKind = FileKind::new("epochs file", "forked");

/// Has `chain` verify and follow every hand-over in the file.
pub fn load_epochs(path: &Path, chain: &Chain) -> Result<(), FileError> {
    let EpochsFile { hand_overs, ancestry } = read(path)?;
    // A file that ends before the trusted hand-over is not followed.
    let mut ancestry = ancestry.iter().filter(|_| chain.awaited().is_none());
    let learn = |()| ancestry.try_for_each(|it| chain.learn_ancestry(it));
    chain.follow_all(&hand_overs).and_then(learn).map_err(|why| match why {
        ProofError::RivalHandOver(_) => RIVAL_EPOCHS.error(path, why),
        _ => EPOCHS.error(path, why),
    })
}

/// Durably replaces the file with every hand-over that `chain` has followed.
pub fn save_epochs(path: &Path, chain: &Chain) -> Result<(), FileError> {
    write(path, &Epochs { hand_overs: chain.hand_overs() })
}

/// [`Epochs`], and what `tidewater epochs` adds to those for a verifier.
#[derive(serde::Deserialize)]
struct EpochsFile {
    hand_overs: Vec<Arc<HandOver>>,
    #[serde(default)]
    ancestry: Vec<Ancestry>,
}

fn read(path: &Path) -> Result<EpochsFile, FileError> {
    serde_json::from_str(EPOCHS.read(path)?.trim_start_matches('\u{feff}'))
        .map_err(|why| EPOCHS.error(path, format!("it is not what /v1/epochs answers ({why})")))
}

fn write(path: &Path, value: &impl serde::Serialize) -> Result<(), FileError> {
    let json = serde_json::to_vec(value).expect("it holds only text, numbers and lists");
    let draft = path.with_added_extension("draft");
    let written = fs::write(&draft, json).and_then(|()| publish(&draft, path));
    written.map_err(|error| EPOCHS.error(path, error))
}

impl NodeConfig {
    /// The chain of its genesis, in the latest epoch of its epochs file if there is one.
    pub fn load_chain(&self) -> Result<Chain, FileError> {
        let (mut chain, path) = (load_chain(&self.genesis)?, &self.epochs_file);
        if self.is_next_program {
            chain = chain.rehearsing_next_version().map_err(|why| EPOCHS.error(path, why))?;
        }
        if path.try_exists().map_err(|error| EPOCHS.error(path, error))? {
            load_epochs(path, &chain)?;
        }
        Ok(chain.having_left(self.load_left()?).latest())
    }

    /// Durably adds to the plans that signers [have left](Chain::having_left).
    pub fn note_left(&self, plans: impl Iterator<Item = Digest>) -> Result<(), FileError> {
        let known = self.load_left()?;
        let all = BTreeSet::from_iter(plans.chain(known.iter().copied()));
        if all == known { Ok(()) } else { write(&self.left_file(), &all) }
    }

    fn load_left(&self) -> Result<BTreeSet<Digest>, FileError> {
        let path = self.left_file();
        if !path.try_exists().map_err(|error| EPOCHS.error(&path, error))? {
            return Ok(BTreeSet::new());
        }
        serde_json::from_str(&EPOCHS.read(&path)?)
            .map_err(|why| EPOCHS.error(&path, format!("it is not a list of digests ({why})")))
    }

    fn left_file(&self) -> PathBuf {
        self.epochs_file.with_added_extension("left")
    }

    /// Durably keeps a hand-over that [forks](Chain::is_forked_by) the chain, beside the epochs file.
    pub fn save_rival(&self, rival: Arc<HandOver>) -> Result<(), FileError> {
        write(&self.rival_file(), &Epochs { hand_overs: vec![rival] })
    }

    /// The rival that was kept, unless a later hand-over has ended the epoch that it forked.
    pub fn load_rival(&self, chain: &Chain) -> Result<Option<Arc<HandOver>>, FileError> {
        let path = self.rival_file();
        if !path.try_exists().map_err(|error| EPOCHS.error(&path, error))? {
            return Ok(None);
        }
        Ok(read(&path)?.hand_overs.into_iter().find(|it| chain.is_forked_by(it)))
    }

    /// Durably notes, outside the data folder, that this epoch has been given a folder which does
    /// not know what the key has signed. One that was moved aside then knows that no longer either.
    pub fn note_replaced_in(&self, chain: &Chain) -> Result<(), FileError> {
        let path = self.replaced_file(chain);
        let noted = fs::write(&path, "").and_then(|()| sync_name(&path));
        noted.map_err(|error| EPOCHS.error(&path, error))
    }

    /// Whether that has been [noted](Self::note_replaced_in).
    pub fn was_replaced_in(&self, chain: &Chain) -> Result<bool, FileError> {
        let path = self.replaced_file(chain);
        path.try_exists().map_err(|error| EPOCHS.error(&path, error))
    }

    fn replaced_file(&self, chain: &Chain) -> PathBuf {
        self.epochs_file.with_added_extension(format!("forgot-in-{}", chain.epoch()))
    }

    fn rival_file(&self) -> PathBuf {
        self.epochs_file.with_added_extension("rival")
    }

    /// The number of the validator with this key: the one that it sits under, or else the setting
    /// `number`, or else the last that it sat under.
    pub fn number_in(&self, chain: &Chain, key: &PublicKey) -> Option<ValidatorId> {
        let epochs = (0..=chain.epoch().0).rev().filter_map(|epoch| chain.in_epoch(Epoch(epoch)));
        let mut held = epochs.map(|epoch| epoch.charter().validator_of(key));
        let set = self.number.filter(|number| number.index() < MAX_VALIDATORS);
        held.next().flatten().or(set).or_else(|| held.flatten().next())
    }
}
