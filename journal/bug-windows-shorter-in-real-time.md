# Lying leaders shorten a window in real time (open)

**Found by** an independent model audit of the tests' history. A test's bound on what five liars gain at a forward step of all clocks
had been raised from 1,000 to 2,850 ms.

**Cause.** A voter accepts a timestamp up to 1,350 ms old, so liars can backdate the block that crosses the step, or one that starts a window.
Under rules 1 a window also starts before its block's certificate exists.

**No fix was built.** The earlier limit of 500 ms made starved voters refuse correct blocks. A timestamp that a quorum attests would
remove the leader's choice, and needs another block format. Rules 1 cannot change, because stored history must replay; rules 2 are their fix.

Under rules 1, leaders once held their timestamps back until a window's certificate existed. A restart lost such a hold, and it backdated the claims of its own block
(`claim-windows.md`), so it was not restored. Within the tolerance for correct clocks, a voter cannot tell a leader's lie or small step from an honest timestamp, so some loss remains in any design
that reads clocks. The ceremony's least window of 15 s leaves room for it.

**Cost.** None, since nothing changed.

**Tests.** `gain_at_most_one_time_step_across_a_forward_step_with_five_lying_leaders` has the original bound.
It and `give_a_whole_window_to_a_block_whose_certificate_a_stall_delayed_under_rules_1` are expected to fail.
