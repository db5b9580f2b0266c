# An unadmitted entry of the members file stopped its gateway

- **Found by:** an independent model tester of the operators' tools.
- **Symptom:** two firms had added the same member id, and it was admitted at one. The other gateway hosted no later member, and
  exited at its next start.
- **Cause:** an entry counted as admitted by its id alone, and its different address was an error of the whole file.
- **Fix:** an entry whose id the market lists with another address at another gateway is not admitted, for the core and for
  tokens.
- **Cost:** not measured.
- **Test:** `gateway::ignore_an_entry_whose_id_is_admitted_at_another_gateway`.
