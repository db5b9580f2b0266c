# Waiting requests blocked cancellations and controls, and a close dropped pipelined ones

**Found by** independent model testers of the clients and of custody. With 2,048 waiting transfers or abandoned reads, the kill switch got 429. One that followed three reads on a closed connection never ran.

**Cause.** All requests shared one quota. The kill switch had since become exempt, but cancellations and the other controls had not, and a cancellation with `wait_ms`
also needed a permit for events first. A failed write of a response ended its connection with requests still unread.

**Fix.** Cancellations and changes of controls have 256 further permits, and a cancellation that meets the limit on waits answers without waiting. A REST connection discards its output once the peer has closed it, and reads on.

**What failed.** A first version cancelled before it checked `min_height`. A height that the ledger never reaches then gave 503 for ever, which the schema's fuzzer found.

**Tests.** `test_take_a_cancellation_and_a_control_at_the_limit_on_requests` and `test_apply_a_pipelined_kill_switch_of_a_closed_connection`.
