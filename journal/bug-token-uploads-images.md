# A token alone could fill an operator's share of uploads

**Found by** an independent tester (a model).

**Symptom.** With only an operator's token, 16 blobs of 8 MiB reached every gateway, and that operator could load no software for 30 days.

**Cause.** `POST /v1/blobs` checked only the token's role.

**Fix.** It needs the operator's signature on the principal, the digest and the size. A replay can only upload the same image again.

**Rejected.** Evicting the oldest upload would let a token delete an image that awaits approval.

**Cost.** Programs that upload over HTTP must sign. The Python package does.

**Test.** `test_refuse_upload_without_signature_on_that_image` in `python/tests`.
