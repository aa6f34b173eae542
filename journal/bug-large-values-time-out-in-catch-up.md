# Catch-up of large values times out repeatedly on a slow link

Status: open

Found by the model tester `core`.

## How it shows

One of three servers is down while six random values of 64 MiB commit. It returns behind an inbound link of 40 Mbit/s. After 240 s it has received
1,146 MiB for 384 MiB of data, and groups are still degraded (2 of 2 runs). With values of 1 MiB the cluster is healthy within 100 s and 401 MiB. At
100 Mbit/s, with eight values, all 27 batch fetches failed, and the catch-up took 1.7 times the bytes (one run).

## Cause

From reading: A peer call has a fixed deadline, even while its response is arriving: `lag_timeout` for batch fetches and six times that for transfers
(`src/server/peer_client.cc:18` and 40). A record is not divided, concurrent streams share the link, and the response of an expired call still
occupies the link before the retry. A record that alone exceeds the deadline is never copied.

Probable siblings: the third copy of a deferred epoch; rebuilds and drains; large chunks; faster links with more sources.

## Test

`test_catch_up_of_a_value_that_takes_longer_than_a_peer_call` in `bindings/tests/test_known_issues_core.py`.
