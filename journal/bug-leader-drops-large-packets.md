# A leader whose link drops only large packets keeps its leadership

- **Status: open.** No fix was tried, and no test shows it yet.
- **Found by** the model tester `stress`.
- **Symptom.** Nothing commits while the fault lasts.
- **Cause**, from reading. Raft heartbeats pass but reports do not, and the leader never resigns for lack of reports.
