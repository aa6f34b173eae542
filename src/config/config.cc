#include "config/config.h"

#include <algorithm>
#include <cstdlib>
#include <span>
#include <sstream>

#include "common/error.h"
#include "common/file.h"
#include "config/key_depth.h"
#include "config/key_file.h"
#include "config/setting_table.h"
#include "config/spelling.h"
#include "config/table_reader.h"
#include "protocol/quorum.h"
#include "protocol/rpc/target_index.h"
#include "runtime/network/address.h"

namespace epochstore {
namespace {

namespace fs = std::filesystem;
using enum Presence;

constexpr int64_t kFormatVersion = 1;
constexpr size_t kMaxConfigBytes = size_t{64} << 20;

void read_hex(TableReader& reader, std::string_view key, std::span<uint8_t> bytes) {
  if (decode_hex(reader.get_string(key, kRequired), bytes)) return;
  reader.report_error(key, fmt::format("{} must be {} hexadecimal digits", key, 2 * bytes.size()));
}

Status ensure_key_file(const fs::path& path, const Credentials& credentials) {
  if (!does_path_exist(path)) return write_key_file(path, credentials);
  Credentials stored;
  RETURN_IF_ERROR(read_key_file(path, stored));
  // A rotation may have begun or ended since `credentials` were read.
  const std::vector<Secret> keys = stored.list_secrets();
  if (std::ranges::find_first_of(keys, credentials.list_secrets()) != keys.end()) return {};
  return make_error(ErrorCode::kAlreadyExists, "{} holds the key of another cluster",
                    path.native());
}

std::string read_address(TableReader& reader, std::string_view key, Presence presence) {
  std::string address = reader.get_string(key, presence);
  if (address.empty()) return address;
  if (const auto parts = split_address(address); !parts.is_ok()) {
    reader.report_error(key, parts.status().message());
  }
  return address;
}

fs::path read_path(TableReader& reader, std::string_view key, const fs::path& directory) {
  const std::string text = reader.get_string(key, kOptional);
  return text.empty() ? fs::path() : directory / text;
}

Status parse_nodes(const toml::array* tables, bool are_servers, const fs::path& directory,
                   std::vector<NodeConfig>& nodes) {
  if (tables == nullptr) return {};
  for (const toml::node& table : *tables) {
    if (!table.is_table()) {
      return make_error(ErrorCode::kInvalidArgument, "line {}: a node must be a table",
                        table.source().begin.line);
    }
    TableReader reader(*table.as_table());
    if (const uint64_t id = reader.get_unsigned("id", kRequired); id != nodes.size()) {
      reader.report_error(
          "id", fmt::format("id is {}: expected {}, since ids ascend from 0", id, nodes.size()));
    }
    NodeConfig& node = nodes.emplace_back();
    node.address = read_address(reader, "address", kRequired);
    node.listen_address = read_address(reader, "listen_address", kOptional);
    if (const fs::path path = reader.get_string("data_directory", kOptional); !path.empty()) {
      node.data_directory = directory / path;
      node.is_data_directory_absolute = path.is_absolute();
    }
    node.failure_domain = reader.get_string("failure_domain", are_servers ? kRequired : kOptional);
    if (are_servers) {
      node.is_removed = reader.get_flag("removed");
    } else {
      node.generation = reader.get_unsigned("generation", kOptional, UINT32_MAX);
    }
    RETURN_IF_ERROR(reader.get_final_status());
  }
  return {};
}

// Release 0.2.0 copied these server settings into the credential files that it issued. Those
// outlive an upgrade, and the operator cannot edit them.
bool is_removed_setting(std::string_view name) {
  return name == "recycle_segments" || name == "spare_segment_retention_ms";
}

Status parse_settings(const toml::table& table, bool is_credential_file, Settings& settings) {
  TableReader reader(table);
  for (const auto& [key, node] : table) {
    const auto* value = reader.find_value<int64_t>(key.str(), "an integer", kRequired);
    if (value == nullptr || (is_credential_file && is_removed_setting(key.str()))) continue;
    if (const Status status = set_setting(settings, key.str(), value->get()); !status.is_ok()) {
      reader.report_error(key.str(), status.message());
    }
  }
  RETURN_IF_ERROR(reader.get_final_status());
  return validate_settings(settings);
}

Status parse_credential(const toml::table& table, Credentials& credentials) {
  TableReader reader(table);
  const Access access = reader.get_flag("can_write") ? Access::kReadWrite : Access::kReadOnly;
  credentials.principal = {.access = reader.get_flag("is_monitor") ? Access::kMonitor : access,
                           .container = ContainerId(reader.get_unsigned("container_id", kRequired)),
                           .credential_id = reader.get_unsigned("id", kRequired)};
  read_hex(reader, "secret", credentials.secret);
  return reader.get_final_status();
}

Status parse_document(const toml::table& document, Config& config) {
  const int64_t version = document["format_version"].value_or(kFormatVersion);
  if (version != kFormatVersion) {
    return make_error(ErrorCode::kVersionMismatch, "format_version is {}: this build reads {}",
                      version, kFormatVersion);
  }
  const fs::path directory = config.path.parent_path();
  TableReader reader(document);
  reader.get_unsigned("format_version", kRequired);
  read_hex(reader, "cluster_id", config.credentials.cluster_id);
  config.key_file = read_path(reader, "key_file", directory);
  config.credentials.is_network_trusted = reader.get_flag("trusted_network");
  config.coordinator_resize_count =
      reader.get_unsigned("coordinator_resize_count", kOptional, UINT32_MAX);
  config.group_count =
      static_cast<uint32_t>(reader.get_unsigned("group_count", kOptional, kMaxGroupCount));
  const auto* settings = reader.find_value<toml::table>("settings", "a table", kOptional);
  const auto* credential = reader.find_value<toml::table>("credential", "a table", kOptional);
  const auto* coordinators = reader.find_value<toml::array>("coordinators", "an array", kRequired);
  const auto* servers = reader.find_value<toml::array>("servers", "an array", kOptional);
  RETURN_IF_ERROR(reader.get_final_status());

  RETURN_IF_ERROR(parse_nodes(coordinators, false, directory, config.coordinators));
  RETURN_IF_ERROR(parse_nodes(servers, true, directory, config.servers));
  if (config.coordinators.empty()) return {ErrorCode::kInvalidArgument, "coordinators is empty"};
  if (settings != nullptr) {
    RETURN_IF_ERROR(
        parse_settings(*settings, /*is_credential_file=*/credential != nullptr, config.settings));
  }
  if (config.key_file.empty() == (credential == nullptr)) {
    return {ErrorCode::kInvalidArgument, "expected exactly one of key_file and [credential]"};
  }
  if (credential != nullptr) {
    RETURN_IF_ERROR(parse_credential(*credential, config.credentials));
    return check_private_mode(config.path);
  }
  return read_key_file(config.key_file, config.credentials);
}

Status parse_config(std::string_view text, Config& config) {
  RETURN_IF_ERROR(check_key_depth(text));
  try {
    return parse_document(toml::parse(text), config);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "line {}: {} (expected TOML in UTF-8)",
                      error.source().begin.line, error.description());
  }
}

// A path inside `directory` is written relative to it, so that the directory can be moved.
std::string format_path(const fs::path& path, const fs::path& directory) {
  const fs::path relative_path = path.lexically_relative(directory);
  return relative_path.empty() || *relative_path.begin() == ".." ? path : relative_path;
}

toml::array format_nodes(const std::vector<NodeConfig>& nodes, const fs::path& directory) {
  toml::array tables;
  for (const NodeConfig& node : nodes) {
    toml::table table{{"id", static_cast<int64_t>(tables.size())}, {"address", node.address}};
    if (!node.listen_address.empty()) table.insert("listen_address", node.listen_address);
    if (!node.failure_domain.empty()) table.insert("failure_domain", node.failure_domain);
    if (!node.data_directory.empty()) {
      table.insert("data_directory", node.is_data_directory_absolute
                                         ? node.data_directory.native()
                                         : format_path(node.data_directory, directory));
    }
    if (node.is_removed) table.insert("removed", true);
    if (node.generation != 0) table.insert("generation", static_cast<int64_t>(node.generation));
    tables.push_back(std::move(table));
  }
  return tables;
}

toml::table format_changed_settings(const Settings& settings) {
  toml::table table;
  const auto defaults = list_settings({});
  for (const auto& setting : list_settings(settings)) {
    if (std::ranges::count(defaults, setting) == 0) table.insert(setting.first, setting.second);
  }
  return table;
}

std::string format_config(const Config& config) {
  const fs::path directory = config.path.parent_path();
  toml::table document{{"format_version", kFormatVersion},
                       {"cluster_id", encode_hex(config.credentials.cluster_id)},
                       {"settings", format_changed_settings(config.settings)},
                       {"coordinators", format_nodes(config.coordinators, directory)}};
  if (config.credentials.is_network_trusted) document.insert("trusted_network", true);
  if (config.coordinator_resize_count != 0) {
    document.insert("coordinator_resize_count",
                    static_cast<int64_t>(config.coordinator_resize_count));
  }
  if (config.group_count != 0) document.insert("group_count", config.group_count);
  if (!config.servers.empty()) document.insert("servers", format_nodes(config.servers, directory));
  if (const Principal& principal = config.credentials.principal; config.key_file.empty()) {
    document.insert("credential",
                    toml::table{{"id", static_cast<int64_t>(principal.credential_id)},
                                {"container_id", static_cast<int64_t>(principal.container.value)},
                                {"can_write", principal.access == Access::kReadWrite},
                                {"secret", encode_hex(config.credentials.secret)}});
    if (principal.access == Access::kMonitor)
      document["credential"].as_table()->insert("is_monitor", true);
  } else {
    document.insert("key_file", format_path(config.key_file, directory));
  }
  std::ostringstream stream;
  stream << toml::toml_formatter(document, toml::format_flags::allow_unicode_strings) << '\n';
  return stream.str();
}

Status check_distinct_addresses(const Config& config) {
  std::set<std::pair<std::string, uint16_t>> addresses;
  for (const auto* nodes : {&config.coordinators, &config.servers}) {
    for (const NodeConfig& node : *nodes) {
      const auto address = split_address(node.address);
      RETURN_IF_ERROR(address);
      if (node.is_removed || addresses.emplace(normalize_host(address->host), address->port).second)
        continue;
      return make_error(ErrorCode::kInvalidArgument, "two nodes have the address {}", node.address);
    }
  }
  return {};
}

}  // namespace

