# A read through a boolean mask delayed other containers' commits by over 20 s

Status: fixed

- **Found by:** the model tester `interfaces`.
- **Symptom:** reading `array[mask]` from a uint8 chunk of (8192, 8192) that was written through the same random mask took 50 to
  56 s, and another container's commit 22 to 25 s.
- **Cause:** each slice of 32,768 runs parsed the whole run list of the request and of the stored record, without yielding.
- **Fix:** the request is decoded with a cursor, `ListPositionCache` remembers positions in stored lists, and a read yields between
  slices. The read now takes 4.9 s, and no commit took over 0.3 s (one run).
- **Test:** `ChunkOverlayTest.SlicesOfAMaskedReadDecodeAStoredListAboutOnce`.
