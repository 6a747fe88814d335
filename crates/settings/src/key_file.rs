//! A validator's or a venue's private key on disk.
//!
//! Only its owner, and at most its group, can read the file, nothing overwrites it, and no error ever quotes it.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tidewater_types::api::{Delegation, Identity};
use tidewater_types::{Chain, KeyUse, PublicKey, SecretKey};

use super::{FileError, FileKind, TokenKey};

const KEY: FileKind = FileKind::new("key file", "bad_key")
    .secret("it must be TOML with exactly `use`, `public`, and `secret` or `[pkcs11]`");

/// A private key, marked with what it is meant for.
#[derive(Clone, Debug)]
pub struct KeyFile {
    /// What it is meant for.
    pub usage: KeyUse,
    /// The key.
    pub key: SecretKey,
    /// What makes it a venue's read key, if it is one.
    pub delegation: Option<Delegation>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Stored {
    #[serde(rename = "use")]
    usage: KeyUse,
    public: PublicKey,
    secret: Option<Seed>,
    delegation: Option<Delegation>,
    pkcs11: Option<TokenKey>,
}

#[derive(Serialize, Deserialize)]
struct Seed(#[serde(with = "hex")] [u8; 32]);

impl KeyFile {
    /// Draws a new key at random.
    pub fn generate(usage: KeyUse) -> Self {
        Self { usage, key: SecretKey::from_seed(rand::random()), delegation: None }
    }

    /// Marks a key as a test key.
    pub fn test(key: SecretKey) -> Self {
        Self { usage: KeyUse::Test, key, delegation: None }
    }

    /// Writes a new file with mode 0600. It is an error if there is one already.
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        self.write(path, Some(Seed(*self.key.expose_seed())), None)
    }

    /// The same for a key in a token. The file says only where it is.
    pub fn save_place(&self, path: &Path, place: TokenKey) -> Result<(), FileError> {
        self.write(path, None, Some(place))
    }

    fn write(
        &self,
        path: &Path,
        secret: Option<Seed>,
        pkcs11: Option<TokenKey>,
    ) -> Result<(), FileError> {
        let stored = Stored {
            usage: self.usage,
            public: self.key.public(),
            secret,
            pkcs11,
            delegation: self.delegation.clone(),
        };
        let text = toml::to_string(&stored).expect("strings and numbers are valid TOML");
        (File::options().write(true).create_new(true).mode(0o600).open(path))
            .and_then(|mut file| {
                file.write_all(text.as_bytes())?;
                if self.usage == KeyUse::Real {
                    file.sync_all().and_then(|()| crate::sync_name(path))
                } else {
                    Ok(())
                }
            })
            .map_err(|error| KEY.error(path, error))
    }

    /// Reads a key file.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let refuse = |problem: &str| KEY.error(path, problem);
        let stored: Stored = KEY.load(path, Ok)?;
        if stored.usage == KeyUse::Real {
            let file = fs::metadata(path).map_err(|error| KEY.error(path, error))?;
            crate::check_secret_mode(&file).map_err(refuse)?;
        }
        let (key, mismatch) = match (stored.secret, stored.pkcs11) {
            (Some(Seed(seed)), None) => {
                (SecretKey::from_seed(seed), "it is damaged: `public` does not match `secret`")
            }
            (None, Some(mut place)) => {
                place.pin_file = place.pin_file.map(|file| path.with_file_name(file));
                let key = place.find().map_err(|why| {
                    let mut error = KEY.error(path, &why);
                    error.is_refused_pin = matches!(why, crate::pkcs11::TokenError::Pin(_));
                    error
                })?;
                (key, "the token has another key than `public` under that label")
            }
            _ => return Err(refuse("it must have either `secret` or `[pkcs11]`")),
        };
        if key.public() != stored.public {
            return Err(refuse(mismatch));
        }
        Ok(Self { usage: stored.usage, key, delegation: stored.delegation })
    }

    /// Reads a key that may be used on `chain`.
    pub fn load_for(path: &Path, chain: &Chain) -> Result<SecretKey, FileError> {
        Ok(Self::load_usable(path, chain)?.key)
    }

    /// The same for a key whose secret is needed: a validator's, or one that is to be exported.
    pub fn load_in_memory(path: &Path, chain: &Chain) -> Result<SecretKey, FileError> {
        let key = Some(Self::load_for(path, chain)?).filter(SecretKey::is_in_memory);
        key.ok_or_else(|| KEY.error(path, "this needs the secret itself, which is in a token"))
    }

    /// Reads a venue's key or a read key, with which to call `chain`'s validators.
    pub fn load_identity(path: &Path, chain: &Chain) -> Result<Identity, FileError> {
        let identity = Self::load_usable(path, chain)?.identity(chain);
        let problem = "it is neither a venue's key nor a read key on this chain; check the genesis";
        identity.ok_or_else(|| KEY.error(path, problem))
    }

    /// Who the key is on `chain`, if it is a venue's key or a read key there.
    pub fn identity(self, chain: &Chain) -> Option<Identity> {
        match self.delegation {
            Some(delegation) => Identity::reader(chain, self.key, delegation),
            None => Identity::venue(chain, self.key.clone())
                .or_else(|| Identity::auditor(chain, self.key)),
        }
    }

    /// Whether it may be used on `chain`. A test key may not on a real one.
    pub fn suits(&self, chain: &Chain) -> bool {
        self.usage != KeyUse::Test || chain.genesis().test
    }

    fn load_usable(path: &Path, chain: &Chain) -> Result<Self, FileError> {
        let file = Self::load(path)?;
        if !file.suits(chain) {
            let problem = "it is a test key and this is not a test chain; generate a real key";
            return Err(KEY.error(path, problem));
        }
        Ok(file)
    }
}
