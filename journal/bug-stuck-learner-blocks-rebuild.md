# A learner that cannot catch up blocks a rebuild

- **Status: open.** No fix was tried, and no test shows it yet.
- **Found by** the model tester `control`.
- **Symptom.** A new server reaches the coordinators but not its peers. After another server's loss, groups stay at two copies, and no problem names the cause.
- **Cause**, from reading. `choose_kept_members` keeps any learner whose server is up, whatever its progress.
