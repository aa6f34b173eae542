# Responses in pieces throttled a distant reader, or started again

Status: fixed

- **Found by:** the model tester of the responses in pieces, before their release.
- **Symptom:** with a round trip of 100 ms, a chunk of 32 MiB took seconds instead of 0.5 s. Slow readers that took turns received parts of a response twice.
- **Cause:** at most four pieces were unconfirmed, and the link's window made them small. And each assembly chose anew whether to compress.
- **Fix:** the send queue limits the pieces, and a request keeps its first choice ([the attempts](../../design/read-memory.md#responses-in-pieces)).
- **Tests:** `ReadMemoryTest.DistantReaderNeedsFewRoundTripsForALargeChunk` and `ResponseKeepsItsEncodingWhenItIsAssembledAgain`.
