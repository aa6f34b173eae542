"""The model that xarray datasets, NetCDF files and snapshots are converted through.

Names are paths: the variable, dimension or attribute `x` of the NetCDF group `/ocean` is called
`ocean/x`, and the root group is "". A layout holds what the store's own types cannot express. It is
stored as JSON in a reserved attribute. Every layout may be absent or outdated, because the array
API and the other languages do not maintain it.
"""

import collections
import dataclasses
import hashlib
import json
import warnings
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, NamedTuple, NotRequired, TypeAlias, TypedDict

import numpy as np
from numpy.typing import NDArray

from .. import _core
from .._conversion import RESERVED_PREFIX, decode_attribute, encode_attribute, encode_dtype
from .._dimensions import make_unique_name
from ..errors import InvalidArgumentError, NotFoundError
from ..reader import ArrayReader, Snapshot

Slab: TypeAlias = tuple[slice, ...]

# The attributes that mark missing values, in order of precedence.
MISSING_VALUE_ATTRIBUTES = ("_FillValue", "missing_value")
MASK_AND_SCALE_ATTRIBUTES = (*MISSING_VALUE_ATTRIBUTES, "scale_factor", "add_offset", "_Unsigned")
_RULE_ATTRIBUTES = (*MASK_AND_SCALE_ATTRIBUTES, "units", "dtype", "_Encoding")
# Their words can be the paths of other variables.
_REFERENCE_ATTRIBUTES = ("coordinates", "bounds", "grid_mapping", "cell_measures")
_FILE_INDEX_OBJECT = f"{RESERVED_PREFIX}files"
_VARIABLE_LAYOUT_ATTRIBUTE = f"{RESERVED_PREFIX}layout"
_DIMENSION_PREFIX = f"{RESERVED_PREFIX}dimension/"
_GROUP_PREFIX = f"{RESERVED_PREFIX}group/"


class UserType(TypedDict):
    """A NetCDF enumeration, or the compound type of a complex `dtype`."""

    name: str
    dtype: str
    members: NotRequired[dict[str, int]]


class AttributeLayout(TypedDict, total=False):
    is_string: bool  # NC_STRING instead of NC_CHAR.
    trailing_nul_count: int
    has_other_type: bool  # A _FillValue whose type differed from that of its variable.
    rounding_digest: str  # Variable.compute_rounding_digest() at the import.
    user_type: UserType


class StorageLayout(TypedDict, total=False):
    chunk_shape: list[int]
    is_compact: bool
    deflate_level: int
    has_shuffle: bool
    has_checksum: bool
    is_big_endian: bool
    has_no_fill: bool


class VariableLayout(TypedDict, total=False):
    index: int  # The position in the order of definition.
    attributes: dict[str, AttributeLayout]  # In the order of definition.
    user_type: UserType
    storage: StorageLayout
    is_string: bool  # The elements are NC_STRING values.
    is_single_bytes: bool  # The dtype is S1, but the last dimension does not form strings.
    has_inherited_units: bool  # write_dataset() copied these bounds' units from their times.
    has_implicit_marker: bool  # The import added NetCDF's default _FillValue to an edited export.
    import_digest: str  # Variable.compute_digest(), if xarray misread the imported file.
    is_global_coordinate: bool  # The container's `coordinates` attribute includes the variable.


class DimensionLayout(TypedDict):
    index: int
    is_unlimited: bool
    unused_length: NotRequired[int]  # Present if no variable of its file used the dimension.


class GroupLayout(TypedDict, total=False):
    index: int
    attributes: dict[str, AttributeLayout]
    user_types: list[UserType]
    file_format: int  # Of the root group: an NC_FORMAT_* value.


class MissingValues(NamedTuple):
    """See src/archive/dataset_rules.h."""

    attributes: dict[str, Any]  # The MISSING_VALUE_ATTRIBUTES that the dtype represents, in it.
    is_fill_value_implied: bool
    marker: Any  # The element that stands for a missing value, or None.
    needs_float_scale_factor: bool


