#include "cluster/host_aliases.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstring>

namespace epochstore::cluster {
namespace {

TEST(HostAliasesTest, NamesOfOneMachineShareAFailureDomain) {
  std::vector<NodeConfig> servers;
  for (const std::string host : {"other", "store", "fabric-7", "third"})
    servers.push_back({.address = host + ":7401", .failure_domain = host});
  const auto find_domain = [&](size_t index) {
    return find_domain_source(
               servers, index,
               [](const std::string& host) { return host == "store" || host == "fabric-7"; })
        .failure_domain;
  };
  EXPECT_EQ(find_domain(1), "store");
  EXPECT_EQ(find_domain(2), "store");
  EXPECT_EQ(find_domain(3), "third");
  servers[1].is_removed = true;
  EXPECT_EQ(find_domain(2), "store");
  servers[1].is_removed = false;
  servers[2].failure_domain = "rack1";
  EXPECT_EQ(find_domain(1), "rack1");
  EXPECT_EQ(find_domain(2), "rack1");
}

TEST(HostAliasesTest, ClusterOnOneMachineKeepsItsFailureDomains) {
  std::vector<NodeConfig> servers;
  for (const std::string host : {"10.0.0.1", "10.0.0.2", "10.0.0.3"})
    servers.push_back({.address = host + ":7401", .failure_domain = host});
  const auto is_own = [](const std::string& /*host*/) { return true; };
  EXPECT_EQ(find_domain_source(servers, 2, is_own).failure_domain, "10.0.0.3");
}

TEST(HostAliasesTest, EqualShortNameAloneIsNoProof) {
  std::array<char, HOST_NAME_MAX + 1> name{};
  ASSERT_EQ(::gethostname(name.data(), name.size() - 1), 0);
  const std::string short_name(name.data(), std::strcspn(name.data(), "."));
  // The empty label makes the lookup fail without a query.
  EXPECT_FALSE(is_own_host(short_name + "..invalid"));
}

TEST(HostAliasesTest, LoopbackAddressesAreSeparateHosts) { EXPECT_FALSE(is_own_host("127.0.0.1")); }

}  // namespace
}  // namespace epochstore::cluster
