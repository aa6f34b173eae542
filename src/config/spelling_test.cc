#include "config/spelling.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "config/host_list.h"

namespace epochstore {
namespace {

using ::testing::HasSubstr;

NodeConfig make_server(const std::string& host, std::string failure_domain) {
  return {.address = host + ":7401", .failure_domain = std::move(failure_domain)};
}

TEST(SpellingTest, RefusesTwoSpellingsOfAFailureDomain) {
  for (const char* domain : {"Rack1", "rack-1", "RACK_01", "rack1.", "rack1 "}) {
    EXPECT_THAT(check_spellings({make_server("a", "rack1"), make_server("b", domain)}).message(),
                HasSubstr(domain));
  }
  std::vector<NodeConfig> servers;
  for (const char* domain : {"rack", "rack0", "rack1", "rack10", "rack11", "rack1-1", "rack1a"}) {
    servers.push_back(make_server(domain, domain));
  }
  EXPECT_EQ(check_spellings(servers).to_string(), "ok");
}

TEST(SpellingTest, RefusesTwoSpellingsOfAHost) {
  const std::pair<std::string, std::string> pairs[] = {
      {"store1", "STORE1"},           {"store1.site.test", "store1.site.test."},
      {"store1.site.test", "Store1"}, {"store1", "store1.site.test"},
      {"10.0.0.1", "10.0.0.001"},     {"127.0.0.1", "127.1"}};
  for (const auto& [left, right] : pairs) {
    EXPECT_THAT(check_spellings({make_server(left, "a"), make_server(right, "b")}).message(),
                HasSubstr("name one host"));
    EXPECT_TRUE(check_spellings({make_server(left, "a"), make_server(right, "a")}).is_ok());
    EXPECT_THAT(parse_host_list(fmt::format("{} a\n{} a", left, right)).status().message(),
                HasSubstr("is listed twice"));
    EXPECT_EQ(choose_failure_domain({make_server(left, "a"), make_server("x", "b")}, right), "a");
  }
  EXPECT_FALSE(check_spellings({make_server("[::1]", "a"), make_server("[0::01]", "b")}).is_ok());
  EXPECT_TRUE(parse_host_list("store1.east.test\nstore1.west.test\n10.0.0.1\n10.0.0.2").is_ok());
}

TEST(SpellingTest, RefusesAHostByNameAndByAddress) {
  const auto resolve = [](const std::string& /*host*/) {
    return std::vector<std::string>{"10.0.0.1"};
  };
  EXPECT_FALSE(
      check_host_addresses({make_server("x", "a"), make_server("10.0.0.1", "b")}, resolve).is_ok());
  EXPECT_TRUE(
      check_host_addresses({make_server("x", "a"), make_server("10.0.0.2", "b")}, resolve).is_ok());
}

}  // namespace
}  // namespace epochstore
