"""What opening and creating an object mean to the overlapping epochs of another run."""

import pytest

import epochstore


@pytest.fixture
def other_container(container):
    """The same container through another client, after the array `field` has committed."""
    with container.open_epoch(1) as epoch:
        epoch.require_array("field", (4,))[:] = [1, 2, 3, 4]
    return epochstore.connect().open_container(container.name)


def list_names(container):
    with container.acquire_snapshot() as snapshot:
        return [entry.name for entry in snapshot.list_objects()]


def test_opening_an_array_does_not_undo_its_deletion(container, other_container):
    with container.open_epoch(2) as deleting_epoch:
        deleting_epoch.delete_object("field")
        later_epoch = other_container.open_epoch(3)
        assert later_epoch.open_array("field").shape == (4,)
    later_epoch.commit()
    assert list_names(container) == []


def test_opening_an_array_does_not_conflict_with_a_resize(container, other_container):
    with container.open_epoch(2) as resizing_epoch:
        resizing_epoch.open_array("field").resize((5,))
        later_epoch = other_container.open_epoch(3)
        later_epoch.open_array("field")
    later_epoch.commit()
    with other_container.open_epoch(4) as epoch:
        assert epoch.open_array("field").shape == (5,)


UPDATES = {
    "write": lambda array: array.__setitem__(0, 9),
    "punch": lambda array: array.punch(0),
    "clear": lambda array: array.clear(),
    "resize": lambda array: array.resize((8,)),
    "attribute": lambda array: array.attrs.update({"units": "m"}),
}


@pytest.mark.parametrize("update", UPDATES)
def test_updating_an_opened_array_does_not_undo_its_deletion(container, other_container, update):
    with container.open_epoch(2) as deleting_epoch:
        deleting_epoch.delete_object("field")
        later_epoch = other_container.open_epoch(3, independent=True)
        UPDATES[update](later_epoch.open_array("field"))
    with pytest.raises(epochstore.EpochAbortedError, match="has since deleted it"):
        later_epoch.commit()
    assert list_names(container) == []


def test_requiring_an_opened_array_creates_it_after_a_deletion(container, other_container):
    with container.open_epoch(2) as deleting_epoch:
        deleting_epoch.delete_object("field")
        later_epoch = other_container.open_epoch(3, independent=True)
        later_epoch.open_array("field")[0] = 9
        later_epoch.require_array("field", (4,))
    later_epoch.commit()
    with container.acquire_snapshot() as snapshot:
        assert snapshot.open_array("field")[:].tolist() == [9, 0, 0, 0]


@pytest.mark.parametrize("is_array", [True, False])
def test_creation_of_an_empty_object_counts_as_an_update(container, other_container, is_array):
    with container.open_epoch(2) as epoch:
        if is_array:
            epoch.require_array("new", (4,), fill_value=35.0)
        else:
            epoch.require_key_value("new")
    with (
        pytest.raises(epochstore.EpochAbortedError),
        other_container.open_epoch(3, base_epoch=1) as epoch,
    ):
        epoch.delete_object("new")
    assert list_names(container) == ["field", "new"]


def test_two_runs_can_create_the_same_object(container, other_container):
    epochs = container.open_epoch(2), other_container.open_epoch(3)
    for epoch in epochs:
        epoch.require_key_value("new")
    for epoch in epochs:
        epoch.commit()
    assert list_names(container) == ["field", "new"]


@pytest.mark.parametrize("argument", ["base_epoch", "read_epoch"])
def test_creation_after_an_overlapping_deletion_counts_as_an_update(
    container, other_container, argument
):
    with container.open_epoch(2) as deleting_epoch:
        deleting_epoch.delete_object("field")
        later_epoch = other_container.open_epoch(3, independent=True)
        later_epoch.require_array("field", (4,))
    third_container = epochstore.connect().open_container(container.name)
    assert list_names(third_container) == []
    later_epoch.commit()
    assert list_names(container) == ["field"]
    with (
        pytest.raises(epochstore.EpochAbortedError),
        third_container.open_epoch(4, **{argument: 2}) as epoch,
    ):
        epoch.delete_object("field")


def test_requiring_an_existing_array_is_no_update(container, other_container):
    with other_container.open_epoch(2) as epoch:
        epoch.require_array("field", (4,))
    with container.open_epoch(3, base_epoch=1) as epoch:
        epoch.delete_object("field")
    assert list_names(container) == []
