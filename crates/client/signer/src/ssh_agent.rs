//! A key in ssh-agent. It uses two requests of draft-ietf-sshm-ssh-agent: list the keys, and sign.

use crate::openssh::{decode_blob, encode_key_blob, encode_string, take_string};
use orbital_net::MessageSigner;
use orbital_protocol::{Ed25519PublicKey, Ed25519Signature, SigningError};
use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::time::Duration;

const REQUEST_IDENTITIES: u8 = 11;
const IDENTITIES_ANSWER: u8 = 12;
const SIGN_REQUEST: u8 = 13;
const SIGN_RESPONSE: u8 = 14;
/// OpenSSH's own limit.
const MAX_MESSAGE_BYTES: usize = 256 << 10;
/// An agent may wait for its user to confirm a request.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(60);

/// Each request has its own connection, so the key works again after its agent is restarted or unlocked.
pub(crate) struct AgentKey {
    socket_path: PathBuf,
    key: Ed25519PublicKey,
}

impl AgentKey {
    pub fn find_key(key: Ed25519PublicKey) -> Result<Self, SigningError> {
        let socket_path = std::env::var_os("SSH_AUTH_SOCK").filter(|path| !path.is_empty()).ok_or_else(|| {
            SigningError("this is a public key, and SSH_AUTH_SOCK names no ssh-agent that could hold its secret".into())
        })?;
        let agent_key = Self { socket_path: socket_path.into(), key };
        let identities = agent_key.send_request(REQUEST_IDENTITIES, &[], IDENTITIES_ANSWER)?.unwrap_or_default();
        // A count precedes the pairs of a key and a comment.
        let mut input = identities.get(4..).unwrap_or_default();
        if !std::iter::from_fn(|| take_string(&mut input)).step_by(2).any(|blob| blob == encode_key_blob(&key)) {
            return Err(agent_key.create_error("is locked or lacks the key; run `ssh-add -X` or `ssh-add`"));
        }
        Ok(agent_key)
    }

    /// Returns the body of the response, or `None` if it is not of `expected_type`.
    fn send_request(&self, request_type: u8, body: &[u8], expected_type: u8) -> Result<Option<Vec<u8>>, SigningError> {
        let exchange_messages = || -> io::Result<Vec<u8>> {
            let mut socket = UnixStream::connect(&self.socket_path)?;
            socket.set_read_timeout(Some(RESPONSE_TIMEOUT))?;
            socket.write_all(&encode_string(&[&[request_type], body].concat()))?;
            let mut size_bytes = [0; 4];
            socket.read_exact(&mut size_bytes)?;
            let size = u32::from_be_bytes(size_bytes) as usize;
            if size > MAX_MESSAGE_BYTES {
                return Err(io::Error::other(format!("its response has {size} bytes")));
            }
            let mut response = vec![0; size];
            socket.read_exact(&mut response).map(|()| response)
        };
        let response = exchange_messages().map_err(|error| self.create_error(&format!("does not answer: {error}")))?;
        Ok(response.strip_prefix(&[expected_type]).map(Vec::from))
    }

    fn create_error(&self, predicate: &str) -> SigningError {
        SigningError(format!("the ssh-agent at {} {predicate}", self.socket_path.display()))
    }
}

impl MessageSigner for AgentKey {
    fn get_public_key(&self) -> Ed25519PublicKey {
        self.key
    }

    fn sign_message(&self, message: &[u8]) -> Result<Ed25519Signature, SigningError> {
        let flags = 0_u32.to_be_bytes().to_vec();
        let request = [encode_string(&encode_key_blob(&self.key)), encode_string(message), flags].concat();
        let response = self.send_request(SIGN_REQUEST, &request, SIGN_RESPONSE)?;
        let signature = response.and_then(|response| decode_blob(take_string(&mut &response[..])?));
        signature
            .map(Ed25519Signature)
            .ok_or_else(|| self.create_error("has refused to sign: it is locked, lacks the key, or its user declined"))
    }
}
