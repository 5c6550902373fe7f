# Retention, backup and audit

**Problem.** A validator writes about 100 GB a day. Old entries must leave the disk and still be served with proofs, a
destroyed center must be restorable, and an auditor must be able to check a copy.

**Decision.** One format serves all three: the record stream, unchanged, in parts of 4 MiB, plus the root head that anchors
it. A restore is an audit that also appends. None of the options below was measured.

| Option | Why not |
|---|---|
| Upload whole segment files | a restored log must reach the root's anchor, and the anchor is nearly always inside an unfinished segment |
| Archive the tree too | it is 1% of the bytes, and keeping it local leaves one or two ranged reads per proof |
| Verify at upload | the bucket can be lost between upload and release. Verifying just before the deletion covers both |
| Compare the copy with the local bytes | passes if both have the same flipped bit. The copy is rehashed against the tree instead |
| Scrub archived spans on every pass | a permanent download of 4 MiB/s per validator |
| Back up entries that are only ground-final | nothing in the copy would prove them, and a restored validator would sign them |
| One archive per center | one compromised validator could overwrite the only copy |

An anchor may end inside a submission, and a fork may then replace that record. The archive head therefore has two offsets,
and only the bytes before the last record are final or may be released.

The audit cannot name one entry from a copy alone: a signature covers a submission, and an anchor a subtree. Storing a hash
per leaf would double the disk, and the insider could rewrite it too. With a second copy the record streams are compared byte
by byte, which also works when the altered record no longer decodes.

The `signed_note` crate was not used for checkpoints: the format is a few lines, and the validators' keys are of another
Ed25519 library. Go's `sumdb` is the independent check.
