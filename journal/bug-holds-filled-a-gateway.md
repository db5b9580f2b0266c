# One member's holds blocked those of a whole gateway

**Found by** an independent model tester of netting. After 15,338 holds of one member, another could add neither a hold nor a credit limit.

**Cause.** All members shared one register, and the holds of ended obligations stayed in it.

**Fix.** Half of the register is reserved in equal shares, including one for the next member. Equal shares of the whole would leave a dealer too little beside thousands of clients. The holds of ended obligations are dropped before a refusal.

**Cost.** One member can use less of the register.

**Test.** `keep_room_for_the_holds_of_each_member_of_a_gateway`, `drop_the_holds_of_ended_obligations_before_a_refusal`.
