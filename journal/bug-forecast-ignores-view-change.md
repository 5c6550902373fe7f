# Forecasts were confident and hours early during a view change

**Found by** a review. In `ground-outage`, with two phases, the sequencer loses its quorum at hour 48, and the next commands become root-final at hour 64.5.

**Cause.** The trials let the next proposer start at once. A quorum of satellites must complain first.

| Rule | Median / late case at submission, for the commands of hours 49.2, 51.1 and 54.1 |
|---|---|
| No sweep of complaints | 59.2 / 59.3, 60.9 / 61.5, 65.0 / 67.1 |
| A whole sweep from the command's anchor | 64.5 / 66.4, 67.6 / 68.1, 69.6 / 72.0 |
| From none to all of a sweep, evenly over the trials (**chosen**) | 62.1 / 65.0, 64.5 / 66.4, 67.8 / 69.4 |

A whole sweep is confident and late instead, since the sweep starts with the outage, and no report says when that was.

**Cost.** Wider forecasts while no block holds a command and its proposer is down. A forecast made before the outage cannot foresee it.

**Test.** `add_sweep_of_complaints_while_proposer_is_down` in `orbital-forecast`.
