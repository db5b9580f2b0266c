# A member's payment could carry an issuer's remittance

**Found by** a model review of the code. It needs a modified gateway, and was reproduced only in a test: a transfer was opened as two deposits.

**Cause.** A list of deposits was accepted in any payment. In a redemption, the issuer's book would have counted all but the first item as new bonds instead of cash.

**Fix.** Opening a payment drops such a remittance unless the payment is a deposit, which only an issuer can sign.

**Cost.** None.

**Test.** `ignore_an_issuer_remittance_in_a_payment_of_a_member`.
