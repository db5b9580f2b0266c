# Messages changed within a wire version

- **Found by:** an independent model tester of the operators' tools.
- **Symptom:** in a rolling upgrade, an upgraded gateway and issuer connected to earlier nodes and reported ready, but orders expired and deposits timed out.
- **Cause:** the lease messages gained fields, and the wire version stayed at 2.
- **Fix:** it is 3, so the handshake fails.
- **Cost:** all nodes must be upgraded together.
- **Test:** `keep_the_declaration_of_every_serialized_type` fails if a message or the version changes without an update of the declarations. No test requires that both change together.
