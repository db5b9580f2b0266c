# Invalid options exited with 1, or passed `--dry-run`

**Found by** an independent model tester of the members' clients. `--lifetime-ms 1` and a transfer to oneself gave the status of a failed order.

**Cause.** The exit status ignored the gateway's `InvalidArgument`, and a dry run of one order skipped the gateway's validation.

**Fix.** Both give status 2. The test of the stored network expected 1 for an order without a required limit, and now expects 2.

**Cost.** None.

**Test.** `end_a_waiting_command_whose_gateway_is_down_and_report_invalid_options`.
