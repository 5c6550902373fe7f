//! Where the passphrase of a key file, or the PIN of a token, comes from.

use orbital_protocol::SigningError;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::path::Path;
use zeroize::Zeroizing;

/// Names a file whose first line is the passphrase or PIN. A variable that held it would reach every child process.
pub const PASSPHRASE_FILE_VARIABLE: &str = "ORBITAL_PASSPHRASE_FILE";

/// What the terminal has supplied, by subject. A server opens its key again whenever its profile changes.
static ENTERED_PASSPHRASES: Mutex<BTreeMap<String, Passphrase>> = Mutex::new(BTreeMap::new());

pub type Passphrase = Zeroizing<String>;

pub enum PassphraseSource {
    /// The file that [`PASSPHRASE_FILE_VARIABLE`] names, and without it the terminal.
    Environment,
    Given(Passphrase),
}

impl PassphraseSource {
    /// Calls `unlock_key` at most once, because a token locks itself after a few wrong PINs.
    pub(crate) fn use_passphrase<T>(
        &self,
        subject: &str,
        unlock_key: impl FnOnce(&Passphrase) -> Result<T, SigningError>,
    ) -> Result<T, SigningError> {
        if let Some(passphrase) = self.find_stored_passphrase()? {
            return unlock_key(&passphrase);
        }
        let mut entered_passphrases = ENTERED_PASSPHRASES.lock();
        let passphrase = entered_passphrases.remove(subject).map_or_else(|| prompt_passphrase(subject), Ok)?;
        let result = unlock_key(&passphrase)?;
        entered_passphrases.insert(subject.to_owned(), passphrase);
        Ok(result)
    }

    /// Returns a passphrase for a file that is about to be written. The terminal must supply it twice.
    pub fn read_new_passphrase(&self) -> Result<Passphrase, SigningError> {
        self.find_stored_passphrase()?.map_or_else(Self::prompt_new_passphrase, Ok)
    }

    pub fn prompt_new_passphrase() -> Result<Passphrase, SigningError> {
        let passphrase = prompt_passphrase("new passphrase")?;
        if passphrase.is_empty() || passphrase != prompt_passphrase("new passphrase again")? {
            return Err(SigningError("the new passphrase is empty, or its two entries differ".into()));
        }
        Ok(passphrase)
    }

    fn find_stored_passphrase(&self) -> Result<Option<Passphrase>, SigningError> {
        match self {
            Self::Given(passphrase) => Ok(Some(passphrase.clone())),
            Self::Environment => {
                let path = std::env::var_os(PASSPHRASE_FILE_VARIABLE).filter(|path| !path.is_empty());
                path.map(|path| read_passphrase_file(path.as_ref())).transpose()
            }
        }
    }
}

/// Returns the first line of the file at `path`, which may be a pipe.
pub fn read_passphrase_file(path: &Path) -> Result<Passphrase, SigningError> {
    let text = Zeroizing::new(orbital_config::read_text(path).map_err(|error| SigningError(error.to_string()))?);
    match text.lines().next().filter(|line| !line.is_empty()) {
        Some(line) => Ok(line.to_owned().into()),
        None => Err(SigningError(format!("the first line of {} is empty, expected a passphrase", path.display()))),
    }
}

fn prompt_passphrase(subject: &str) -> Result<Passphrase, SigningError> {
    rpassword::prompt_password(format!("Enter the {subject}: ")).map(Zeroizing::new).map_err(|error| {
        SigningError(format!(
            "cannot read the {subject} from the terminal ({error}); set {PASSPHRASE_FILE_VARIABLE} to a file that holds it"
        ))
    })
}
