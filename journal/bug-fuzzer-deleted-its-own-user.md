# The API's fuzzer deleted its own user

**Found by** CI, in `test_find_no_server_error`: its cleanup got `unauthenticated`.

**Cause.** The product was right, and the test was not reproducible despite its seed. Schemathesis reused ids from earlier responses, and its two workers
interleaved by timing. It read `owner` from `GET /v1/users`, and tried to delete that user or to replace its scopes. That is refused only while `owner` is the last
`admin`, so the outcome depended on whether a generated user with that scope existed at that moment. Three runs with one seed sent 3,397 to 3,432 requests, and two
of them aimed at `owner`.

**Fix.** The run has one worker, and reuses no response. Two runs on new networks then sent the same 3,453 requests in the same sequence. As before, 30
operations gave a success. Hypothesis is pinned, since its version selects the examples. The test now also asserts that `owner` has kept every scope, since a restricted
token would turn the rest of the run into refusals that pass.

**The same mistake elsewhere.** Test files shared one sandbox in each pytest process, and timing decided which files those were. Each file now starts its own.
The only other generated tests, those of `vireo-market`, have fixed seeds.

**Cost.** The run no longer reaches a resource through an id from a response, and takes about 50 s instead of 30 to 60 s. Each file pays about 4 s for its sandbox.
