# An outage of the decision nodes cost a drop copy its terms

**Found by** a developer, who checked a model review's lead that `feed --follow` exits in such an outage.

**Symptom.** With five nodes down and `--allow-missing-terms`, the feed printed a trade with empty terms and moved its cursor past it. The nodes had those terms.

**Cause.** The reader treated a node that had not answered within the timeout like one that lacks the trade.

**Fix.** It omits terms only once five nodes have answered for every period. Five nodes sign a trade, so three of any five have it.

**Not a bug.** The exit itself is the released behaviour: status 1 after `--timeout`, and `--after` resumes. A feed that waited for ever would hide the outage from its supervisor.
Since capabilities expire, an outage also ends a feed that has no trades to read. The manual now says so.

**Cost.** The option no longer works with more than two nodes down.

**Test.** `stop_at_an_outage_of_the_decision_nodes_and_resume_with_all_terms`.
