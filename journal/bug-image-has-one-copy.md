# An acknowledged image was lost with one gateway's disk

**Found by** a review of the documented limits. A client reached only one gateway. The others returned, the first lost its disk before the load was root-final, and the load stayed `accepted`.

**Cause.** A gateway fetched only the images of the commands that it held, and it gets a load only after approval and root finality. Until then nothing replaced a missing or lost copy.

**Fix.** Gateways offer each other their complete uploads of the last 30 days over the WAN, and write a finished copy at once. An offer is a request for 0 chunks, which earlier releases ignore.
All copies are in one share of the store, so a faulty gateway cannot keep out a client's upload.

**Rejected.** Acknowledging only with two copies: one gateway must be able to load a satellite while the others are down, and it repairs no later loss. A new message: an earlier gateway closes the connection on it.

**Impossible.** If every disk with the image is lost before another gateway is reachable, its bytes exist only at the client. `command status` then names the missing image, and `command upload` resumes the load.

**Cost.** Up to one WAN transfer of the image per pair of gateways, and up to half of a gateway's 256 MiB for uploads.

**Test.** `recovery::load_image_although_the_only_gateway_that_acknowledged_it_loses_its_disk` in `orbital-byzantine`.
