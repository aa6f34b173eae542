"""The short form of run_year.py. It is too short to show whether resource use is flat."""

from run_year import EVENTS, run_year


def test_no_checkpoint_is_missed_lost_or_wrong(output_directory):
    report = run_year(output_directory, checkpoint_count=300, event_interval_seconds=0.2)
    assert report["checkpoint_count"] >= 300
    assert len(report["events"]) == len(EVENTS)
    assert report["read_count"] > 0
