"""Runs xarray's own back end tests, from the installed package, against a cluster."""

import asyncio
import contextlib
import uuid

import pytest
import xarray
from xarray.tests import test_backends

from epochstore.dataset import write_dataset

# Each of these tests must fail, for the given reason.
INAPPLICABLE_TESTS = {
    "test_append_with_invalid_dim_raises": "replacing all users of a dimension may resize it",
    "test_encoding_kwarg": "write_dataset() has no encoding argument to validate",
    "test_encoding_kwarg_fixed_width_string": "text is not stored as single characters",
    "test_encoding_unlimited_dims": "an absent unlimited dimension is ignored without a warning",
    "test_invalid_dataarray_names_raise": "the refusal is an InvalidArgumentError",
    "test_multiindex_not_implemented": "the refusal is an InvalidArgumentError",
    "test_roundtrip_None_variable": "an object's name is a str",
    "test_roundtrip_string_encoded_characters": "text is always stored as UTF-8",
    "test_roundtrip_string_with_fill_value_nchar": "the test expects missing text to be refused",
    "test_roundtrip_stringdtype_nulls": "missing text stays distinct from the empty string",
    "test_string_object_warning": "text is computed in advance without a warning",
    "test_write_store": "there is no writable AbstractDataStore",
}


@pytest.fixture(params=[False, True])
def use_dask(request):
    return request.param


@pytest.fixture(params=["s", "ms", "us", "ns"])
def time_unit(request):
    return request.param


class TestBackend(test_backends.CFEncodedBase):
    engine = "epochstore"

    @pytest.fixture(autouse=True)
    def prepare_test(self, client, request):
        self.client = client
        self.containers = {}
        if reason := INAPPLICABLE_TESTS.get(request.node.originalname):
            request.applymarker(pytest.mark.xfail(reason=reason, strict=True))

    def save(self, dataset, path, mode="w", encoding=None, unlimited_dims=None):
        """Writes a container in place of the file `path`."""
        if mode == "w":
            self.containers[path] = self.client.create_container(uuid.uuid4().hex)
        dataset = dataset.copy()
        for name, variable_encoding in (encoding or {}).items():
            dataset.variables[name].encoding = variable_encoding
        if unlimited_dims is not None:
            dataset.encoding["unlimited_dims"] = unlimited_dims
        write_dataset(self.containers[path], dataset)

    @contextlib.contextmanager
    def open(self, path, **options):
        name = self.containers[path].name
        with xarray.open_dataset(name, engine=self.engine, **options) as dataset:
            yield dataset

    def test_load_async(self):
        asyncio.run(super().test_load_async())


class TestBackendWithDask(TestBackend):
    # Dask arrays have no cache.
    test_dataset_caching = None

    def open(self, path, **options):
        return super().open(path, **{"chunks": {}} | options)
