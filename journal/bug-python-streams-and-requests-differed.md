# The Python client's streams and requests used different proxies and trust stores

**Found by** an independent model tester of the reports, by reading the libraries. Each row was reproduced against a stub server.

| symptom | cause | fix |
| --- | --- | --- |
| The stream of an `http://` gateway went to `HTTPS_PROXY`, with its token in plaintext. | websockets prefers that proxy for every URL. | Without TLS, which a gateway permits only on loopback, the client uses no proxy. |
| With a firm's CA in the system's store, streams worked and requests did not. | httpx trusts certifi. | Both use the system's store, unless the caller passes an `ssl_context`. |
| A request repeated a certificate error for 60 s, and reported `unavailable`. | httpx wraps it in a network error. | It is raised at once, as for a stream. |

A proxy's refusal of a tunnel is now repeated like any other failure to connect.

**Cost.** A host without a system store needs an `ssl_context` for requests too.

**Tests.** `test_send_no_plaintext_token_to_a_proxy`, `test_trust_the_system_store_for_requests_and_streams` and `test_report_an_untrusted_certificate_as_permanent`.
