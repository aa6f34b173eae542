"""Rejects a change of a schema or format that the previous release could not run beside."""

import re
import shutil
import sys
import tempfile
import unittest
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "scripts"))

import formats

SCHEMA = "src/protocol/schema/common.proto"
FIELD = "uint64 batch_count = 1;"
MANIFEST = "src/storage/manifest/manifest_file.cc"


class FormatTest(unittest.TestCase):
    def test_sources_match_the_records(self):
        self.assertEqual(formats.check_formats(formats.REPOSITORY), [])


class ChangeTest(unittest.TestCase):
    """Changes a copy of the sources, as if they had just been released."""

    def setUp(self):
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        for name in ["cmake", "include", "src"]:
            shutil.copytree(formats.REPOSITORY / name, self.root / name)
        for name in ["CMakeLists.txt", "CHANGELOG.md"]:
            shutil.copy(formats.REPOSITORY / name, self.root)
        self.record_release()

    def record_release(self):
        version = formats.get_protocol_version(self.root)
        formats.save_record(self.root, version, formats.record_formats(self.root))

    def edit_file(self, path, pattern, replacement):
        text, count = re.subn(pattern, replacement, (self.root / path).read_text(), count=1)
        self.assertEqual(count, 1)
        (self.root / path).write_text(text)

    def raise_version(self):
        version = formats.get_protocol_version(self.root) + 1
        self.edit_file("cmake/formats.cmake", r"(?<=protocol_version )\d+", str(version))

    def check_formats(self):
        return "\n".join(formats.check_formats(self.root))

    def test_new_field_needs_a_new_version(self):
        self.assertEqual(self.check_formats(), "")
        self.edit_file(SCHEMA, FIELD, f"{FIELD} bool is_new = 999;")
        self.assertIn("Digest#999 differs from release", self.check_formats())
        self.raise_version()
        self.assertEqual(self.check_formats(), "")

    def test_changed_type_and_error_code_are_rejected(self):
        self.raise_version()
        self.edit_file(SCHEMA, FIELD, "fixed64 batch_count = 1;")
        self.edit_file("include/epochstore/status.h", r"kFenced( = \d+)?", "kFenced = 99")
        self.assertIn("Digest#1 changed", self.check_formats())
        self.assertIn("ErrorCode:kFenced changed", self.check_formats())

    def test_removal_needs_a_release_with_the_deprecation(self):
        self.raise_version()
        self.edit_file(SCHEMA, FIELD, "reserved 1;")
        self.assertIn("removed without a deprecation", self.check_formats())
        self.edit_file(SCHEMA, "reserved 1;", "uint64 batch_count = 1 [deprecated = true];")
        self.assertEqual(self.check_formats(), "")
        self.record_release()
        self.raise_version()
        self.edit_file(SCHEMA, r"uint64 batch_count = 1.*;", "reserved 1;")
        self.assertEqual(self.check_formats(), "")

    def test_storage_version_needs_a_release_with_a_gate(self):
        original = (self.root / MANIFEST).read_text()
        self.raise_version()
        self.edit_file(MANIFEST, r"(?<=kStorageVersion = )\d+", "99")
        self.assertIn("kStorageVersion changed", self.check_formats())
        (self.root / MANIFEST).write_text(f"{original}constexpr int kGatedVersion = 99;")
        self.assertEqual(self.check_formats(), "")
        self.record_release()
        self.raise_version()
        (self.root / MANIFEST).write_text(original)
        self.edit_file(MANIFEST, r"(?<=kStorageVersion = )\d+", "99")
        self.assertEqual(self.check_formats(), "")

    def test_release_without_a_record_is_noticed(self):
        shutil.rmtree(self.root / "formats")
        self.edit_file("CHANGELOG.md", "\n## ", "\n## 99.0.0\n\n## ")
        self.assertIn("has no record", self.check_formats())


if __name__ == "__main__":
    unittest.main()
