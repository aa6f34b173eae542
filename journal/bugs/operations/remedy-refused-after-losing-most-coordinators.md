# `cluster status` recommends a command that is refused

Status: open

- **Found by** a model tester, on 0.8.0.
- **Symptom.** A power cut destroys two of three coordinators. The status recommends `coordinator replace`, which is refused.
- **Workaround.** Edit the two addresses in `cluster.toml`, and start empty coordinators there.
- **Test.** None yet.
