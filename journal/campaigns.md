# Campaigns, and forecasts up to the execution

200 commands took 600 invocations, and were approved in a shell loop without being read.

## Binding the review to the signature

| Option | Verdict |
|---|---|
| One signature over a Merkle root of the orders | Changes the gate, bundles and history proofs, to save 64 bytes a command |
| Approve everything with a campaign's name | The issuer can add an order between review and approval |
| A manifest entry that lists the identifiers | A new entry kind, and an order would not show that it is part of something |
| **Each order names the previous one; the last identifier is the campaign's** | Chosen. No node treats a campaign specially |

A routine "heater on" would have run while its burn still awaited review, so one hazardous step makes all need an approver.

Following the links takes one round trip per command, so the client reads the entries before the last order as a hint, and looks
those up concurrently. With batches of 16 and a barrier across centers, issuing and approving 2,000 commands took 33 and 66 s. A
sliding window of 32 per center took 10 and 21 s, but on a cluster at speed 1 instead of 300, so the gain by itself is unknown.
The remaining cost is one quorum lookup per command and center; the HTTP server, which follows all logs, answers in 0.3 s.

Files as spreadsheets save them showed that title rows and `Delta V` for `delta_v` were refused. An unknown column is still
refused on purpose: a misspelt `execute_at` would otherwise run a burn on arrival.

## Forecasts

The median absolute error of root-final at submission, with the signed median in parentheses. Each row adds to the one above.

| Change | `missed-passes` | `ten-byzantine` |
|---|---|---|
| A fixed 5% of missed passes | (−31%) | (−51%) |
| The share that gateways observe | 8.4% (−1%) | 35% (−35%) |
| The same, once the root had its fast path | 10.6% (0%) | 40% (−40%) |
| Satellites that are never heard count as silent | 10.6% | 39.5% |
| Instead, those that miss significantly more than the median satellite | 10.6% | 16.4% (−5%) |
| 101 trials instead of 21 | 8.8% (−1%); 9.6% with other draws | 16.0% (−7%); 13.5% with other draws |
| For comparison: the passes that really occur, and no random misses | 0.2% | 0.0% |

"Never heard" was a wrong guess: the Byzantine satellites are heard in some passes, and vote now and then. The binomial test
names exactly those ten from the third day on.

The last row shows that the remaining error is the chance of future misses, not the model. With ten satellites out, the root waits
for the slowest of the other 21, twice. The same holds for a 2 MB load under 30% missed passes: 22%, and 0.5% with the true passes.
Its bias of −12% is probably the 15% frame loss, which the fixed efficiency of 85% ignores.

The first measurement gave every satellite the same image, and the forecast of loads in `ten-byzantine` was 40% late. With distinct
images the error is 0.2%. After 12 hours a satellite passes an image on over crosslinks, which the forecast does not model.

## The forecast's inputs

| Input | Source |
|---|---|
| Votes so far | The gateway of the command's center or, with a WAN and while that one is down, another |
| Silent satellites and stations, share of missed passes | The fleet's health. No pass of a node that is down or unreachable counts. |
| A proposer that is down | The gateways. For a command that no block holds, the trials add from none to all of a sweep of complaints |
| Image transfer | The bytes that gateways have sent to the target, which `status` shows, and the capacity of its uplinks after framing, other traffic, and the share of frames that each gateway has had to repeat |
| Cancellations for the target | Their bytes at the gateways, which precede the command in its uplinks |
| A command that is not approved yet | The uplinks that the planner service would book for it, in format 4, for up to four targets at once |
| Predecessors | Their own forecasts, under the same missed passes |