ClusterDefinition Config::get_cluster_definition() const {
  ClusterDefinition definition{.group_count = group_count, .settings = settings};
  for (const NodeConfig& node : coordinators) {
    definition.coordinator_addresses.push_back(node.address);
  }
  for (const NodeConfig& node : servers) {
    definition.initial_servers.push_back({node.address, node.failure_domain, node.is_removed});
  }
  return definition;
}

Result<Config> load_config(const fs::path& path) {
  Config config{.path = path};
  if (path.empty()) {
    const char* variable = std::getenv("EPOCHSTORE_CONFIG");
    if (variable == nullptr || *variable == '\0') {
      return make_error(ErrorCode::kInvalidArgument,
                        "no config file was given, and EPOCHSTORE_CONFIG is not set");
    }
    config.path = variable;
  }
  config.path = get_absolute_path(config.path);
  const auto text = read_whole_file(config.path, kMaxConfigBytes);
  RETURN_IF_ERROR(text);
  if (const Status status = parse_config(*text, config); !status.is_ok()) {
    return make_error(status.code(), "{}: {}", config.path.native(), status.message());
  }
  return config;
}

CredentialLoader make_credential_loader(const Config& config) {
  return [path = config.path, key_file = config.key_file,
          original = config.credentials]() -> Result<Credentials> {
    if (!key_file.empty()) {
      Credentials credentials = original;
      RETURN_IF_ERROR(read_key_file(key_file, credentials));
      return credentials;
    }
    const Result<Config> loaded = load_config(path);
    RETURN_IF_ERROR(loaded);
    if (loaded->credentials.has_same_identity(original)) return loaded->credentials;
    return make_error(ErrorCode::kConflict, "{} now holds another credential", path.native());
  };
}

