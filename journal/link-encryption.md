# Encrypted links, and catching up from a peer with an unknown key

## Problem

Frames were only authenticated, so a modem saw commands and images (A8). Link keys came from the registry, and the registry came
over links: a satellite wiped after a full rotation never got a link again, and discarding a gateway's old key at once stalled the
root for 25 h (C4).

## Nonces

A pass may be one-way, the disk may be empty or old, and the clock may be wrong, so no handshake, stored counter or time can
supply a nonce. The sizes are calculated.

| Option | Bytes more per frame | Drawback |
|---|---|---|
| The existing stream and frame numbers | 4 | 48 random bits, and a stream number that wraps |
| XChaCha20-Poly1305 with a random nonce | 28 | A repeated seed reveals plaintext and allows forgery |
| **AES-256-GCM-SIV; a 96-bit nonce that starts at random and counts frames** | 10 | Two passes over 1 kB |

Half of the nonce is the instance identifier that the header already had. Two of 10,000 starts share it with probability 2e-7,
and must then also overlap in the other 48 bits. A saturated pass with 2% loss delivers 91% of its capacity, against 92% before.
The known-answer frame was computed with another implementation, Python's `cryptography`.

## Catching up

| Option | Drawback |
|---|---|
| Keep old keys | They are rotated because they may have leaked |
| Broadcast heads in cleartext when nobody answers | Publishes the registry, with names and the hazard table |
| Answer any key's request for the head | The same, to anyone with a transmitter |
| **The newer node announces its public key, and encrypts to the registered key as always** | One of the two must know the other's key |

The node with the newer head always knows the other's key, unless that node was also rekeyed later and wiped; then a third node
helps. The old node decrypts, takes only heads, and sends only its position. A separate endpoint per announced key keeps an
impostor away from the real session, and the switch to the real endpoint looks like a restart, which the protocol already handled.

The first version announced the key in every one-way frame. That cost 3% of a pass, and the test that delivers a 300 kB image
in one-way passes missed its 24 hours. It is now in every probe and in one of 16 data frames.

The same kind of fault had three more instances:

- A wiped gateway knew no other gateway's TLS key, and a wiped validator no gateway's. Both now probe for a head.
- A jump carried every committee change since genesis: 63 kB each at 301 satellites, so 16 changes exceeded the message limit
  for every node. They now travel one by one and are kept between passes.
- A retired satellite lost its links before it could learn of its retirement. It keeps them under its last key.

## Result

Real processes, 4 satellites, 1,200 times real time, one run each on a busy machine. Times are wall seconds from approval to execution.

| Case | Burn before | Burn after |
|---|---|---|
| All keys rotated and discarded, then the target is wiped | 13 | 13 |
| The target is off while the only gateway rotates and discards its key | 5 | 8 |
| The only gateway discards its old key at once | 5 | 9 (also 9 with the old key restored) |
