# Answers to one gateway's price requests displaced those to another

**Found by** the model developer of [the budget for price messages](bug-price-requests-dropped.md), from the code.

**Cause.** A relay had one budget for all price messages of a dealer's gateway, although all clients' gateways together decide how many answers it sends.

**Fix.** Answers have a budget for each pair of gateways, which exceeds what one gateway may request.

**Cost.** A modified gateway can send that many answers to every gateway instead of one. Its budget for a node's time still bounds the total.
An entry is still `unanswered` if the dealer's gateway or program lacks the CPU time for all requests.

**Test.** `relay_a_dealers_answers_to_one_gateway_after_another_has_had_its_whole_budget`, in which the second gateway got 100 answers instead of 10,000 without the fix.
