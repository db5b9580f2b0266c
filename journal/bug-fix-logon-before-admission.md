# FIX called a valid token wrong while its gateway started on an empty disk

**Found by** a model review of the FIX connector.

**Cause.** A member that was admitted after genesis has credentials only once the gateway has fetched that market update. REST waited for it, and FIX took the token for an unknown one.

**Fix.** The Logout says that the admission is unread, and that the member should log on again. It is also true of a member that is not admitted yet.

**Rejected.** Holding the Logon. An engine ends an unanswered one after some seconds and reconnects by itself, as it does after a Logout.

**Cost.** None.

**Test.** `fix::tell_a_member_whose_admission_is_unread_to_log_on_again`.
