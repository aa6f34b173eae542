"""Writes a Schema into an epoch, either completely or not at all."""

import math
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from typing import Any, TypeAlias

from .. import _core
from .._array import ArrayDescription
from .._conversion import check_limit, check_name, encode_attribute, encode_dtype
from ..writer import ArrayWriter, AttributeWriter, Epoch
from .coordinate_order import DatasetLabels, check_epoch, read_dataset_labels
from .model import Schema, Slab, Variable, list_slabs
from .time_bounds import find_inherited_attributes

# The number of slabs' worth of Dask blocks that is fetched from other processes at once.
_DASK_BATCH_SLAB_COUNT = 8

# A declared array, and the Dask array of its values.
DaskWrite: TypeAlias = tuple[ArrayWriter, Any]


def write_schema(
    epoch: Epoch,
    schema: Schema,
    slab_bytes: int,
    write_dask_arrays: Callable[[list[DaskWrite]], None] | None = None,
    begin_updates: Callable[[], None] | None = None,
) -> None:
    """Invalid metadata is refused before the first update. A later failure aborts the epoch.

    `begin_updates` is called before the first update, and `write_dask_arrays` after the last. By
    default, this process writes all blocks.
    """
    _check_schema(schema)
    inherited_attributes = epoch._read_stored_state(
        partial(find_inherited_attributes, epoch, schema)
    )
    labels = epoch._read_stored_state(partial(read_dataset_labels, epoch, schema))

    def write_objects() -> None:
        if begin_updates:
            begin_updates()
        for name, attributes in (inherited_attributes or {}).items():
            epoch.open_array(name).attrs.update(attributes)
            epoch._dataset_attributes[name] = attributes
        dask_writes = []
        for array in _declare_variables(epoch, schema, labels):
            data = schema.variables[array.name].data
            if hasattr(data, "dask"):
                dask_writes.append((array, data))
                continue
            for slab in list_slabs(data.shape, data.dtype.itemsize, slab_bytes):
                array[slab] = data[slab]
        for name, source in schema.key_value_objects.items():
            epoch.delete_object(name)
            writer = epoch.require_key_value(name)
            writer.attrs.update(source.attributes)
            writer.update(source.pairs)
        epoch.attrs.update(schema.encode_attributes())
        if dask_writes and not begin_updates:  # A conflict must not wait for the computation.
            epoch._read_stored_state(partial(epoch._handle.check_conflict, False))
        if write_dask_arrays:
            write_dask_arrays(dask_writes)
        elif dask_writes:
            _write_dask_arrays(dask_writes, slab_bytes * _DASK_BATCH_SLAB_COUNT)

    epoch._run_operation("writing a dataset", write_objects)


def replace_array(epoch: Epoch, name: str, **spec: Any) -> ArrayWriter:
    """`spec` holds the arguments of require_array()."""
    # Deletion also removes attributes such as scale_factor, which would change the new values.
    epoch.delete_object(name)
    return epoch.require_array(name, **spec)


def get_array_spec(array: ArrayDescription) -> dict[str, Any]:
    """Returns the arguments of require_array() that declare an equal array."""
    keys = ("shape", "dtype", "chunk_shape", "fill_value", "dimension_names", "compression")
    return {key: getattr(array, key) for key in keys}


def _check_schema(schema: Schema) -> None:
    _check_attributes("", schema.encode_attributes())
    for name, source in schema.key_value_objects.items():
        check_name(f"object {name!r}", name)
        _check_attributes(name, source.attributes)
    for name, variable in schema.variables.items():
        subject, dtype = f"variable {name!r}", variable.data.dtype
        check_name(subject, name)
        encode_dtype(subject, dtype)
        check_limit(f"an element of {subject}", dtype.itemsize, _core.MAX_ELEMENT_BYTES)
        check_limit(subject, len(variable.dimensions), _core.MAX_DIMENSION_COUNT, "dimensions")
        for dimension in variable.dimensions:
            check_name(f"dimension {dimension!r} of {subject}", dimension)
        _check_attributes(name, variable.encode_attributes())


def _check_attributes(object_name: str, attributes: Mapping[str, Any]) -> None:
    for name, value in attributes.items():
        encode_attribute(object_name, name, value)


def _declare_variables(
    epoch: Epoch, schema: Schema, labels: DatasetLabels | None
) -> list[ArrayWriter]:
    log = epoch._array_log
    with epoch._lock:  # Another thread's dataset must get another step of the log.
        if log and labels:
            epoch._container._dataset_state.check_epoch = check_epoch
            log.datasets.append(labels)
        arrays = [_declare_variable(epoch, *item) for item in schema.variables.items()]
        if not (log and labels):
            return arrays
        for array in arrays:
            if array.name in labels.coordinates:
                log.set_state(array.name, labels.coordinates[array.name].state)
                array._log = None  # The state already has the values.
            elif epoch._writer_count > 1 and hasattr(schema.variables[array.name].data, "dask"):
                log.forget_values(array.name)  # The other ranks write them.
    return arrays


def _declare_variable(epoch: Epoch, name: str, variable: Variable) -> ArrayWriter:
    spec = {
        "shape": variable.data.shape,
        "dtype": variable.data.dtype,
        "fill_value": variable.find_missing_values().marker,
        "dimension_names": variable.dimensions,
    }
    array = replace_array(epoch, name, **spec | variable.spec)
    epoch._dataset_attributes[name] = variable.attributes
    # Unlike array.attrs, this accepts a _FillValue that is not one element of the array's dtype.
    AttributeWriter(epoch, name).update(variable.encode_attributes())
    return array


def _write_dask_arrays(writes: list[DaskWrite], batch_bytes: int) -> None:
    import dask.array
    import dask.base
    import dask.local
    import dask.threaded

    arrays, sources = zip(*writes, strict=True)
    if dask.base.get_scheduler(collections=sources) in (dask.threaded.get, dask.local.get_sync):
        # One graph computes the tasks that several variables share only once.
        dask.array.store(sources, arrays, lock=False)
        return
    # The epoch belongs to this process, so other processes return the blocks that they compute.
    for array, data in writes:
        for batch in _list_block_batches(data, batch_bytes):
            slabs, blocks = zip(*batch, strict=True)
            for slab, values in zip(slabs, dask.base.compute(*blocks), strict=True):
                array[slab] = values


def _list_block_batches(data: Any, batch_bytes: int) -> Iterator[list[tuple[Slab, Any]]]:
    from dask.array.core import slices_from_chunks

    batch, byte_count = [], 0
    for slab, block in zip(slices_from_chunks(data.chunks), data.to_delayed().flat, strict=True):
        batch.append((slab, block))
        byte_count += data.dtype.itemsize * math.prod(item.stop - item.start for item in slab)
        if byte_count >= batch_bytes:
            yield batch
            batch, byte_count = [], 0
    if batch:
        yield batch
