"""Replaying an epoch's log gives the values that its commit stores."""

import numpy as np
import pytest

from epochstore._schema import coordinate_order


def draw_key(generator, shape):
    def draw_item(length):
        if length == 0:
            return slice(None)
        first, second = map(int, generator.integers(length, size=2))
        indexes = generator.permutation(length)[:2] if len(shape) == 1 else slice(1, None)
        items = first, indexes, slice(first, second), slice(first, None, -1), slice(None, None, -2)
        return items[generator.integers(len(items))]

    if generator.random() < 0.1:
        return generator.random(shape) < 0.5
    return (None,) * generator.integers(2) + tuple(map(draw_item, shape))


def apply_random_update(generator, array):
    key, kind = draw_key(generator, array.shape), generator.integers(10)
    if kind == 0:
        array.resize(tuple(generator.integers(0, 6, array.ndim)))
    elif kind == 1:
        array.clear()
    elif kind == 2:
        array.punch(key)
    else:
        array[key] = 5 if kind == 3 else generator.random(np.empty(array.shape)[key].shape)


@pytest.mark.parametrize("dimensions", [("x",), ("y", "x")])
def test_replay_equals_the_committed_array(container, dimensions):
    generator, shape = np.random.default_rng(1), (4,) * len(dimensions)
    for number in range(1, 30):
        with container.open_epoch(number) as epoch:
            array = epoch.require_array("x", shape, dimension_names=dimensions, fill_value=-1)
            for _ in range(8):
                apply_random_update(generator, array)
            shape = array.shape
            [stored] = coordinate_order._list_base_states(epoch, {}, number, "x", True)
            state = coordinate_order._apply_changes(stored, epoch._array_log.changes["x"])
        with container.acquire_snapshot() as snapshot:
            np.testing.assert_array_equal(state.encoded, snapshot.open_array("x")[...])