@dataclasses.dataclass
class Variable:
    dimensions: tuple[str, ...]
    # Has `shape` and `dtype`, and is a Dask array or returns the values of a Slab when indexed.
    data: Any
    attributes: dict[str, Any]
    layout: VariableLayout
    # Arguments of require_array() that replace the defaults for a new array.
    spec: dict[str, Any] = dataclasses.field(default_factory=dict)

    def encode_attributes(self) -> dict[str, Any]:
        """Returns the attributes to store, including the layout."""
        reserved = {_VARIABLE_LAYOUT_ATTRIBUTE: json.dumps(self.layout)} if self.layout else {}
        return self.attributes | reserved

    def find_missing_values(self, fill_value: Any = None) -> MissingValues:
        """`fill_value` is that of the stored array."""
        data_type, dtype = encode_dtype("a variable", self.data.dtype)
        fill_values, missing_values, is_implied, marker, needs_float = _core.find_missing_values(
            data_type,
            dtype.itemsize,
            b"" if fill_value is None else np.array(fill_value, dtype).tobytes(),
            self._encode_rule_attributes(),
        )
        attributes = {}
        for name, data in zip(MISSING_VALUE_ATTRIBUTES, (fill_values, missing_values), strict=True):
            if data:
                values = np.frombuffer(data, dtype).copy()
                attributes[name] = values if np.ndim(self.attributes.get(name, 0)) else values[0]
        element = np.frombuffer(marker, dtype)[0] if marker else None
        return MissingValues(attributes, is_implied, element, needs_float)

    def _encode_rule_attributes(self) -> dict[str, tuple[int, bool, bytes]]:
        return {
            name: encode_attribute("", name, self.attributes[name])
            for name in self.attributes.keys() & _RULE_ATTRIBUTES
        }

    def convert_netcdf_attributes(self, is_text: bool, kept_names: set[str]) -> dict[str, Any]:
        """See src/archive/netcdf_attributes.h. A refusal raises ValueError."""
        data_type, dtype = encode_dtype("a variable", self.data.dtype)
        layouts = self.layout.get("attributes", {})
        converted = _core.convert_netcdf_attributes(
            data_type,
            dtype.itemsize,
            self._encode_rule_attributes(),
            is_text,
            set(layouts),
            kept_names,
            layouts.get("_FillValue", {}).get("has_other_type", False),
        )
        others = {key: item for key, item in self.attributes.items() if key not in _RULE_ATTRIBUTES}
        return others | {key: decode_attribute(*fields) for key, fields in converted.items()}

    def convert_markers(self) -> dict[str, Any]:
        """Returns the MISSING_VALUE_ATTRIBUTES such that they equal the elements that they mark.

        Readers compare by value: 1e20 differs in float32 and float64, and "NA" from b"NA".
        """
        markers = self.find_missing_values().attributes
        if self.data.dtype.kind != "S":
            return markers
        if encoding := self.attributes.get("_Encoding"):
            markers = {
                name: np.char.decode(value, encoding, "surrogateescape")
                for name, value in markers.items()
            }
        return {name: value.tolist() for name, value in markers.items()}

    def convert_scale_factor(self) -> dict[str, Any]:
        """Returns a wider `scale_factor` if xarray cannot unpack exactly in its integer type."""
        factor: Any = self.attributes.get("scale_factor")
        if not isinstance(factor, int | np.integer) or "add_offset" in self.attributes:
            return {}
        if self.find_missing_values().needs_float_scale_factor:
            return {"scale_factor": np.float64(factor)}
        dtype = self.data.dtype
        if dtype.kind not in "iu" or not isinstance(factor, np.integer):
            return {}
        kinds = "iu" if "_Unsigned" in self.attributes else dtype.kind
        ranges = [np.iinfo(f"{kind}{dtype.itemsize}") for kind in kinds]
        products = [int(factor) * limit for item in ranges for limit in (item.min, item.max)]
        factor_range = np.iinfo(factor.dtype)
        if factor_range.min <= min(products) and max(products) <= factor_range.max:
            return {}
        wide_type = np.uint64 if min(products) >= 0 and max(products) >= 2**63 else np.int64
        return {"scale_factor": factor.astype(wide_type)}

    def find_masked_factor(self) -> int | None:
        """Returns an integer `scale_factor` that readers get as float64."""
        needs_float = self.find_missing_values().needs_float_scale_factor
        return int(self.attributes["scale_factor"]) if needs_float else None

    def read_slabs(self, slab_bytes: int) -> Iterator[NDArray[Any]]:
        for slab in list_slabs(self.data.shape, self.data.dtype.itemsize, slab_bytes):
            yield np.asarray(self.data[slab], self.data.dtype)

    def compute_digest(self, slab_bytes: int, prefix: bytes = b"") -> str:
        digest = hashlib.sha256(prefix)
        for values in self.read_slabs(slab_bytes):
            digest.update(values.tobytes())
        return digest.hexdigest()

    def find_rounded_marker(self, attribute_name: str) -> Any:
        """Returns the attribute in the variable's dtype if that rounds it, and otherwise None."""
        if self.data.dtype.kind != "f":
            return None
        marker = self.find_missing_values().attributes.get(attribute_name)
        if marker is None or np.array_equal(
            marker, self.attributes[attribute_name], equal_nan=True
        ):
            return None
        return marker

    def compute_rounding_digest(self, attribute_name: str, slab_bytes: int) -> str:
        """Hashes a marker and all values. The result is empty unless the dtype rounds it."""
        marker = self.find_rounded_marker(attribute_name)
        return "" if marker is None else self.compute_digest(slab_bytes, marker.tobytes())


