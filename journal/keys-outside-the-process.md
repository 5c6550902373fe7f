# Keys outside the process

## Problem

Every key was a plain file, so two copied files authorized a burn. Principals and governors use only Ed25519, on 32-byte digests, and the same key
authenticates TLS. Tokens and ssh-agent support that. Nodes also sign with BLS, which they do not.

## Options

| Question | Option | Verdict |
|---|---|---|
| How a program names a key | An option or profile field for each kind | Rejected. Every program, service and binding would change, and each new kind again |
| | The key file names it: an OpenSSH public key, or an RFC 7512 URI | Chosen. Nothing that takes a path changes |
| Signing can fail | Make `Signer` fallible | Rejected. Nodes sign in state machines that could do nothing with the error |
| | A second, smaller trait for principals | Chosen. A submission without a signature was never sent, so the pipeline frees its sequence number and those after it |
| TLS | A session key that the token certifies once | Not built. It changes every listener's handshake. The token signs each connection instead, which excludes keys that need a touch for operators |
| The agent's protocol | `ssh-agent-client-rs` 1.1 | Rejected. It adds about 40 crates, among them `rsa` and a second `curve25519-dalek`, which `deny.toml` bans. The two requests take 60 lines, and are tested against OpenSSH |
| Passphrases | Argon2id and the AES-GCM-SIV that links already use | Chosen. The file's tag fixes the cost, so a file cannot ask for unbounded memory |
| The console | WebAuthn | Rejected. An authenticator signs its own data beside the digest, so every signature on a space link would grow from 64 to over 200 bytes. It also shows nothing, so a compromised server could get any order signed |
| | A signer on the operator's machine, which shows the order and asks for a random code | Chosen. It takes every kind of key, and the server drops out of what is signed. With `y` as the answer, a page could swap the request while the operator types |

SoftHSM has no PIN lockout and no removable slot. The messages for those two states are therefore untested against a token; the client's behavior when a key stops signing is tested with a stand-in.

## A satellite's next key

A further `--generate-key` command reports the same key. Whoever has the present key could report another one, so `draft` refuses a command with two.
