//! A key on a PKCS#11 token, which signs with `CKM_EDDSA`.

use crate::pkcs11_uri::Pkcs11Uri;
use crate::{Passphrase, PassphraseSource, read_passphrase_file};
use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::{Error, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use cryptoki::slot::{Slot, TokenInfo};
use cryptoki::types::AuthPin;
use orbital_net::MessageSigner;
use orbital_protocol::{Ed25519PublicKey, Ed25519Signature, SigningError};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

/// The DER encoding of the object identifier of Ed25519 (RFC 8410, section 3).
const ED25519_PARAMETERS: [u8; 5] = [0x06, 0x03, 0x2b, 0x65, 0x70];

/// A module has one state per process, and stays loaded while any key may use it.
static MODULES: Mutex<BTreeMap<PathBuf, Pkcs11>> = Mutex::new(BTreeMap::new());

/// Each PIN that a token has rejected, with the token's label and serial number. A key that is opened again must not repeat it.
static REJECTED_PINS: Mutex<Vec<([String; 2], Passphrase)>> = Mutex::new(Vec::new());

/// Returns whether a token has rejected a PIN of this process. A restart would send it again.
pub fn has_rejected_pin() -> bool {
    !REJECTED_PINS.lock().is_empty()
}

pub(crate) struct TokenKey {
    public_key: Ed25519PublicKey,
    state: Mutex<(Token, Option<OpenKey>)>,
}

struct Token {
    uri: Pkcs11Uri,
    /// Kept to log in after the token has been removed.
    pin: Option<Passphrase>,
}

struct OpenKey {
    session: Session,
    private_key: ObjectHandle,
    public_key: Ed25519PublicKey,
}

impl TokenKey {
    pub fn find_key(uri: Pkcs11Uri, source: &PassphraseSource) -> Result<Self, SigningError> {
        let mut token = Token { uri, pin: None };
        let session = token.open_session(Some(source), false)?;
        let key = token.open_key(session)?;
        Ok(Self { public_key: key.public_key, state: Mutex::new((token, Some(key))) })
    }
}

impl MessageSigner for TokenKey {
    fn get_public_key(&self) -> Ed25519PublicKey {
        self.public_key
    }

    fn sign_message(&self, message: &[u8]) -> Result<Ed25519Signature, SigningError> {
        let (token, open_key) = &mut *self.state.lock();
        if let Some(signature) = open_key.as_ref().and_then(|key| key.sign_message(message).ok()) {
            return Ok(signature);
        }
        // The removal of a token ends its sessions.
        *open_key = None;
        let session = token.open_session(None, false)?;
        let key = token.open_key(session)?;
        if key.public_key != self.public_key {
            return Err(SigningError(format!(
                "the token now holds key {}, expected {}",
                key.public_key, self.public_key
            )));
        }
        open_key.insert(key).sign_message(message)
    }
}

/// Generates the key that `uri` names, unless it exists. Returns its public key, and whether it is new.
pub(crate) fn provide_key(uri: Pkcs11Uri, source: &PassphraseSource) -> Result<(Ed25519PublicKey, bool), SigningError> {
    let mut token = Token { uri, pin: None };
    let session = token.open_session(Some(source), true)?;
    let is_new = token.find_object(&session, ObjectClass::PRIVATE_KEY)?.is_none();
    if is_new {
        let shared_attributes = [token.list_name_attributes(), vec![Attribute::Token(true)]].concat();
        let public_attributes = [Attribute::EcParams(ED25519_PARAMETERS.into()), Attribute::Verify(true)];
        let private_attributes = [
            Attribute::Private(true),
            Attribute::Sensitive(true),
            Attribute::Extractable(false),
            Attribute::Sign(true),
        ];
        session
            .generate_key_pair(
                &Mechanism::EccEdwardsKeyPairGen,
                &[&shared_attributes[..], &public_attributes].concat(),
                &[&shared_attributes[..], &private_attributes].concat(),
            )
            .map_err(convert_error)?;
    }
    Ok((token.open_key(session)?.public_key, is_new))
}

impl Token {
    /// Logs in. Without `source` it uses the PIN of the last login, and never prompts.
    fn open_session(&mut self, source: Option<&PassphraseSource>, is_writable: bool) -> Result<Session, SigningError> {
        let module = load_module(&self.uri.module_path)?;
        let (slot, info) = self.find_slot(&module)?;
        if info.user_pin_locked() {
            return Err(convert_return_value(RvError::PinLocked));
        }
        let session = if is_writable { module.open_rw_session(slot) } else { module.open_ro_session(slot) };
        let session = session.map_err(convert_error)?;
        match source {
            _ if !info.login_required() => {}
            _ if info.protected_authentication_path() => session.login(UserType::User, None).or_else(ignore_login)?,
            None => self.log_in(&session, &info)?,
            Some(source) => {
                let file_pin = self.uri.pin_path.as_deref().map(read_passphrase_file).transpose()?;
                let uri_source = self.uri.pin.take().or(file_pin).map(PassphraseSource::Given);
                uri_source.as_ref().unwrap_or(source).use_passphrase(
                    &format!("PIN of token `{}`", info.label()),
                    |pin| {
                        self.pin = Some(pin.clone());
                        self.log_in(&session, &info)
                    },
                )?
            }
        }
        Ok(session)
    }

    fn log_in(&self, session: &Session, info: &TokenInfo) -> Result<(), SigningError> {
        let pin =
            self.pin.clone().ok_or_else(|| SigningError("the token now needs a PIN; open the key again".into()))?;
        let attempt = ([info.label(), info.serial_number()].map(str::to_owned), pin);
        let mut rejected_pins = REJECTED_PINS.lock();
        if rejected_pins.contains(&attempt) {
            return Err(SigningError("the token has rejected its PIN; open the key again with the right one".into()));
        }
        let result = session.login(UserType::User, Some(&AuthPin::from(attempt.1.as_str())));
        if matches!(result, Err(Error::Pkcs11(RvError::PinIncorrect | RvError::PinLenRange, _))) {
            rejected_pins.push(attempt);
        }
        result.or_else(ignore_login)
    }

    fn find_slot(&self, module: &Pkcs11) -> Result<(Slot, TokenInfo), SigningError> {
        let uri = &self.uri;
        let is_selected = |info: &TokenInfo| {
            let fields = [
                (&uri.token_label, info.label()),
                (&uri.manufacturer, info.manufacturer_id()),
                (&uri.model, info.model()),
                (&uri.serial_number, info.serial_number()),
            ];
            fields.iter().all(|(expected, actual)| expected.as_deref().is_none_or(|expected| expected == *actual))
        };
        let slots = module.get_slots_with_initialized_token().map_err(convert_error)?;
        let tokens =
            Vec::from_iter(slots.into_iter().filter_map(|slot| Some((slot, module.get_token_info(slot).ok()?))));
        let labels = Vec::from_iter(tokens.iter().map(|(_, info)| info.label().to_owned()));
        let mut selected = tokens.into_iter().filter(|(_, info)| is_selected(info));
        match (selected.next(), selected.next()) {
            (Some(token), None) => Ok(token),
            (None, _) => Err(SigningError(format!("the token is not present; the module has the tokens {labels:?}"))),
            _ => {
                Err(SigningError(format!("several of the tokens {labels:?} match; add `token` or `serial` to the URI")))
            }
        }
    }

    fn list_name_attributes(&self) -> Vec<Attribute> {
        let label = self.uri.object_label.clone().map(Attribute::Label);
        label.into_iter().chain(self.uri.object_id.clone().map(Attribute::Id)).collect()
    }

    fn find_object(&self, session: &Session, class: ObjectClass) -> Result<Option<ObjectHandle>, SigningError> {
        let template = [self.list_name_attributes(), vec![Attribute::Class(class)]].concat();
        match session.find_objects(&template).map_err(convert_error)?[..] {
            [] => Ok(None),
            [object] => Ok(Some(object)),
            _ => Err(SigningError("several keys on the token match; add `id` to the URI".into())),
        }
    }

    fn open_key(&self, session: Session) -> Result<OpenKey, SigningError> {
        let find_half = |class, noun| {
            let object = self.find_object(&session, class)?;
            object.ok_or_else(|| SigningError(format!("the token has no {noun} key with the URI's `object` and `id`")))
        };
        let private_key = find_half(ObjectClass::PRIVATE_KEY, "private")?;
        let types = [AttributeType::KeyType, AttributeType::AlwaysAuthenticate];
        let private_attributes = session.get_attributes(private_key, &types).map_err(convert_error)?;
        if private_attributes.contains(&Attribute::AlwaysAuthenticate(true)) {
            return Err(SigningError(
                "the key needs its PIN for each signature, expected one login per session".into(),
            ));
        }
        let public_attributes =
            session.get_attributes(find_half(ObjectClass::PUBLIC_KEY, "public")?, &[AttributeType::EcPoint]);
        // Tokens give the point either as it is or as a DER octet string.
        let point = match &public_attributes.map_err(convert_error)?[..] {
            [Attribute::EcPoint(point)] if private_attributes.contains(&Attribute::KeyType(KeyType::EC_EDWARDS)) => {
                point.strip_prefix(&[0x04, 32]).filter(|rest| rest.len() == 32).unwrap_or(point).try_into().ok()
            }
            _ => None,
        };
        Ok(OpenKey {
            public_key: Ed25519PublicKey(
                point.ok_or_else(|| SigningError("the token's key is not an Ed25519 key".into()))?,
            ),
            session,
            private_key,
        })
    }
}

impl OpenKey {
    fn sign_message(&self, message: &[u8]) -> Result<Ed25519Signature, SigningError> {
        let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        let signature = self.session.sign(&mechanism, self.private_key, message).map_err(convert_error)?;
        let create_error =
            |bytes: Vec<u8>| SigningError(format!("the token's signature has {} bytes, expected 64", bytes.len()));
        signature.try_into().map(Ed25519Signature).map_err(create_error)
    }
}

fn load_module(path: &Path) -> Result<Pkcs11, SigningError> {
    let mut modules = MODULES.lock();
    if let Some(module) = modules.get(path) {
        return Ok(module.clone());
    }
    let create_error = |error| SigningError(format!("cannot load the PKCS#11 module {}: {error}", path.display()));
    let module = Pkcs11::new(path).map_err(create_error)?;
    match module.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK)) {
        Ok(()) | Err(Error::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => {}
        Err(error) => return Err(create_error(error)),
    }
    Ok(modules.entry(path.to_owned()).or_insert(module).clone())
}

/// All sessions of a process with one token share a login.
fn ignore_login(error: Error) -> Result<(), SigningError> {
    if matches!(error, Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) { Ok(()) } else { Err(convert_error(error)) }
}

fn convert_error(error: Error) -> SigningError {
    match error {
        Error::Pkcs11(value, _) => convert_return_value(value),
        error => SigningError(format!("the token has failed: {error}")),
    }
}

fn convert_return_value(value: RvError) -> SigningError {
    SigningError(match value {
        RvError::PinIncorrect | RvError::PinLenRange => {
            "the PIN is wrong; a token locks itself after a few attempts".into()
        }
        RvError::PinLocked => {
            "the token is locked after too many wrong PINs; its security officer can set a new one".into()
        }
        RvError::TokenNotPresent | RvError::DeviceRemoved => "the token is not present".into(),
        RvError::MechanismInvalid | RvError::CurveNotSupported => "the token does not support Ed25519".into(),
        value => format!("the token has failed with {value:?}"),
    })
}
