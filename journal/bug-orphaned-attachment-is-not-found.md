# The attachment of an orphaned order read as not found

**Found by** an independent tester (a model). After a fork, `command attachments` failed and HTTP gave 404, although `orbital log` printed the entry. A silent center gave 404 too.

**Cause.** The lookup used only the validators' index, which covers the active branch, and returned the same for a timeout as for an absence.

**Fix.** After a miss, the client lists the orders of the other branches, and reads back from each that names the digest. `find_attachment` returns an error unless every center was read, which HTTP gives as 503.

**Rejected,** by reading. Listing attachments with a branch's orders: every lookup of a command would download them, and earlier validators would not list them.

**Cost.** A miss reads the orders of every losing branch. An attachment there that no order names is not found.

**Tests.** `find_attachment_of_order_on_losing_branch`, `report_no_attachment_as_absent_while_a_center_is_unread`.
