#include "client/host/budget_table.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <array>
#include <numeric>

namespace epochstore::client {
namespace {

std::filesystem::path get_table_path() {
  return std::filesystem::path(testing::TempDir()) / fmt::format("budget-table-{}", ::getpid());
}

RC_GTEST_PROP(BudgetTableTest, CountsItsMembersAndEndsWithTheLast, ()) {
  std::array<std::unique_ptr<BudgetTable>, 4> tables;
  std::array<size_t, 4> used_bytes{};
  for (const auto& [member, byte_count] :
       *rc::gen::arbitrary<std::vector<std::pair<uint8_t, uint32_t>>>()) {
    std::unique_ptr<BudgetTable>& table = tables[member % tables.size()];
    if (!table) table = *BudgetTable::join_file(get_table_path());
    table->set_used_bytes(used_bytes[member % tables.size()] = byte_count);
    RC_ASSERT(table->get_usage().byte_count == std::reduce(used_bytes.begin(), used_bytes.end()));
    RC_ASSERT(table->get_usage().process_count ==
              tables.size() -
                  std::ranges::count(tables, nullptr, &std::unique_ptr<BudgetTable>::get));
    if (byte_count % 3 != 0) continue;
    table.reset();
    used_bytes[member % tables.size()] = 0;
  }
  tables = {};
  RC_ASSERT(!does_path_exist(get_table_path()));
}

TEST(BudgetTableTest, RefusesASymbolicLink) {
  std::filesystem::create_symlink(get_table_path().native() + "-target", get_table_path());
  EXPECT_FALSE(BudgetTable::join_file(get_table_path()).is_ok());
  EXPECT_FALSE(std::filesystem::exists(get_table_path().native() + "-target"));
  std::filesystem::remove(get_table_path());
}

}  // namespace
}  // namespace epochstore::client
