# Servers repeatedly discarded a slow writer's record

Status: fixed

- **Found by** the model tester of the network.
- **Symptom:** beside a job that committed 16 MiB every 2 s, a 64 MiB chunk behind 25 Mbit/s lost its pieces about 130 times.
- **Cause:** a sender was slow only relative to those that held or awaited [memory](../../design/piece-memory.md) at that moment. The fast write had ended when the
  repeated one arrived, which therefore entered the fast budget again.
- **Fix:** a connection keeps the rate of the sender that took its memory as a reference.
- **Cost:** it stays in the smaller budget until its rate rises or it reconnects, also if the fast job has ended.
- **Test:** `WriteServiceTest.SlowSenderLosesItsPiecesOnlyOnceBesidePeriodicFastWrites`.
