# A gateway evicted the image of a load that awaited approval

**Found by** an independent tester (a model), from reading. A test confirmed it.

**Symptom.** Two loads name one image. The first ends, other uploads fill the store, and the image is deleted. Once the second is approved, its status asks for another upload.

**Cause.** [An upload becomes evictable](bug-ended-loads-exhaust-upload-share.md) when its last held load ends, and a gateway holds no unapproved load.

**First fix.** An upload that followed the arrival of the last such load stayed. But both uploads can precede that arrival, and a campaign uploads only once.

**Fix.** Before it logs a load, the client or the HTTP server announces the order to the gateways. An upload stays until every announced load has ended or passed its window.
A separate request leaves the upload, its signature and the Python client unchanged. Counting uploads instead fails for a campaign.

**Cost.** One request per issue of a load. In format 3 nothing is announced. The fix first replaced the earlier rule, and format 3 then lost an image that a96668e5 kept, so that rule stays for uploads without an announcement.

**Test.** `keep_image_of_unapproved_load_until_its_window_ends` and `keep_image_that_is_uploaded_again_without_its_order` in `orbital-command`.
