# A pin expired while a stale leader refused its renewals

Status: fixed

- **Found by** the model tester of the control plane.
- **Symptom:** two servers started on another installation's drives, so the log counted as stale for longer than a pin's time to live. Every renewal failed, and the pin
  expired as soon as the problem ended.
- **Cause:** renewals were exempt from the wait for the witnesses' verdict, but not from the refusal after it. The leader's uptime kept running.
- **Fix:** a stale leader renews the pins that it has, without a revision. A renewal of any other pin now waits for the verdict: a backup had answered it with `snapshot_released`.
- **Test:** `StaleLogTest.RenewalsKeepAPin`.
