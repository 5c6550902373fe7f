# Timestamps of a general-purpose certificate were accepted, and valid ones refused

**Found by** an independent tester (a model). A server certificate that also listed `timeStamping` could state times. An intermediate CA without an extended key usage was refused. A PSS salt of 20 bytes read as an invalid signature.

**Cause.** One rule, that the purpose is present, applied to every certificate of the path. RFC 3161 section 2.3 constrains only the signer's, and more strictly.

**Fix.** The signer needs a critical extension with that one purpose. A CA is refused only if it is restricted to other purposes. An unsupported key or PSS parameter is named.
Such tokens are still refused: the verifier has no Brainpool curves and no other salt lengths. So are critical certificate policies.

**Cost.** A stored token of an improper certificate no longer verifies.

**Test.** `reject_signer_unless_timestamping_is_its_only_and_critical_purpose`, `accept_intermediate_that_is_not_restricted_to_other_purposes` and `name_unsupported_key_and_salt_instead_of_invalid_signature`.
