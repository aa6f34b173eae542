#include "runtime/log_writer.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <fstream>

#include "common/file.h"
#include "runtime/test_support.h"

namespace epochstore {
namespace {

TEST(LogWriterTest, BoundsItsQueueKeepsTheOrderAndCountsDroppedLines) {
  constexpr size_t kLineBytes = 1024;
  constexpr size_t kLineCount = 4 * LogWriter::kMaxQueuedBytes / kLineBytes;
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe2(descriptors.data(), O_CLOEXEC), 0);
  const ScopedDescriptor read_end(descriptors[0]);
  const ScopedDescriptor write_end(descriptors[1]);
  const auto writer = std::make_shared<LogWriter>(write_end.get());
  for (size_t index = 0; index < kLineCount; ++index) {
    writer->write_line(fmt::format("{:{}}\n", index, kLineBytes - 1));
  }

  std::ifstream log(fmt::format("/proc/self/fd/{}", read_end.get()));
  std::string line;
  size_t written_count = 0;
  while (std::getline(log, line) && line.starts_with(' ')) {
    ASSERT_EQ(std::stoul(line), written_count++);
  }
  EXPECT_GE(written_count * kLineBytes, LogWriter::kMaxQueuedBytes);
  EXPECT_EQ(line, fmt::format("epochstore: dropped {} log lines, because their sink was blocked",
                              kLineCount - written_count));

  // The thread shares the ownership of the writer until it ends.
  for (int round = 0; round < 2; ++round) {
    writer->write_line("later\n");
    std::getline(log, line);
    EXPECT_EQ(line, "later");
    const auto runtime = *SystemRuntime::create({});
    ASSERT_TRUE(run_until({runtime.get()}, [&] { return writer.use_count() == 1; }));
  }
  writer->flush_lines();
}

}  // namespace
}  // namespace epochstore
