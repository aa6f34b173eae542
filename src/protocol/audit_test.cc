#include "protocol/audit.h"

#include <gtest/gtest.h>

#include "tests/simulated_runtime/simulation.h"

namespace epochstore {
namespace {

TEST(DenialLimiterTest, CountsWhatItOmitsAndLimitsEachCredentialSeparately) {
  simulation::Simulation simulation(1);
  std::vector<std::pair<uint64_t, uint64_t>> records;  // Credential and omitted_count.
  DenialLimiter limiter(simulation.add_node("node"), 2, [&](const wire::AuditRecord& record) {
    records.emplace_back(record.credential(), record.omitted_count());
  });
  wire::AuditRecord denial;
  denial.set_credential(1);
  for (int count = 0; count < 100; ++count) limiter.add_denial(denial);
  denial.set_credential(2);
  limiter.add_denial(denial);
  denial.set_omitted_count(7);
  limiter.add_denial(denial);
  simulation.run_for(std::chrono::seconds(61));
  denial.set_credential(1);
  denial.clear_omitted_count();
  limiter.add_denial(denial);
  EXPECT_EQ(records, (decltype(records){{1, 0}, {1, 0}, {2, 0}, {1, 98}, {2, 7}, {1, 0}}));
}

}  // namespace
}  // namespace epochstore
