# The simulated operator expected an answer from a center without a quorum

**Found by** seed 5,001,175 at e39a7f77: a command had no receipt.

**Cause.** Two validators had twins and a third was isolated, so the center could neither commit nor answer reads. After its replacement the client rightly reported an unknown result. Operators
repeat such a command only if the old set lacks a quorum, and the simulator counted the six validators that the client reached, although only four had enough peers for a lease. The product was not at fault.

**Fix.** A validator counts only if it is connected to a quorum.

**Test.** `repeat_command_whose_epoch_is_replaced_while_twins_and_an_isolation_leave_no_quorum`.

**Cost.** None.
