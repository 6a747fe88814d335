//! A venue's or a councillor's Ed25519 key in a PKCS #11 token, such as an HSM's.

mod gate;
mod module;
mod watchdog;

use std::mem::ManuallyDrop;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::{env, fs};

use cryptoki::context::Pkcs11;
use cryptoki::error::{Error, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use cryptoki::types::AuthPin;
use serde::{Deserialize, Serialize};
use tidewater_types::{PublicKey, SecretKey, Signature, SigningDevice, SigningError};

use self::gate::Pass;
use self::module::{Login, Module};
use self::watchdog::Watchdog;

const PIN_VARIABLE: &str = "TIDEWATER_PIN";
/// The object identifier of Ed25519, in DER (RFC 8410).
const ED25519: [u8; 5] = [0x06, 0x03, 0x2b, 0x65, 0x70];

/// Where a key is.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenKey {
    /// The maker's PKCS #11 library.
    pub module: PathBuf,
    /// The token's label.
    pub token: String,
    /// The key's label.
    pub label: String,
    /// A file with the user's PIN. Without one, the PIN is in `TIDEWATER_PIN`.
    pub pin_file: Option<PathBuf>,
}

/// Why a token's key cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum TokenError {
    /// The library or the token refused.
    #[error("{0}")]
    Refused(#[from] Error),
    /// Something that was named is not there.
    #[error("{0}")]
    Missing(String),
    /// The token would not take the PIN, or one more wrong one would lock it.
    #[error("{0}")]
    Pin(String),
    /// The library has not returned in time, from this call or an earlier one.
    #[error("the token has not answered for 30 s")]
    Hung,
    /// No thread could be started for the call.
    #[error("{0}")]
    System(#[from] std::io::Error),
}

impl TokenKey {
    /// Has the token make a key with this label, which can never be read out.
    pub fn generate(&self) -> Result<SecretKey, TokenError> {
        let _pass = Pass::take();
        let token = Token::load(self)?;
        let _inside = token.module.enter();
        let session = token.log_in(Pkcs11::open_rw_session)?;
        let label = || self.label.clone().into_bytes();
        let both = [Attribute::Token(true), Attribute::Label(label()), Attribute::Id(label())];
        let public = [Attribute::EcParams(ED25519.into()), Attribute::Verify(true)];
        let private = [
            Attribute::Private(true),
            Attribute::Sensitive(true),
            Attribute::Extractable(false),
            Attribute::Sign(true),
        ];
        let (public, private) = ([&both[..], &public].concat(), [&both[..], &private].concat());
        session.generate_key_pair(&Mechanism::EccEdwardsKeyPairGen, &public, &private)?;
        self.find_now()
    }

    /// The key pair that has this label.
    pub fn find(&self) -> Result<SecretKey, TokenError> {
        let place = self.clone();
        Watchdog::default().call(move || place.find_now())
    }

    fn find_now(&self) -> Result<SecretKey, TokenError> {
        let pass = Pass::take();
        let token = Arc::new(Token::load(self)?);
        let _inside = token.module.enter();
        let (session, private) = token.open()?;
        pass.close_at_exit();
        let public = token.object(&session, ObjectClass::PUBLIC_KEY)?;
        // Some tokens wrap the point in a DER string, and some do not.
        let public = match &session.get_attributes(public, &[AttributeType::EcPoint])?[..] {
            [Attribute::EcPoint(point)] if point.len() <= 34 => point.last_chunk().copied(),
            _ => None,
        };
        let public = public.map(PublicKey::from_bytes).ok_or_else(|| {
            TokenError::Missing(format!("the key {:?} is not an Ed25519 key", self.label))
        })?;
        *token.open.lock().expect(POISONED) =
            Arc::new(Some(Login::new(&token.module, (session, private))).into());
        let device = Device { token: Some(token.clone()), watchdog: Watchdog::default() };
        Ok(SecretKey::in_device(public, Arc::new(device)))
    }

    fn pin(&self) -> Result<AuthPin, TokenError> {
        let read = |path: &Path| {
            fs::read_to_string(path).map_err(|why| format!("cannot read {}: {why}", path.display()))
        };
        let text = self.pin_file.as_deref().map(read).unwrap_or_else(|| {
            env::var(PIN_VARIABLE).or(Err(format!("set {PIN_VARIABLE} to the token's PIN")))
        });
        let text = text.map_err(TokenError::Missing)?;
        Ok(text.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n']).into())
    }
}

const POISONED: &str = "nothing panics under the lock";

type Open = Mutex<Option<Login>>;

struct Token {
    place: TokenKey,
    library: Pkcs11,
    module: Arc<Module>,
    /// It is forgotten once refused, since a few more tries would lock the token.
    pin: Mutex<Option<AuthPin>>,
    /// It is replaced once a call has hung in it.
    open: Mutex<Arc<Open>>,
    has_hung: AtomicBool,
    /// Taken only to close the session and unload the module. It is last, so that it outlives both.
    last_pass: Option<Pass>,
}

impl Drop for Token {
    fn drop(&mut self) {
        self.last_pass = Some(Pass::take());
        let _inside = self.module.enter();
        *self.open.lock().expect(POISONED) = Arc::default();
    }
}

impl Token {
    fn load(place: &TokenKey) -> Result<Self, TokenError> {
        let library = Pkcs11::new(&place.module).map_err(|why| {
            TokenError::Missing(format!("cannot load {}: {why}", place.module.display()))
        })?;
        let module = Module::at(&place.module);
        let inside = module.enter();
        module.start(&library)?;
        drop(inside);
        let pin = Mutex::new(Some(place.pin()?));
        Ok(Self {
            place: place.clone(),
            library,
            module,
            pin,
            open: Mutex::default(),
            has_hung: false.into(),
            last_pass: None,
        })
    }

    fn log_in(
        &self,
        open: fn(&Pkcs11, cryptoki::slot::Slot) -> Result<Session, Error>,
    ) -> Result<Session, TokenError> {
        let Self { library, place: TokenKey { token, .. }, .. } = self;
        let is_ours = |&slot: &_| library.get_token_info(slot).is_ok_and(|it| it.label() == token);
        let slot = library.get_slots_with_token()?.into_iter().find(is_ours);
        let slot = slot.ok_or(TokenError::Missing(format!("no token has the label {token:?}")))?;
        // A program that is restarted cannot remember a refusal, and the token does.
        let state = library.get_token_info(slot)?;
        if state.user_pin_count_low() && state.user_pin_final_try() {
            return Err(TokenError::Pin(format!(
                "one more wrong PIN would lock the token {token:?}; first log in with its maker's tool"
            )));
        }
        // A login that never returns must not keep the lock.
        let (session, pin) = (open(library, slot)?, self.pin.lock().expect(POISONED).clone());
        match pin.as_ref().map(|pin| session.login(UserType::User, Some(pin))) {
            Some(Ok(()) | Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _))) => Ok(session),
            Some(Err(Error::Pkcs11(
                RvError::PinIncorrect
                | RvError::PinInvalid
                | RvError::PinLenRange
                | RvError::PinLocked,
                _,
            )))
            | None => {
                *self.pin.lock().expect(POISONED) = None;
                Err(TokenError::Pin(format!("the token {token:?} refused the PIN")))
            }
            Some(Err(error)) => Err(error.into()),
        }
    }

    fn open(&self) -> Result<(Session, ObjectHandle), TokenError> {
        let session = self.log_in(Pkcs11::open_ro_session)?;
        let private = self.object(&session, ObjectClass::PRIVATE_KEY)?;
        Ok((session, private))
    }

    fn object(&self, session: &Session, class: ObjectClass) -> Result<ObjectHandle, TokenError> {
        let label = &self.place.label;
        let wanted = [
            Attribute::Class(class),
            Attribute::KeyType(KeyType::EC_EDWARDS),
            Attribute::Label(label.clone().into_bytes()),
        ];
        match session.find_objects(&wanted)?[..] {
            [object] => Ok(object),
            ref found => Err(TokenError::Missing(format!(
                "the token must have one Ed25519 key pair with the label {label:?}, and has {}",
                found.len()
            ))),
        }
    }

    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, TokenError> {
        match self.sign_once(message) {
            Err(
                TokenError::Missing(_)
                | TokenError::Refused(Error::Pkcs11(RvError::CryptokiNotInitialized, _)),
            ) if self.module.restart(&self.library) => self.sign_once(message),
            signed => signed,
        }
    }

    /// A token that has restarted has forgotten its sessions, so a failure opens a new one.
    fn sign_once(&self, message: &[u8]) -> Result<Vec<u8>, TokenError> {
        let _inside = self.module.enter();
        let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        let sign = |(session, key): &(Session, _)| session.sign(&mechanism, *key, message);
        let mut current = self.open.lock().expect(POISONED);
        let hung = self.has_hung.swap(false, SeqCst).then(|| std::mem::take(&mut *current));
        let open = current.clone();
        drop((current, hung));
        let mut open = open.lock().expect(POISONED);
        open.as_ref().and_then(|login| sign(login.get()?).ok()).map(Ok).unwrap_or_else(|| {
            *open = None;
            let login = open.insert(Login::new(&self.module, self.open()?));
            Ok(sign(login.get().expect("the module does not restart meanwhile"))?)
        })
    }
}

/// A token whose every call has a time limit.
struct Device {
    /// It is taken only to be closed.
    token: Option<Arc<Token>>,
    watchdog: Watchdog,
}

impl SigningDevice for Device {
    fn sign(&self, message: &[u8]) -> Result<Signature, SigningError> {
        let (token, message) = (self.token.clone().expect("it is not closed"), message.to_vec());
        let signer = token.clone();
        let signed = self.watchdog.call(move || signer.sign(&message));
        token.has_hung.fetch_or(matches!(signed, Err(TokenError::Hung)), SeqCst);
        let bytes = signed.map_err(|why| SigningError(why.to_string()))?;
        bytes.try_into().map(Signature).or(Err(SigningError("it gave no Ed25519 signature".into())))
    }
}

impl Drop for Device {
    fn drop(&mut self) {
        // Closing calls the module too, so a token that hangs is left open.
        let token = ManuallyDrop::new(self.token.take());
        if gate::is_spoilt() {
            return;
        }
        _ = self.watchdog.call(move || {
            drop(ManuallyDrop::into_inner(token));
            Ok(())
        });
    }
}
