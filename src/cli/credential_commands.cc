#include <fcntl.h>
#include <fmt/ranges.h>

#include "cli/access_text.h"
#include "cli/command.h"
#include "cli/key_commands.h"
#include "cli/output.h"
#include "cli/time_text.h"
#include "common/file.h"

namespace epochstore::cli {
namespace {

// For more container names, one listing is faster.
constexpr size_t kMaxSeparateLookupCount = 16;

struct IssueOptions {
  std::vector<std::string> containers;
  std::optional<std::string> lifetime;
  std::string access = "read-only";
  std::string label;
  std::string output_path;
};

struct CredentialOptions {
  uint64_t id = 0;
  std::optional<std::string> lifetime;
  std::string output_path;
};

using ContainerNames = std::map<uint64_t, std::string>;

Access get_access(const wire::CredentialInfo& credential) {
  if (credential.is_monitor()) return Access::kMonitor;
  return credential.can_write() ? Access::kReadWrite : Access::kReadOnly;
}

// `names` lacks a container that has just been deleted.
Json describe_credential(const wire::CredentialInfo& credential, const ContainerNames& names) {
  Json containers = Json::array();
  for (const uint64_t id : credential.containers()) {
    if (names.contains(id)) containers.push_back(names.at(id));
  }
  const uint64_t expiry_unix_ms = credential.expiry_unix_ms();
  return {{"id", credential.id()},
          {"container", containers.size() == 1 ? containers[0] : Json()},
          {"containers", containers},
          {"access", format_access(get_access(credential))},
          {"label", credential.label()},
          {"is_revoked", credential.is_revoked()},
          {"expiry", expiry_unix_ms != 0 ? Json(format_unix_time(expiry_unix_ms)) : Json()},
          {"is_expired", credential.is_expired()}};
}

Result<uint64_t> parse_lifetime(const std::string& text) {
  return text == "none" ? Result(uint64_t{0}) : parse_duration_option("--lifetime", text);
}

Config make_client_config(const Config& cluster_config, const wire::CredentialInfo& credential,
                          const std::filesystem::path& path) {
  const Principal principal{.access = get_access(credential),
                            .container = ContainerId(credential.container()),
                            .credential_id = credential.id()};
  Config config{.path = path,
                .credentials = derive_credentials(cluster_config.credentials, principal),
                .settings = cluster_config.settings};
  for (const NodeConfig& node : cluster_config.coordinators) {
    // A coordinator that is down cannot tell the exporter its rack.
    config.coordinators.push_back(
        {.address = node.address,
         .failure_domain = credential.is_monitor() ? node.failure_domain : ""});
  }
  return config;
}

Status issue_credential(Session& session, const IssueOptions& options) {
  const auto admin = session.get_admin_client();
  RETURN_IF_ERROR(admin);
  if (options.containers.empty() != (options.access == "monitor")) {
    return {ErrorCode::kInvalidArgument,
            "expected either container names, or --access monitor without any"};
  }
  const Result<uint64_t> lifetime_ms = parse_lifetime(options.lifetime.value_or("none"));
  RETURN_IF_ERROR(lifetime_ms);
  wire::Message request;
  auto& body = *request.mutable_issue_credential();
  Result<std::vector<wire::ContainerInfo>> listed = std::vector<wire::ContainerInfo>();
  if (options.containers.size() > kMaxSeparateLookupCount) listed = session.list_containers();
  RETURN_IF_ERROR(listed);
  ContainerNames names;
  for (const std::string& name : options.containers) {
    const auto entry = std::ranges::lower_bound(*listed, name, {}, &wire::ContainerInfo::name);
    const auto container = entry != listed->end() && entry->name() == name
                               ? Result(*entry)
                               : session.get_container(name);
    RETURN_IF_ERROR(container);
    names[container->id()] = name;
    if (body.container() == 0) {
      body.set_container(container->id());
    } else {
      body.add_other_containers(container->id());
    }
  }
  RETURN_IF_ERROR(check_new_key_is_distributed(**admin));
  body.set_lifetime_ms(*lifetime_ms);
  body.set_is_monitor(options.access == "monitor");
  body.set_can_write(options.access == "read-write");
  body.set_label(options.label);
  body.set_key_id(compute_key_id((*admin)->get_config().credentials.secret));
  const auto response = session.call_leader(std::move(request));
  RETURN_IF_ERROR(response);
  const wire::CredentialInfo& credential = response->credential_info();
  RETURN_IF_ERROR(
      save_config(make_client_config((*admin)->get_config(), credential, options.output_path)));
  print_result(describe_credential(credential, names), session.use_json(),
               fmt::format("wrote {} credential {} to {}", options.access, credential.id(),
                           options.output_path));
  return {};
}

Status run_issue(Session& session, const IssueOptions& options) {
  // Creating the file first refuses an existing or unwritable path before anything is issued.
  RETURN_IF_ERROR(open_file(options.output_path, O_WRONLY | O_CREAT | O_EXCL, 0600));
  Status status = issue_credential(session, options);
  if (!status.is_ok()) ::unlink(options.output_path.c_str());
  return status;
}

// Refuses to replace any file but an earlier one of credential `id`.
Status check_renewal_path(const Config& cluster_config, uint64_t id, const std::string& path) {
  if (!does_path_exist(path)) return {};
  const Result<Config> existing = load_config(path);
  RETURN_IF_ERROR(existing);
  if (existing->credentials.cluster_id == cluster_config.credentials.cluster_id &&
      existing->credentials.principal.credential_id == id) {
    return {};
  }
  return make_error(ErrorCode::kAlreadyExists, "{} exists, and does not hold credential {}", path,
                    id);
}

Status run_renew(Session& session, const CredentialOptions& options) {
  const auto admin = session.get_admin_client();
  RETURN_IF_ERROR(admin);
  const Config& config = (*admin)->get_config();
  RETURN_IF_ERROR(check_renewal_path(config, options.id, options.output_path));
  RETURN_IF_ERROR(check_new_key_is_distributed(**admin));
  wire::Message request;
  request.mutable_renew_credential()->set_credential(options.id);
  if (options.lifetime) {
    const Result<uint64_t> lifetime_ms = parse_lifetime(*options.lifetime);
    RETURN_IF_ERROR(lifetime_ms);
    request.mutable_renew_credential()->set_lifetime_ms(*lifetime_ms);
  }
  const auto response = session.call_leader(request);
  RETURN_IF_ERROR(response);
  RETURN_IF_ERROR(
      save_config(make_client_config(config, response->credential_info(), options.output_path)));
  // `key retire` relies on the recorded key id, so the file is written first.
  request.mutable_renew_credential()->set_key_id(compute_key_id(config.credentials.secret));
  RETURN_IF_ERROR(session.call_leader(request));
  print_result({{"id", options.id}, {"output", options.output_path}}, session.use_json(),
               fmt::format("wrote credential {} to {}", options.id, options.output_path));
  return {};
}

Status run_list(Session& session, const CredentialOptions& /*options*/) {
  wire::Message request;
  request.mutable_list_credentials();
  const auto response = session.call_leader(std::move(request));
  RETURN_IF_ERROR(response);
  const auto containers = session.list_containers();
  RETURN_IF_ERROR(containers);
  ContainerNames names;
  for (const auto& container : *containers) names[container.id()] = container.name();
  ListPrinter printer({"id", "containers", "access", "is_revoked", "expiry", "label"},
                      session.use_json());
  for (const auto& credential : response->credential_list().credentials()) {
    printer.add_record(describe_credential(credential, names));
  }
  printer.finish_list();
  return {};
}

// A server that is cut off from the coordinators gets no directive, but keeps serving. Returns the
// names of those that this host cannot reach either.
Result<std::vector<std::string>> send_to_servers(Session& session, const wire::Message& request) {
  const auto admin = session.get_admin_client();
  RETURN_IF_ERROR(admin);
  const auto status = (*admin)->get_cluster_status(cluster::AdminClient::kCallTimeout);
  RETURN_IF_ERROR(status);
  std::vector<cluster::NodeCall> calls;
  std::vector<std::string> names;
  for (uint32_t id = 0; std::cmp_less(id, status->servers_size()); ++id) {
    const wire::ClusterStatus::Server& server = status->servers(static_cast<int>(id));
    if (server.entry().state() == wire::ServerEntry::REMOVED && server.group_count() == 0) continue;
    calls.push_back({server.entry().address(), request});
    names.push_back(cluster::get_node_name({cluster::Role::kServer, id}));
  }
  const auto responses = (*admin)->call_nodes(calls, cluster::AdminClient::kStatusTimeout);
  std::vector<std::string> unreachable_names;
  for (size_t index = 0; index < responses.size(); ++index) {
    if (!responses[index].is_ok()) unreachable_names.push_back(names[index]);
  }
  return unreachable_names;
}

Status run_revoke(Session& session, const CredentialOptions& options) {
  wire::Message request;
  request.mutable_revoke_credential()->set_credential(options.id);
  RETURN_IF_ERROR(session.call_leader(request));
  const auto unreachable_names = send_to_servers(session, request);
  RETURN_IF_ERROR(unreachable_names);
  std::string text = fmt::format("revoked credential {}", options.id);
  if (!unreachable_names->empty()) {
    text += fmt::format("; no answer from {}, which may accept it until they reach a coordinator",
                        fmt::join(*unreachable_names, ", "));
  }
  print_result(
      {{"id", options.id}, {"is_revoked", true}, {"unreachable_servers", *unreachable_names}},
      session.use_json(), text);
  return {};
}

}  // namespace

void add_credential_commands(CommandTable& table) {
  CLI::App& group =
      table.add_group("credential", "Manage the credentials of users, jobs and monitors");
  auto [parser, options] =
      table.add_json_command(group, "issue", "Write a self-contained client config", run_issue);
  parser.add_option("containers", options.containers, "Container names; none for a monitor");
  parser.add_option("--lifetime", options.lifetime,
                    "Time until it expires, such as 90d (default: none)");
  parser.add_option("--output", options.output_path, "New file, with mode 0600")->required();
  parser.add_option("--access", options.access)
      ->check(CLI::IsMember({"read-only", "read-write", "monitor"}))
      ->capture_default_str();
  parser.add_option("--label", options.label, "Who holds it");
  table.add_json_command(group, "list", "List the credentials", run_list);
  const auto renew = table.add_json_command(
      group, "renew", "Write a credential's file again, from the newest cluster key", run_renew);
  add_number(renew.parser, "id", renew.options.id, "From `credential list`", 1, UINT64_MAX)
      ->required();
  renew.parser
      .add_option("--output", renew.options.output_path, "The credential's file, or a new one")
      ->required();
  renew.parser.add_option("--lifetime", renew.options.lifetime,
                          "New time until it expires, such as 90d, or none");
  const auto revoke = table.add_json_command(group, "revoke", "Revoke a credential", run_revoke);
  add_number(revoke.parser, "id", revoke.options.id, "From `credential list`", 1, UINT64_MAX)
      ->required();
}

}  // namespace epochstore::cli
