#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <memory>
#include <optional>
#include <vector>

#include "cluster/local_cluster.h"
#include "common/error.h"
#include "common/temporary_directory.h"
#include "epochstore/client.h"

#define ASSERT_OK(...) ASSERT_EQ(::epochstore::get_status(__VA_ARGS__).to_string(), "ok")

// The argument is a Status or a Result.
#define EXPECT_ERROR(expression, error_code, text)                                               \
  EXPECT_THAT(                                                                                   \
      ::epochstore::get_status(expression).to_string(),                                          \
      testing::AllOf(                                                                            \
          testing::StartsWith(std::string(get_error_name(::epochstore::ErrorCode::error_code))), \
          testing::HasSubstr(text)))

namespace epochstore::integration {

template <typename Element>
MemoryView make_view(const std::vector<Element>& elements) {
  return {elements.data(), elements.size() * sizeof(Element)};
}

template <typename Element>
Result<std::vector<Element>> read_array(const Snapshot& snapshot, std::string_view name) {
  const Result<ArrayReader> array = snapshot.open_array(name);
  RETURN_IF_ERROR(array);
  const Shape& shape = array->get_spec().shape;
  size_t element_count = 1;
  for (const uint64_t length : shape) element_count *= length;
  std::vector<Element> elements(element_count);
  RETURN_IF_ERROR(array->read(Hyperslab{Shape(shape.size()), shape},
                              {elements.data(), element_count * sizeof(Element)}));
  return elements;
}

// Real node processes on loopback, a client, and the container "test".
class ClusterTest : public testing::Test {
 protected:
  void SetUp() override;

  Client connect(const ClientOptions& options = {}) const;
  // As the only rank.
  Epoch open_epoch(EpochNumber epoch, bool independent = false) const;
  Epoch open_rank(EpochNumber epoch, uint32_t rank, uint32_t writer_count) const;
  // Commits `epoch` with one key of the object "values".
  Status commit_value(EpochNumber epoch, std::string_view key, std::string_view value) const;
  int count_pins();
  void signal_nodes(cluster::Role role, int signal_number);

  TemporaryDirectory directory_;
  std::unique_ptr<cluster::LocalCluster> cluster_;
  std::optional<Client> client_;
  std::optional<Container> container_;
};

}  // namespace epochstore::integration
