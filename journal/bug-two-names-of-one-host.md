# Two unrelated names of one machine count as two failure domains

- **Status: open.** No fix was tried, and no test shows it yet.
- **Found by** reading.
- **Symptom.** With default domains, that machine can hold two copies of a group.
- **Cause**, from reading. A default failure domain is the host's name, and only spellings are compared.
