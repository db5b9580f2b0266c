# Order commands waited for ever

**Found by** a model review of the code, and reproduced by an independent model tester: with `--timeout 5`, three commands still ran 50 s after their gateway had stopped or lost its disk.

**Cause.** They waited only for events. The event stream retries without a limit, and an unknown order was ignored after a reset.

**Fix.** After a second without an event the command reads one order, which fails with the timeout. An order that the gateway no longer knows ends the command with an unknown outcome.
`order cancel` repeats its cancellation, which an older disk lacks.

**Cost.** One call a second while a command waits.

**Test.** `end_a_waiting_command_whose_gateway_is_down_and_report_invalid_options`.
