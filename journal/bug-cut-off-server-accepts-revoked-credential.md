# A server that is cut off from the coordinators accepts a revoked credential

- **Status: open.** No fix was tried, and no test shows it yet.
- **Found by** reading.
- **Symptom.** The credential works at that server until it reconnects.
- **Cause**, from reading. Servers learn of revocations only from directives.
