# A halt made a gateway drop its defence

- **Found by:** a model that read the code, and an independent model tester that reproduced it.
- **Symptom:** after a halt of 25 s, 8 honest trades were rejected although 14.6 s of their response window remained.
- **Cause:** the evidence was submitted once, and its delivery ended after 20 s of real time.
- **Fix:** a delivery that times out is repeated until the window has ended on ledger time.
- **Cost:** the evidence is sent again after each timeout. Not measured.
- **Test:** `gateway::repeat_a_defence_that_no_settlement_node_received_during_a_long_halt`.