Status save_config(const Config& config) {
  RETURN_IF_ERROR(validate_settings(config.settings));
  if (config.key_file.empty()) {
    EPOCHSTORE_CHECK(config.credentials.principal.access != Access::kCluster);
    return replace_private_file(config.path, format_config(config));
  }
  RETURN_IF_ERROR(ensure_key_file(config.key_file, config.credentials));
  return replace_file(resolve_symbolic_links(config.path), format_config(config), 0644);
}

void set_data_directory(const fs::path& path, NodeConfig& node) {
  node.is_data_directory_absolute = path.is_absolute();
  node.data_directory = path.is_absolute() || path.empty() ? path : get_absolute_path(path);
}

Status validate_topology(const Config& config) {
  if (config.credentials.principal.access != Access::kCluster) {
    return make_error(ErrorCode::kPermissionDenied,
                      "{} holds a credential: a node needs the cluster key", config.path.native());
  }
  if (config.coordinators.size() % 2 == 0 || config.coordinators.size() > kMaxCoordinatorCount) {
    return make_error(ErrorCode::kInvalidArgument, "coordinator count is {}: expected 1, 3, 5 or 7",
                      config.coordinators.size());
  }
  RETURN_IF_ERROR(check_spellings(config.servers));
  std::set<std::string_view> failure_domains;
  for (const NodeConfig& server : config.servers) failure_domains.insert(server.failure_domain);
  if (failure_domains.size() < kReplicaCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "three replicas need at least 3 servers in distinct failure domains: found "
                      "{} servers in {} failure domains",
                      config.servers.size(), failure_domains.size());
  }
  if (config.group_count == 0 || config.group_count > kMaxGroupCount) {
    return make_error(ErrorCode::kInvalidArgument, "group_count is {}: expected 1 to {}",
                      config.group_count, kMaxGroupCount);
  }
  return check_distinct_addresses(config);
}

Config generate_config(const fs::path& directory) {
  const fs::path path = get_absolute_path(directory / kConfigFileName);
  return {.path = path,
          .key_file = path.parent_path() / "cluster.key",
          .credentials = generate_cluster_credentials()};
}

Status save_new_config(const Config& config) {
  RETURN_IF_ERROR(validate_topology(config));
  RETURN_IF_ERROR(check_host_addresses(config.servers));
  RETURN_IF_ERROR(validate_settings(config.settings));
  RETURN_IF_ERROR(ensure_directory(config.path.parent_path()));
  const auto lock = lock_directory(config.path.parent_path());
  RETURN_IF_ERROR(lock);
  if (does_path_exist(config.path)) {
    return make_error(ErrorCode::kAlreadyExists, "{} exists", config.path.native());
  }
  return save_config(config);
}

}  // namespace epochstore