@dataclasses.dataclass
class KeyValueObject:
    pairs: Iterable[tuple[str, bytes]]
    attributes: dict[str, Any]


@dataclasses.dataclass
class Schema:
    variables: dict[str, Variable] = dataclasses.field(default_factory=dict)
    key_value_objects: dict[str, KeyValueObject] = dataclasses.field(default_factory=dict)
    attributes: dict[str, Any] = dataclasses.field(default_factory=dict)  # Of all groups.
    dimensions: dict[str, DimensionLayout] = dataclasses.field(default_factory=dict)
    groups: dict[str, GroupLayout] = dataclasses.field(default_factory=dict)
    excluded_array_names: list[str] = dataclasses.field(default_factory=list)
    group: str = ""  # The names are relative to it.

    def encode_attributes(self) -> dict[str, Any]:
        """Returns the container attributes to store, including the layouts.

        Each layout has its own attribute, so that separate calls and ranks keep each other's.
        """
        return {
            **self.attributes,
            **{_DIMENSION_PREFIX + key: json.dumps(item) for key, item in self.dimensions.items()},
            **{_GROUP_PREFIX + key: json.dumps(item) for key, item in self.groups.items()},
        }


def join_path(group: str, name: str) -> str:
    return f"{group}/{name}" if group else name


def read_snapshot_schema(
    snapshot: Snapshot,
    excluded_names: str | Iterable[str] | None,
    is_for_xarray: bool,
    group: str | None = None,
) -> Schema:
    """Reads the metadata of `snapshot`. The result reads values on demand.

    xarray has no key-value objects, and refuses a dimension that has the name of a scalar array.
    With `group`, the result has only that group's own contents, by their relative names.
    """
    excluded = {excluded_names} if isinstance(excluded_names, str) else set(excluded_names or ())
    schema = Schema()
    for name, value in snapshot._read_all_attributes("").items():
        if name.startswith(_DIMENSION_PREFIX):
            schema.dimensions[name.removeprefix(_DIMENSION_PREFIX)] = json.loads(value)
        elif name.startswith(_GROUP_PREFIX):
            schema.groups[name.removeprefix(_GROUP_PREFIX)] = json.loads(value)
        else:
            schema.attributes[name] = value

    arrays = []
    objects = dict(snapshot.list_objects())
    if _FILE_INDEX_OBJECT in objects and is_for_xarray and not any(objects.values()):
        warnings.warn(
            f"epoch {snapshot.epoch} has stored files and no arrays, so the dataset has no "
            "variables; open the files through `epochstore mount CONTAINER DIRECTORY`",
            stacklevel=2,
        )
    if group is not None:
        _select_group(schema, objects, group, snapshot.epoch)
    for name, is_array in objects.items():
        parent, _, base_name = name.rpartition("/")
        if group is not None and parent != group:
            continue
        relative_name = name if group is None else base_name
        if name in excluded or relative_name in excluded:
            if is_array:
                schema.excluded_array_names.append(relative_name)
            continue
        if is_array:
            arrays.append(snapshot.open_array(name))
        elif not is_for_xarray:
            reader = snapshot.open_key_value(name)
            schema.key_value_objects[name] = KeyValueObject(reader.list_items(), dict(reader.attrs))
    dimensions = _core.assign_dimension_names(
        [(array.name, array.shape, array.dimension_names) for array in arrays], is_for_xarray
    )
    for array, names in zip(arrays, dimensions, strict=True):
        schema.variables[array.name] = read_variable(array, tuple(names))
    if group is not None:
        _shorten_names(schema)
    _add_global_coordinates(schema.attributes, schema.variables)
    return schema


def list_groups(snapshot: Snapshot) -> list[str]:
    """Returns the paths of all groups, parents first."""
    names = snapshot._read_all_attributes("")
    paths = [name.removeprefix(_GROUP_PREFIX) for name in names if name.startswith(_GROUP_PREFIX)]
    return _collect_groups(paths, dict(snapshot.list_objects()))


