# The injected false claims were a race, so the test of every fault failed now and then

**Found by** CI, where `keep_every_promise_under_every_fault` failed without a readable cause. Its steps, repeated four at a time on a loaded machine, failed in 3 of 32 runs.
No run broke a promise. All three failures were in the harness's forger.

| Runs | Symptom | Cause |
| --- | --- | --- |
| 2 | Two false claims reached the ledger, and the test expects three. | The coordinator awarded the runner-up only when it proposed the honest decision, so the forged batch started one award later and usually lost its nullifier. A faster honest path had made that worse. Forging ends with the venue's first forfeit, which suspends it. |
| 1 | `vireo check` reported a worse winner and a lost honest bond. | The forger kept its submitted batches only in memory. The scenario kills every node, and a batch that executed afterwards was never recorded as forged, so the forger made a fourth. |

CI's failure took the normal time of a run, as the first kind does. The second needed a machine so slow that forging lasted until the kill.

**Fix.** The corrupt coordinator delays a proposal by 500 ms once it has awarded that auction's runner-up, and the forger writes each batch to a file before it submits it. The scenario and the assertions are unchanged.

**Wrong guesses.** The suspects were a lost vote that no peer shows, and a worse winner around the gateway's restart. Neither appeared in about 100 runs.
The delay alone passed 32 runs, but three of them got their second false claim only after 10 s. Traces showed two more faults:

- The leak to the forger has the form of a proposal, so the coordinator also awarded the third-best quote, and the two forgeries competed.
- A delayed proposal is repeated, which forged the same batch again. The ledger executes a batch once, so the copy counted as pending until its expiry.

Now a forgery loses only to the other venue of a two-path order. All 32 runs passed, with the third false claim after 1.0 to 7.1 s of the 30.

**Output.** A failing test of real processes now prints the warnings and last lines of every node's log before its own message, and nextest repeats that at the end of the run.
