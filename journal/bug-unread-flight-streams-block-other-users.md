# One user's unread Flight streams blocked all others

Found by the independent tester of clients and connectors (a model). Script: none.

**Symptom.** While a user left 25 large streams unread, another user's result of 1,000 rows did not arrive.

**Cause.** All users shared the memory of streams, which an unread one holds for 10 minutes.

**Fix.** One user's streams take at most 7/8 of it. Several users can still exhaust it together.

**Rejected.** Releasing the permits of a stream while it is unread would leave the number of send buffers unbounded.

**Cost.** One user is served about 22 large streams at once instead of 25.

**Test.** `ConcurrentDownloadTest.streamsAResultBesideAnotherUsersUnreadStreams` fails without the fix.
