# A readmission left an honest log disputed for good

**Found by** a test: random seed 6001383 at 9db36c07. Unrelated changes then made the seed pass.

**Symptom.** With witness votes, a proposer equivocated and all 7 satellites were wiped. After their readmission the root finalized 45 more blocks, but 146 of 300 sampled entries never became root-final.

**Cause.** A readmission adopts the anchors of rival blocks as locks. If one is larger than that of the base, the next view's first block must dispute the log. The rejoins become final with that block, so each satellite
resumed with an unknown lock, which refuses every resolution. The readmission thus caused the dispute, and removed the quorum that could end it.

**Wrong guess.** That the model check's exception for more than `f` unknown locks had hidden it. With that exception limited to disputes from before the loss, the check still passed without the fix, also on two trees with rival anchors. Why is not known.

**Fix.** A readmitted satellite that resumes during a dispute keeps judging that log by its adopted and stored locks. It thus casts only prepare votes that it could have cast before its rejoin was final.
It still stores the unknown lock and signs no denial, and it casts no witness vote for the resolution until that is certified. Its report names an adopted lock that the claims omit.

| Option, by reading | Why not |
|---|---|
| Postpone the rejoins until the resolution | A hacked center could keep the gates closed, and a faulty proposer can include them anyway |
| Store the largest adopted lock | A smaller one can be root-final on another branch. The satellite would also deny checkpoints that its lost disk has cosigned |
| Accept any resolution if the head's claims hold every adopted lock | A later view can replace the claims |
| Store all adopted locks | A fallback image could not decode the record |

**Cost.** The resolved entries take two sweeps instead of one. No format changes.

**Later.** The log still stayed disputed if the readmitted satellites restarted, or if the dispute preceded the loss. Format 4
[fixes both](endorsed-rulings.md#readmission).

**Tests,** in `orbital-root`: `witness_rules::readmitted_rejoin`. At 9db36c07, the seed passes with only this fix applied.
