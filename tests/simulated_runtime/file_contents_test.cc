#include "simulated_runtime/file_contents.h"

#include <gtest/gtest.h>

#include "simulated_runtime/random.h"

namespace epochstore::simulation {
namespace {

struct ModelledFile {
  FileContents contents;
  std::string expected;

  void write_expected(size_t offset, const std::string& bytes) {
    expected.resize(std::max(expected.size(), offset + bytes.size()));
    expected.replace(offset, bytes.size(), bytes);
  }
};

TEST(FileContentsTest, FilesThatShareBlocksMatchIndependentStrings) {
  Random random(1);
  const auto generate_size = [&] {
    return random.generate_below(4) * kDiskBlockBytes +
           (random.generate_bool() ? 0 : random.generate_below(kDiskBlockBytes));
  };
  std::array<ModelledFile, 2> files;
  for (int step = 0; step < 5000; ++step) {
    const size_t index = random.generate_below(2);
    ModelledFile& file = files[index];
    const ModelledFile& other = files[1 - index];
    const size_t offset = generate_size();
    const uint64_t operation = random.generate_below(4);
    if (operation == 0) {
      file.contents.resize(offset);
      file.expected.resize(offset);
    } else if (operation == 1) {
      const std::string bytes(generate_size(), static_cast<char>(step));
      file.contents.write_bytes(offset, bytes);
      file.write_expected(offset, bytes);
    } else if (operation == 2) {
      file.contents.write_contents(offset - offset % kDiskBlockBytes, other.contents);
      file.write_expected(offset - offset % kDiskBlockBytes, other.expected);
    } else {
      file = other;
    }
    for (const auto& [contents, expected] : files) {
      ASSERT_TRUE(contents.read_bytes(0, SIZE_MAX) == expected) << "step " << step;
      ASSERT_TRUE(contents.read_bytes(offset, 5000) ==
                  expected.substr(std::min(offset, expected.size()), 5000))
          << "step " << step;
    }
  }
}

}  // namespace
}  // namespace epochstore::simulation
