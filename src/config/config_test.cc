#include "config/config.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <regex>

#include "common/file.h"
#include "common/temporary_directory.h"
#include "config/host_list.h"
#include "config/setting_table.h"

namespace epochstore {
namespace {

namespace fs = std::filesystem;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

class ConfigTest : public ::testing::Test {
 protected:
  void SetUp() override {
    config_ = generate_config(directory_.get_path() / "cluster");
    config_.group_count = 16;
    config_.settings.rebuild_delay = std::chrono::seconds(7);
    const HostLayout layout{.data_directory = config_.path.parent_path() / "dä\"ta"};
    ASSERT_TRUE(assign_nodes_to_hosts(*parse_host_list("a\nb\nc"), layout, config_).is_ok());
    ASSERT_EQ(save_new_config(config_).to_string(), "ok");
    text_ = *read_whole_file(config_.path, 1 << 20);
  }

  Result<Config> load_edited(const std::string& pattern, const std::string& replacement) {
    const std::string text = std::regex_replace(text_, std::regex(pattern), replacement);
    RETURN_IF_ERROR(replace_file(config_.path, text, 0644));
    return load_config(config_.path);
  }

  TemporaryDirectory directory_;
  Config config_;
  std::string text_;
};

TEST_F(ConfigTest, RoundTripsAfterTheDirectoryMoves) {
  const fs::path moved = fs::canonical(directory_.get_path()) / "moved";
  fs::rename(config_.path.parent_path(), moved);
  const auto loaded = load_config(moved / "cluster.toml");
  ASSERT_EQ(loaded.status().to_string(), "ok");
  EXPECT_EQ(loaded->credentials.secret, config_.credentials.secret);
  EXPECT_EQ(loaded->credentials.cluster_id, config_.credentials.cluster_id);
  EXPECT_EQ(list_settings(loaded->settings), list_settings(config_.settings));
  EXPECT_EQ(loaded->servers.at(2).address, "c:7401");
  EXPECT_EQ(loaded->servers.at(2).data_directory, moved / "dä\"ta/server-2");
  EXPECT_TRUE(validate_topology(*loaded).is_ok());
}

TEST_F(ConfigTest, AcceptsByteOrderMarkAndCarriageReturns) {
  text_ = "\xEF\xBB\xBF" + text_;
  EXPECT_EQ(load_edited("\n", "  \r\n\r\n  ").status().to_string(), "ok");
}

TEST_F(ConfigTest, RefusesDeepKeysAndAcceptsDotsElsewhere) {
  for (const std::string component : {".a", ".\"=\"", ".'#'", R"(."\"")"}) {
    std::string key = "b = '''it's''''\nc = ''\na";
    for (int count = 0; count < 200'000; ++count) key += component;
    ASSERT_TRUE(replace_file(config_.path, key + " = 1", 0644).is_ok());
    EXPECT_THAT(load_config(config_.path).status().message(),
                HasSubstr("line 3: the keys have more than 256 dots"));
  }
  const std::string dots(300, '.');
  text_ += "# " + dots;
  EXPECT_EQ(load_edited("server-2", dots).status().to_string(), "ok");
}

TEST_F(ConfigTest, ErrorsNameTheCause) {
  const std::vector<std::array<std::string, 3>> cases = {
      {"group_count", "group_cuont", "line 3: unknown key \"group_cuont\""},
      {"failure_domain", "domain", "unknown key \"domain\""},
      {"rebuild_delay_ms", "rebuild_delay", "unknown setting \"rebuild_delay\""},
      {"= 7000", "= -1", "rebuild_delay_ms is -1"},
      {"= 7000", "= '7s'", "rebuild_delay_ms must be an integer"},
      {"b:7401", "b:70000", "\"b:70000\" is not of the form host:port"},
      {"id = 1\n", "id = 5\n", "id is 5: expected 1"},
      {"format_version = 1", "format_version = 2\nnew_key = 1", "format_version is 2"},
      {"cluster_id = \".", "cluster_id = \"", "cluster_id must be 32 hexadecimal digits"},
      {"cluster.key", "absent.key", "absent.key: No such file"},
      {"\\[settings\\]", "[settings", "expected TOML"}};
  for (const auto& [pattern, replacement, message] : cases) {
    const std::string error = load_edited(pattern, replacement).status().message();
    EXPECT_THAT(error, HasSubstr(message));
    EXPECT_THAT(error, HasSubstr(config_.path.native()));
  }
}

TEST_F(ConfigTest, KeyIsPrivate) {
  EXPECT_EQ(fs::status(config_.key_file).permissions(), fs::perms(0600));
  fs::permissions(config_.key_file, fs::perms(0640));
  EXPECT_EQ(load_config(config_.path).status().code(), ErrorCode::kPermissionDenied);
}

TEST_F(ConfigTest, KeyFileHasOneOrTwoKeys) {
  const auto load_keys = [&](const std::string& text) -> Result<std::vector<Secret>> {
    RETURN_IF_ERROR(replace_file(config_.key_file, text, 0600));
    const Result<Credentials> credentials = make_credential_loader(config_)();
    RETURN_IF_ERROR(credentials);
    return credentials->list_secrets();
  };
  const std::string first = "01" + std::string(62, '0');
  const std::string second = "02" + std::string(62, '0');
  EXPECT_THAT(*load_keys(first), ElementsAre(Secret{1}));
  EXPECT_THAT(*load_keys("\xEF\xBB\xBF" + first + " \r\n\r\n" + second + "\r\n"),
              ElementsAre(Secret{1}, Secret{2}));
  for (const std::string& text :
       {std::string(), first + "00", first + "#", first + second + first}) {
    EXPECT_THAT(load_keys(text).status().message(),
                HasSubstr("cluster.key must hold 64 hexadecimal digits"));
  }
}

TEST_F(ConfigTest, NewConfigNeverReplacesAConfigOrKey) {
  Config other = config_;
  other.credentials = generate_cluster_credentials();
  EXPECT_EQ(save_new_config(other).code(), ErrorCode::kAlreadyExists);
  fs::remove(config_.path);
  EXPECT_EQ(save_new_config(other).code(), ErrorCode::kAlreadyExists);
}

TEST_F(ConfigTest, CredentialFileIsSelfContainedAndPrivate) {
  const Config client{.path = directory_.get_path() / "analyst.toml",
                      .credentials = derive_credentials(config_.credentials,
                                                        {Access::kReadOnly, ContainerId(4), 9}),
                      .coordinators = {{.address = "a:7400"}}};
  ASSERT_TRUE(save_config(client).is_ok());
  fs::remove_all(config_.path.parent_path());
  const auto loaded = load_config(client.path);
  ASSERT_EQ(loaded.status().to_string(), "ok");
  EXPECT_EQ(loaded->credentials.secret, client.credentials.secret);
  EXPECT_EQ(loaded->credentials.principal.access, Access::kReadOnly);
  EXPECT_EQ(loaded->credentials.principal.container, ContainerId(4));
  EXPECT_EQ(loaded->credentials.principal.credential_id, 9);
  EXPECT_EQ(validate_topology(*loaded).code(), ErrorCode::kPermissionDenied);
  Config other = client;
  EXPECT_TRUE(make_credential_loader(other)().is_ok());
  other.credentials.principal.credential_id = 10;
  EXPECT_EQ(make_credential_loader(other)().status().code(), ErrorCode::kConflict);
  fs::permissions(client.path, fs::perms(0644));
  EXPECT_EQ(load_config(client.path).status().code(), ErrorCode::kPermissionDenied);
}

TEST_F(ConfigTest, OnlyCredentialFilesMayHaveRemovedSettings) {
  const Config client{.path = config_.path,
                      .credentials = derive_credentials(config_.credentials,
                                                        {Access::kReadOnly, ContainerId(4), 9}),
                      .coordinators = {{.address = "a:7400"}}};
  for (const std::string name : {"recycle_segments", "spare_segment_retention_ms", "misspelled"}) {
    EXPECT_THAT(load_edited("rebuild_delay_ms", name).status().message(),
                HasSubstr("unknown setting"));
    ASSERT_TRUE(save_config(client).is_ok());
    const std::string text = *read_whole_file(client.path, 1 << 20);
    const std::string without_settings =
        std::regex_replace(text, std::regex(R"(\[settings\])"), "");
    ASSERT_TRUE(replace_file(client.path,
                             fmt::format("{}\n[settings]\n{} = 1\n", without_settings, name), 0600)
                    .is_ok());
    EXPECT_EQ(load_config(client.path).is_ok(), name != "misspelled") << name;
  }
}

TEST(SettingTableTest, CoversEveryFieldOnce) {
  Settings settings;
  auto expected = list_settings(settings);
  ASSERT_EQ(expected.size() * sizeof(int64_t), sizeof(Settings) - sizeof(settings.timeout_seed))
      << "add the field to kFields";
  for (auto& [name, value] : expected) {
    value ^= 1;  // Also valid for a switch that is on.
    ASSERT_TRUE(apply_setting_assignment(settings, fmt::format("{}={}", name, value)).is_ok());
    EXPECT_EQ(list_settings(settings), expected);
  }
  EXPECT_FALSE(apply_setting_assignment(settings, "recycle_segments=1").is_ok());
  EXPECT_FALSE(apply_setting_assignment(settings, "rebuild_delay_ms=5s").is_ok());
  EXPECT_FALSE(apply_setting_assignment(settings, "rebuild_delay_ms").is_ok());
}

TEST(HostListTest, AcceptsCommonFileVariants) {
  EXPECT_THAT(*parse_host_list("\xEF\xBB\xBF# hosts\r\n\r\n  a\track1 # first\r\nb"),
              ElementsAre(Host{"a", "rack1"}, Host{"b", "b"}));
}

TEST(HostListTest, ErrorsNameTheLine) {
  EXPECT_THAT(parse_host_list("a\na").status().message(), HasSubstr("line 2: host a is listed"));
  EXPECT_THAT(parse_host_list("a\nb slots=4").status().message(), HasSubstr("line 2: expected"));
  EXPECT_THAT(parse_host_list("a\rb\r").status().message(), HasSubstr("line 1: expected"));
  EXPECT_THAT(parse_host_list("a\n# rack 2\rb\rc\nd").status().message(),
              HasSubstr("line 2: expected"));
  EXPECT_THAT(parse_host_list("\n").status().message(), HasSubstr("empty"));
}

TEST(HostListTest, LayoutIsValidAndSpreadsCoordinators) {
  EXPECT_TRUE(rc::check([] {
    const size_t domain_count = *rc::gen::inRange<size_t>(3, 9);
    const size_t hosts_per_domain = *rc::gen::inRange<size_t>(1, 5);
    std::vector<Host> hosts;
    for (size_t index = 0; index < domain_count * hosts_per_domain; ++index) {
      const std::string domain = std::to_string(index / hosts_per_domain);
      hosts.push_back({fmt::format("{}-{}", domain, index), domain});
    }
    const HostLayout layout{.servers_per_host = *rc::gen::inRange<uint32_t>(1, 5),
                            .data_directory = "/mnt/{drive}"};
    Config config{.group_count = 1};
    RC_ASSERT(assign_nodes_to_hosts(hosts, layout, config).is_ok());
    RC_ASSERT(validate_topology(config).is_ok());
    RC_ASSERT(config.servers.size() == hosts.size() * layout.servers_per_host);
    RC_ASSERT(config.servers.back().data_directory.parent_path().filename().native() ==
              std::to_string(layout.servers_per_host - 1));
    std::set<char> domains;
    for (const NodeConfig& node : config.coordinators) domains.insert(node.address.front());
    RC_ASSERT(domains.size() == std::min(domain_count, config.coordinators.size()));
  }));
}

}  // namespace
}  // namespace epochstore
