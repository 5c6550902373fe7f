//! PKCS#11 URIs (RFC 7512).

use crate::Passphrase;
use std::collections::BTreeMap;
use std::path::PathBuf;

pub(crate) const URI_SCHEME: &str = "pkcs11:";
const EXAMPLE: &str = "pkcs11:token=LABEL;object=LABEL?module-path=/usr/lib/softhsm/libsofthsm2.so";

/// Selects one key pair. An absent attribute matches anything.
pub struct Pkcs11Uri {
    pub(crate) module_path: PathBuf,
    pub(crate) token_label: Option<String>,
    pub(crate) manufacturer: Option<String>,
    pub(crate) model: Option<String>,
    pub(crate) serial_number: Option<String>,
    pub(crate) object_label: Option<Vec<u8>>,
    pub(crate) object_id: Option<Vec<u8>>,
    pub(crate) pin_path: Option<PathBuf>,
    pub(crate) pin: Option<Passphrase>,
}

impl Pkcs11Uri {
    pub(crate) fn parse_text(text: &str) -> Result<Self, String> {
        let body = text.strip_prefix(URI_SCHEME).filter(|body| !body.contains('\n'));
        let body = body.ok_or_else(|| format!("expected one PKCS#11 URI, as in `{EXAMPLE}`"))?;
        let (path, query) = body.split_once('?').unwrap_or((body, ""));
        let mut attributes = BTreeMap::new();
        for attribute in path.split(';').chain(query.split('&')).filter(|attribute| !attribute.is_empty()) {
            let (name, value) = attribute.split_once('=').ok_or("an attribute of the URI has no `=`")?;
            if attributes.insert(name, Vec::from_iter(percent_encoding::percent_decode_str(value))).is_some() {
                return Err(format!("the URI repeats the attribute `{name:.40}`"));
            }
        }
        let (object_label, object_id) = (attributes.remove("object"), attributes.remove("id"));
        let mut take_text = |name| {
            let text = attributes.remove(name).map(String::from_utf8).transpose();
            text.map_err(|_| format!("the attribute `{name}` is not UTF-8"))
        };
        // Tools print the URI of one half of a pair, and signing needs both.
        take_text("type")?;
        let module_path = take_text("module-path")?.map(PathBuf::from).filter(|path| path.is_absolute());
        let uri = Self {
            module_path: module_path
                .ok_or_else(|| format!("the URI needs an absolute module-path, as in `{EXAMPLE}`"))?,
            token_label: take_text("token")?,
            manufacturer: take_text("manufacturer")?,
            model: take_text("model")?,
            serial_number: take_text("serial")?,
            pin_path: take_text("pin-source")?.map(|source| source.strip_prefix("file:").unwrap_or(&source).into()),
            pin: take_text("pin-value")?.map(Passphrase::new),
            object_label,
            object_id,
        };
        if let Some(name) = attributes.keys().next() {
            return Err(format!("the URI has the unsupported attribute `{name:.40}`"));
        }
        if uri.object_label.is_none() && uri.object_id.is_none() {
            return Err(format!("the URI needs the attribute `object` or `id`, as in `{EXAMPLE}`"));
        }
        Ok(uri)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decode_attributes_of_uri() {
        let text = "pkcs11:token=Flight%20Team;id=%00%ff;type=private?module-path=/lib/p.so&pin-source=file:/run/pin";
        let uri = Pkcs11Uri::parse_text(text).unwrap();
        assert_eq!((uri.token_label.as_deref(), uri.object_id), (Some("Flight Team"), Some(vec![0, 255])));
        assert_eq!((uri.module_path, uri.pin_path), ("/lib/p.so".into(), Some("/run/pin".into())));
    }

    #[test]
    fn reject_uri_that_could_select_another_key_or_module() {
        for (text, expected) in [
            ("pkcs11:token=a?module-path=/p.so", "`object` or `id`"),
            ("pkcs11:object=a?module-path=p.so", "absolute module-path"),
            ("pkcs11:object=a;object=b?module-path=/p.so", "repeats the attribute `object`"),
            ("pkcs11:object=a;slot-id=1?module-path=/p.so", "unsupported attribute `slot-id`"),
        ] {
            assert!(Pkcs11Uri::parse_text(text).err().unwrap().contains(expected), "{text}");
        }
    }
}