def _collect_groups(declared_paths: Iterable[str], objects: Mapping[str, bool]) -> list[str]:
    groups = {""}
    parents = [name.rpartition("/")[0] for name, is_array in objects.items() if is_array]
    for path in {*declared_paths, *parents}:
        components = path.split("/")
        groups.update("/".join(components[: index + 1]) for index in range(len(components)))
    return sorted(groups)


def _select_group(schema: Schema, objects: Mapping[str, bool], group: str, epoch: int) -> None:
    """Keeps the attributes of `group`. One such as "m/s" belongs to its innermost group."""
    groups = _collect_groups(schema.groups, objects)
    if group not in groups:
        raise NotFoundError(f"group {group!r} does not exist at epoch {epoch}")
    for name, is_array in objects.items():
        if is_array and {"", ".", ".."} & set(name.split("/")):
            raise InvalidArgumentError(
                f"array {name!r} belongs to no group, since its name is not a path; open the "
                "dataset without groups"
            )
    schema.group, prefix = group, join_path(group, "")
    child_prefixes = tuple(f"{path}/" for path in groups if path.startswith(prefix) and path)
    schema.attributes = {
        name.removeprefix(prefix): value
        for name, value in schema.attributes.items()
        if name.startswith(prefix) and not name.startswith(child_prefixes)
    }


def _shorten_names(schema: Schema) -> None:
    """A dimension keeps its path only if another one of the group has its last component."""
    paths = {path for variable in schema.variables.values() for path in variable.dimensions}
    counts = collections.Counter(path.rpartition("/")[2] for path in paths)
    names = {path: name for path in paths if counts[name := path.rpartition("/")[2]] == 1}
    ranks = {path.rpartition("/")[2]: item.data.ndim for path, item in schema.variables.items()}
    for path, name in names.items():
        if ranks.get(name) == 0:  # xarray refuses a dimension with the name of a scalar.
            names[path] = make_unique_name(f"{name}_dim", {*ranks, *paths, *names.values()})
    for variable in schema.variables.values():
        variable.dimensions = tuple(names.get(path, path) for path in variable.dimensions)
    schema.dimensions = {
        names.get(path, path): layout for path, layout in schema.dimensions.items() if path in paths
    }
    schema.variables = {path.rpartition("/")[2]: item for path, item in schema.variables.items()}
    own_names = {join_path(schema.group, name): name for name in schema.variables}
    for attributes in schema.attributes, *(item.attributes for item in schema.variables.values()):
        for key in attributes.keys() & _REFERENCE_ATTRIBUTES:
            if isinstance(attributes[key], str):
                words = attributes[key].split(" ")
                attributes[key] = " ".join(own_names.get(word, word) for word in words)


def read_variable(array: ArrayReader, dimensions: tuple[str, ...]) -> Variable:
    """Reconciles the array's fill_value with the attributes that mark missing values."""
    attributes = array._snapshot._read_all_attributes(array.name)
    layout = json.loads(attributes.pop(_VARIABLE_LAYOUT_ATTRIBUTE, "{}"))
    variable = Variable(dimensions, array, attributes, layout)
    missing_values = variable.find_missing_values(array.fill_value)
    if missing_values.is_fill_value_implied:
        attributes["_FillValue"] = array.fill_value
    if missing_values.marker is not None:
        variable.data = array._override_fill_value(missing_values.marker)
    return variable


def _add_global_coordinates(attributes: dict[str, Any], variables: Mapping[str, Variable]) -> None:
    names = [name for name, item in variables.items() if item.layout.get("is_global_coordinate")]
    if names:
        stored_names = str(attributes.get("coordinates", "")).split()
        attributes["coordinates"] = " ".join(dict.fromkeys(stored_names + names))


def list_slabs(shape: tuple[int, ...], element_bytes: int, slab_bytes: int) -> Iterator[Slab]:
    """Yields selections that cover `shape`, each of one element or at most `slab_bytes`."""
    if 0 in shape:
        return
    axis, row_bytes = len(shape), element_bytes
    while axis > 0 and row_bytes * shape[axis - 1] <= slab_bytes:
        axis -= 1
        row_bytes *= shape[axis]
    inner_slices = tuple(slice(0, length) for length in shape[axis:])
    if axis == 0:
        yield inner_slices
        return
    row_count, length = max(1, slab_bytes // row_bytes), shape[axis - 1]
    for outer_index in np.ndindex(shape[: axis - 1]):
        outer_slices = [slice(index, index + 1) for index in outer_index]
        for start in range(0, length, row_count):
            yield (*outer_slices, slice(start, min(start + row_count, length)), *inner_slices)
